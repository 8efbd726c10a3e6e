//go:build !purego

package shapair

import "github.com/klauspost/cpuid/v2"

// Package x/sys/cpu does not report these instructions.
var hasSHANI = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

//go:noescape
func sumSHANI(sums *[2][32]byte, messages *[2]Message)

func sum(sums *[2][32]byte, messages *[2]Message) {
	if hasSHANI {
		sumSHANI(sums, messages)
	} else {
		sumPortably(sums, messages)
	}
}
