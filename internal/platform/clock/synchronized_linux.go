package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// SystemErrorBound returns how far off the machine's clock may be, as its time service last told the kernel.
// It is 16 s until one has, whichever service that is.
func SystemErrorBound() (time.Duration, error) {
	var state unix.Timex // With no mode set, the call only reads.
	_, err := unix.Adjtimex(&state)
	return time.Duration(state.Maxerror) * time.Microsecond, err
}
