package process

import (
	"os"
	"os/exec"
)

// SameProgram is a [Spec].Prepare for a child that must run this very program, even once an upgrade has replaced its
// file. Only Linux can do that. Until then the child is started by its path, so that it is listed under its usual name.
func SameProgram(child *exec.Cmd) error {
	const self = "/proc/self/exe"
	if running, err := os.Stat(self); err == nil {
		if named, err := os.Stat(child.Path); err != nil || !os.SameFile(running, named) {
			child.Path = self
		}
	}
	return nil
}
