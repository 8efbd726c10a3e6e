// Package parallel divides the work on a block's transfers among processors.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
)

const (
	// shareMin is the fewest transfers worth a goroutine, and a batch of signatures, of their own.
	shareMin = 128
	// lightShareMin is the same for work of a hash or two each.
	lightShareMin = 1024
)

// InShares divides count items among that many processors, and returns the error of the first share that has one.
func InShares(processors, count int, do func(from, to int) error) error {
	shares := min(processors, count/shareMin)
	if shares <= 1 {
		return do(0, count)
	}
	errs := make([]error, shares)
	var group sync.WaitGroup
	for share := range shares {
		group.Go(func() { errs[share] = do(share*count/shares, (share+1)*count/shares) })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// Map lists what a cheap function gives for each of count items. It calls that from many goroutines if they are many.
func Map[T any](count int, of func(i int) T) []T {
	results := make([]T, count)
	_ = InShares(min(runtime.GOMAXPROCS(0), count/lightShareMin), count, func(from, to int) error {
		for i := from; i < to; i++ {
			results[i] = of(i)
		}
		return nil
	})
	return results
}
