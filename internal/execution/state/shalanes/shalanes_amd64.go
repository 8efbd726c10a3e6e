//go:build !purego

package shalanes

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

const (
	lanes = 16
	// lanesUsedMin is about where sixteen lanes, with some idle, overtake the SHA instructions.
	lanesUsedMin = 8
)

var (
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasSHANI  = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3) // Package x/sys/cpu does not report these.
)

//go:noescape
func sum16(jobs *[lanes]Job, lengths *[lanes]uint32, longest int)

//go:noescape
func sum2(first, second *Job, longest int)

func sum(jobs []Job) {
	for hasAVX512 && len(jobs) >= lanesUsedMin {
		count := min(len(jobs), lanes)
		sumInLanes(jobs[:count])
		jobs = jobs[count:]
	}
	if hasSHANI {
		sumInPairs(jobs)
	} else {
		sumPortably(jobs)
	}
}

// sumInLanes has the spare lanes repeat the last job.
func sumInLanes(jobs []Job) {
	var (
		all     [lanes]Job
		lengths [lanes]uint32
		longest int
	)
	for i := range all {
		all[i] = jobs[min(i, len(jobs)-1)]
		lengths[i], longest = uint32(len(all[i].Message)), max(longest, len(all[i].Message))
	}
	sum16(&all, &lengths, longest)
}

func sumInPairs(jobs []Job) {
	for i := 0; i < len(jobs); i += 2 {
		first, second := &jobs[i], &jobs[min(i+1, len(jobs)-1)]
		sum2(first, second, max(len(first.Message), len(second.Message)))
	}
}
