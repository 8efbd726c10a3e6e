package clock

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// SystemUptime is the machine's [Uptime].
func SystemUptime() (bootID string, since time.Duration) {
	var now unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return "", 0
	}
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it the boot is not known.
	return strings.TrimSpace(string(id)), time.Duration(now.Nano())
}
