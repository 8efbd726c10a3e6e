package bench

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// residentBytes is zero on a system without /proc.
func residentBytes() uint64 {
	statm, _ := os.ReadFile("/proc/self/statm")
	var mappedPages, residentPages uint64
	_, _ = fmt.Sscan(string(statm), &mappedPages, &residentPages)
	return residentPages * uint64(os.Getpagesize())
}
