//go:build !linux

package clock

import (
	"errors"
	"time"
)

// SystemErrorBound returns how far off the machine's clock may be, which is known only on Linux.
func SystemErrorBound() (time.Duration, error) { return 0, errors.ErrUnsupported }
