package tuning

import "github.com/larchmont-pay/larchmont/internal/platform/await"

// hurryLooks is how many looks a [Hurry] lasts.
const hurryLooks = 2

var hurried = make(chan struct{}, 1)

// Hurry gives the process all its cores for a second or two. It is for work that other nodes wait for, and that is
// running late. A process that is starved of the processor uses as little as an idle one, so [Run] cannot tell by itself.
func Hurry() { await.Nudge(hurried) }

func (c *coreChooser) hurry() int {
	c.calmLooks = min(c.calmLooks, calmLooksMin-hurryLooks)
	return c.given
}
