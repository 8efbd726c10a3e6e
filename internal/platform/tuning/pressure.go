package tuning

import (
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"
)

// A process that is starved uses no more processor time than an idle one, so that says nothing. The time for which its
// threads were ready to run and had no core does. Linux calls that pressure.
const (
	// Pressure begins once the process has waited for so large a share of the time, and so many times as long as it ran.
	// Bursts on a machine with time to spare stay below that.
	waitedShareMin, waitedPerRunMin = 0.25, 5
	pressedLooksMin                 = 2
	// It ends after so many looks at which the process waited for at most twice as long as it ran. What a node saves under pressure
	// lowers the pressure, so with one bar for both it would go to and fro.
	easyLooksMin = 10
)

var underPressure atomic.Bool

// UnderPressure reports whether the process has lately spent far longer waiting for a core than running on one. It should
// then prefer less work to less delay. It is false unless [Run] runs, and on any system but Linux.
func UnderPressure() bool { return underPressure.Load() }

// schedule is what the kernel has counted for a process's threads.
type schedule struct{ ran, waited time.Duration }

func readSchedule(root fs.FS) (sum schedule) {
	threads, _ := fs.ReadDir(root, "proc/self/task") // Without them there is no pressure.
	for _, thread := range threads {
		var one schedule
		text, _ := fs.ReadFile(root, "proc/self/task/"+thread.Name()+"/schedstat")
		_, _ = fmt.Sscan(string(text), &one.ran, &one.waited) // The thread may have ended.
		sum.ran, sum.waited = sum.ran+one.ran, sum.waited+one.waited
	}
	return sum
}

type pressure struct {
	last    schedule
	on      bool
	against int // Looks in a row that spoke for a change.
}

// look is told of the counts, and of the time since it last was.
func (p *pressure) look(now schedule, elapsed time.Duration) bool {
	ran, waited := now.ran-p.last.ran, now.waited-p.last.waited
	changes, looksMin := waited.Seconds() > waitedShareMin*elapsed.Seconds() && waited > waitedPerRunMin*ran, pressedLooksMin
	if p.last = now; p.on {
		changes, looksMin = waited <= 2*ran, easyLooksMin
	}
	if p.against++; !changes {
		p.against = 0
	} else if p.against == looksMin {
		p.on, p.against = !p.on, 0
	}
	return p.on
}
