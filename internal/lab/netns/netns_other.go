//go:build !linux

package netns

import (
	"errors"
	"os"
)

func create() (*os.File, error) { return nil, errors.ErrUnsupported }

// Do needs Linux.
func (Namespace) Do(func() error) error { return errors.ErrUnsupported }

// OpenDevice needs Linux.
func (Namespace) OpenDevice() (int, error) { return 0, errors.ErrUnsupported }
