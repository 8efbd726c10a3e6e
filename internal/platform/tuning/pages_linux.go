package tuning

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// A node wakes for little work on scattered memory, so much of its time goes to finding pages. Huge pages spare that.
//
// If the kernel gave them on first touch, any goroutine might wait while it made room, and memory that is barely used
// would count in full. So one goroutine asks for them afterwards, and only where the small pages are nearly all in use.
const (
	hugePageBytes = 2 << 20
	gatherEvery   = 20 * time.Second
	// scarceFor is the pause after the machine, or the control group, has had no huge page to give.
	scarceFor = 5 * time.Minute
	// One small page in absentShare may be missing, which bounds what the process grows by.
	absentShare = 8
)

// gatherPages runs until ctx ends, unless the machine's owner has turned huge pages off.
func gatherPages(ctx context.Context) {
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	// The first gathering takes some 0.4 s. So it comes after catching up, and at different times in nodes that start together.
	if !await.Sleep(ctx, gatherEvery/2+rand.N(gatherEvery)) {
		return
	}
	chosen := chosenPages{}
	for range await.Ticks(ctx, gatherEvery) {
		if UnderPressure() { // A gathering takes a minute or more to pay for itself.
			continue
		}
		mappings, _ := os.ReadFile("/proc/self/maps") // Without them there is nothing to do.
		for _, run := range runsOf(hugePagesIn(string(mappings)), chosen.choose) {
			// This changes no byte, so it is harmless if the mapping has changed meanwhile. Linux before 6.1 refuses it.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, run.from, run.to-run.from, unix.MADV_COLLAPSE); errno == unix.ENOMEM || errno == unix.EBUSY {
				await.Sleep(ctx, scarceFor)
				break
			}
		}
	}
}

type pageRun struct{ from, to uintptr }

// runsOf joins the wanted pages that are neighbours, since each request disturbs all of the machine's cores.
func runsOf(pages iter.Seq[uintptr], wanted func(at uintptr) bool) (runs []pageRun) {
	for at := range pages {
		if !wanted(at) {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].to != at {
			runs = append(runs, pageRun{from: at})
		}
		runs[len(runs)-1].to = at + hugePageBytes
	}
	return runs
}

// hugePagesIn yields each place where one would fit, in the mappings that are private and writable and have no file.
func hugePagesIn(mappings string) iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		for line := range strings.Lines(mappings) {
			var from, to uintptr
			if bounds, _, anonymous := strings.Cut(line, " rw-p 00000000 00:00 0"); anonymous {
				_, _ = fmt.Sscanf(bounds, "%x-%x", &from, &to) // A failure leaves the range empty.
			}
			for at := (from + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= to; at += hugePageBytes {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// chosenPages has the huge pages that were ever wanted.
type chosenPages map[uintptr]bool

// choose allows gaps only the first time. Later ones are memory that Go has given back, and it gives none back twice.
// So if they were filled, a heap that shrank slowly would keep its peak.
func (c chosenPages) choose(at uintptr) bool {
	pages := make([]byte, hugePageBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&pages[0])))
	if absent := bytes.Count(pages, []byte{0}); errno != 0 || absent > len(pages)/absentShare || absent > 0 && c[at] {
		return false
	}
	c[at] = true
	return true
}
