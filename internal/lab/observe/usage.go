package observe

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// Usage returns the CPU time and the resident bytes of a running process. Both are zero on systems without /proc.
func Usage(pid int) (cpu time.Duration, rssBytes int64) {
	// Positions in proc_pid_stat(5), counted from the field after the command's name.
	const userTicks, systemTicks, residentPages, tick = 11, 12, 21, 10 * time.Millisecond
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= residentPages {
		return 0, 0
	}
	number := func(i int) int64 {
		n, _ := strconv.ParseInt(string(fields[i]), 10, 64)
		return n
	}
	return time.Duration(number(userTicks)+number(systemTicks)) * tick, number(residentPages) * int64(os.Getpagesize())
}

// Written returns the bytes that a running process has sent towards the disk, or zero on systems without /proc.
func Written(pid int) (count int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	_, rest, _ := bytes.Cut(text, []byte("\nwrite_bytes:"))
	_, _ = fmt.Sscan(string(rest), &count)
	return count
}
