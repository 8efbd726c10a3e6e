//go:build !amd64 || purego

package ifma

// Available reports whether this program can call [SumIsSmall] on this processor.
func Available() bool { return false }

// Quicker reports whether [SumIsSmall] is available, and quicker than the library for so many terms.
func Quicker(int) bool { return false }

// SumIsSmall must not be called in this build.
func SumIsSmall([]Term) bool { panic("ifma: not available in this build") }
