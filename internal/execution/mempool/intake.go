package mempool

import "time"

// A ceiling on the backlog does not hold an overloaded network steady. Each block makes room at every node at once, all
// of them fill it before they hear of one another's transfers, and that rush delays the next block. So a node that has
// been slow with a long backlog takes its clients' transfers at an even rate instead: its share of what blocks carry,
// more or less what would bring the backlog to a few seconds' worth. See journal/overload-at-the-api.md.
const (
	// intakeSeconds of what blocks carry is the backlog that is aimed at. Ordinarily about half of that is waiting.
	intakeSeconds = 5
	// intakeSmoothing is over how many upkeeps rates are averaged, and a wrong backlog is made good.
	intakeSmoothing = 4
	// intakeMin is added to every node's share, so that shares tend to become equal and none falls to nothing.
	intakeMin = 16
	// intakeLingers is how long the limit outlasts the last transfer that it held back.
	intakeLingers = 3 * time.Second
)

// flow is a count of transfers, by weight, since the last upkeep, and its moving average.
type flow struct {
	count   int
	average float64
}

func (f *flow) fold() {
	f.average, f.count = f.average+(float64(f.count)-f.average)/intakeSmoothing, 0
}

// intake limits the transfers that clients may add between two upkeeps.
type intake struct {
	own, arrived, carried flow
	// allowed is zero while there is no limit.
	allowed int
	// neededAt is when the limit last held a transfer back, on the monotonic clock.
	neededAt time.Time
}

// setIntake needs the lock.
func (p *Pool) setIntake() {
	in := &p.intake
	in.own.fold()
	in.arrived.fold()
	in.carried.fold()
	room := max(intakeSeconds*in.carried.average, strainedBacklogMin) - float64(p.backlog()-p.waiting.strandedWeight)
	if p.strained() && room < 0 || in.allowed > 0 && (p.strained() || p.config.Clock.Since(in.neededAt) < intakeLingers) {
		share := in.own.average / max(in.arrived.average, in.own.average, 1)
		in.allowed = int(share*max(in.carried.average+room/intakeSmoothing, 0)) + intakeMin
	} else {
		in.allowed = 0
	}
}

// overIntake reports whether clients have added all that they may for now, and whether a light payer's reserve has gone too.
func (p *Pool) overIntake() (over, overReserve bool) {
	in := &p.intake
	if in.allowed == 0 || in.own.count < in.allowed-in.allowed/lightShare {
		return false, false
	}
	in.neededAt = p.config.Clock.Mono()
	return true, in.own.count >= in.allowed
}
