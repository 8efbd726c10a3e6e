//go:build !purego

package shalanes

import "slices"

func init() {
	if hasSHANI {
		ways["pairs"] = sumInPairs
	}
	if hasAVX512 {
		ways["lanes"] = func(jobs []Job) {
			for some := range slices.Chunk(jobs, lanes) {
				sumInLanes(some)
			}
		}
	}
}
