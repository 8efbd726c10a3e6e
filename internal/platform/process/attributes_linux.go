package process

import "syscall"

// A group of its own keeps Ctrl-C from reaching the child before the parent has decided to stop it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
