package process

import "syscall"

// ChildAttributes has the kernel kill a child if its parent dies, however it dies.
// A group of its own keeps Ctrl-C from reaching the child before the parent has decided to stop it.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
