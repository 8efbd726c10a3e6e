//go:build !linux

package home

// isMounted reports whether a file is mounted by itself, which is known only on Linux.
func isMounted(string) bool { return false }
