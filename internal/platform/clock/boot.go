package clock

import "time"

// Boot is one run of a machine, and how its wall clock is set. The time since boot outlives a process, so
// two of these show a jump that came between two runs of a node.
type Boot struct {
	// ID is empty where the system names no boot, and then every start counts as a reboot.
	ID string `json:"boot_id"`
	// AtMs is when the machine booted, in Unix milliseconds, by the wall clock as it is set now.
	AtMs int64 `json:"booted_ms"`
}

// Uptime names the machine's boot, and says how long ago that was, counting any suspension.
// The nil Uptime knows neither.
type Uptime func() (bootID string, since time.Duration)

// Boot is zero if the boot is not known. wall must have just been read.
func (u Uptime) Boot(wall time.Time) Boot {
	if u == nil {
		return Boot{}
	}
	id, since := u()
	if id == "" {
		return Boot{}
	}
	return Boot{ID: id, AtMs: wall.Add(-since).UnixMilli()}
}

// SteppedSince returns how far the wall clock has been stepped since an earlier look, if that was on the same boot.
func (b Boot) SteppedSince(earlier Boot) (ms int64, sameBoot bool) {
	if b.ID == "" || b.ID != earlier.ID {
		return 0, false
	}
	return b.AtMs - earlier.AtMs, true
}
