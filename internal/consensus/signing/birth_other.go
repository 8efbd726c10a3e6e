//go:build !linux

package signing

// birthNs is when a file was made, which is known only on Linux.
func birthNs(string) uint64 { return 0 }

func changeNs(string) uint64 { return 0 }
