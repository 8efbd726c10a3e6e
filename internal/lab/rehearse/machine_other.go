//go:build !linux

package rehearse

import (
	"errors"
	"os"
)

func ownCores() []int                 { return nil }
func confineThread([]int) error       { return errors.ErrUnsupported }
func confineProcess(int, []int) error { return errors.ErrUnsupported }
func evict(*os.File) error            { return errors.ErrUnsupported }
