//go:build !linux

package process

import "syscall"

// Only Linux can tie a child's life to its parent's. Elsewhere the child shares the terminal's signals.
func childAttributes() *syscall.SysProcAttr { return nil }
