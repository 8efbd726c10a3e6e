package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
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

// writtenBytes is all that the process has written to files and sockets, or zero on a system without /proc.
func writtenBytes() (written uint64) {
	counts, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(counts), "wchar:")
	_, _ = fmt.Sscan(rest, &written)
	return written
}

// statusField returns the first word of a line of a process's status, or nothing without /proc.
func statusField(pid int, name string) (value string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

func peakResidentBytes(pid int) uint64 {
	kibibytes, _ := strconv.ParseUint(statusField(pid, "VmHWM"), 10, 64)
	return kibibytes << 10
}

// lastProcessors lists, as taskset wants them, the last few that this process may run on.
func lastProcessors(count int) string {
	var allowed []string
	for span := range strings.SplitSeq(statusField(os.Getpid(), "Cpus_allowed_list"), ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // One processor alone has no last.
		for i := first; i <= max(first, last); i++ {
			allowed = append(allowed, strconv.Itoa(i))
		}
	}
	return strings.Join(allowed[max(len(allowed)-count, 0):], ",")
}
