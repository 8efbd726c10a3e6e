//go:build !linux

package clock

import "time"

// SystemUptime is the machine's [Uptime], which is known only on Linux.
func SystemUptime() (bootID string, since time.Duration) { return "", 0 }
