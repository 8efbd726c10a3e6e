//go:build !linux

package rehearse

import "errors"

func ownCores() []int                 { return nil }
func confineThread([]int) error       { return errors.ErrUnsupported }
func confineProcess(int, []int) error { return errors.ErrUnsupported }
