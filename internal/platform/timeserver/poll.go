package timeserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A Poll is what some servers have said. It is immutable.
type Poll struct {
	Asked int
	// Failure is that of one server which gave no answer, if any did not.
	Failure error

	answers []answer
}

type answer struct {
	address  string
	told, at time.Time // The second is monotonic.
	err      error
}

// Run asks all the servers at once, and reports after each, so that a dead one delays nothing. It returns the last report.
func Run(ctx context.Context, source Source, servers []network.TimeServer, report func(Poll)) Poll {
	answers := make(chan answer)
	for _, server := range servers {
		go func() {
			told, err := source(ctx, server)
			if err != nil {
				err = fmt.Errorf("%s: %w", server.Address, err)
			}
			answers <- answer{server.Address, told.Round(0), time.Now(), err}
		}()
	}
	poll := Poll{Asked: len(servers)}
	for range servers {
		if a := <-answers; a.err != nil {
			poll.Failure = a.err
		} else {
			poll.answers = append(slices.Clip(poll.answers), a)
		}
		report(poll)
	}
	return poll
}

// Answered counts the servers that have told the time.
func (p Poll) Answered() int { return len(p.answers) }

// Differing returns the addresses of those whose time is further than a tolerance from a clock that now shows that time of day.
func (p Poll) Differing(now time.Time, tolerance time.Duration) (addresses []string) {
	for _, a := range p.answers {
		if a.told.Add(time.Since(a.at)).Sub(now).Abs() > tolerance {
			addresses = append(addresses, a.address)
		}
	}
	return addresses
}

// Reached returns the latest time that has come by now, according to over half of the servers that were asked.
// Fewer can make it neither later than the true time, nor earlier than the rest say.
func (p Poll) Reached() (_ time.Time, known bool) {
	most := p.Asked/2 + 1
	if len(p.answers) < most {
		return time.Time{}, false
	}
	var times []time.Time
	for _, a := range p.answers {
		times = append(times, a.told.Add(time.Since(a.at)))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-most], true
}
