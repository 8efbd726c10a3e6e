package tuning

import (
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// hurryLooks is how many looks a [Hurry] lasts.
const hurryLooks = 2

var hurried = make(chan struct{}, 1)

// Hurry gives the process all its cores for a second or two. It is for work that other nodes wait for, and that is
// running late. A process that is starved of the processor uses as little as an idle one, so [Run] cannot tell by itself.
func Hurry() { await.Nudge(hurried) }

var postponed atomic.Bool

// Postpone has the process leave out its next gathering of huge pages, which takes a minute to pay for itself.
func Postpone() { postponed.Store(true) }

func (c *coreChooser) hurry() int {
	c.calmLooks = min(c.calmLooks, calmLooksMin-hurryLooks)
	return c.given
}
