//go:build !linux

package process

import "syscall"

// ChildAttributes is nil, since only Linux can tie a child to its parent. Here the child shares the terminal's signals.
func ChildAttributes() *syscall.SysProcAttr { return nil }
