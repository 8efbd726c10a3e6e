package throttle

import (
	"math"
	"time"
)

const (
	// A backlog is too long at limitSeconds of what blocks carry, and is then brought to targetSeconds. A healthy
	// block leaves what came while it was on its way, which is under healthySeconds' worth.
	limitSeconds, targetSeconds, healthySeconds = 5, 3.5, 1.8
	// BacklogMin is never too long, so that a network which carries little still takes a payroll.
	BacklogMin = 2048
	// excessMax is how many limits' worth the blocks in a row may leave beyond the limit, added up.
	excessMax = 1
	// clearsWithin is how long a backlog may take to become short by itself, as after an outage.
	clearsWithin = time.Minute
	// burstMax is how long a backlog is left to itself. Blocks take that long to show what they can carry, after a lull or an outage.
	burstMax = 7 * time.Second
	// lingers is how long the throttle outlasts its last refusal.
	lingers = 5 * time.Second
	// OutageAfter is how long without a block means an outage. In an overload it takes overloadedOutageAfter, since rounds
	// are long then, and a node may be too busy to follow them. If such nodes took everything, nobody's refusals would help.
	OutageAfter, overloadedOutageAfter = 8 * time.Second, 30 * time.Second
	// retryAfterMax is also the most that a client can lose by staying away after the overload has ended.
	retryAfterMax = 10 * time.Second

	// probe is how much more than blocks carry is taken while nothing shows that they could not. It is also the most
	// for a slow node. Others take growth times what arrives, while that does not wait.
	probe, growth = 1.25, 1.75
	// shareMin is added to each node's share, so that one which has had no clients can begin. Less is added while too much arrives.
	shareMin = 1.0 / 1024
)

// A Rank orders the transfers that ask for a node's share.
type Rank int

// The ranks, lowest first.
const (
	HeavyPayer Rank = iota // Its payer has many waiting.
	Retried                // It was signed a while ago.
	Fresh
	Outbids    // It pays the suggested fee, and is limited only while such transfers are the overload.
	OutbidsAll // It pays far more, and is never limited.
)

// Config is what a throttle needs.
type Config struct {
	// BacklogMax is too long however much blocks carry.
	BacklogMax int
}

// A Throttle counts transfers by weight. Its times are uptimes.
type Throttle struct {
	config Config
	blocks blocks
	// own is what this node has taken from clients. arrived includes what peers relay, and bids is the part of that which outbids recent blocks.
	own, arrived, bids flow
	updatedAt          time.Duration
	// shortAt is when the backlog was last short, or blocks resumed.
	shortAt time.Duration
	excess  float64
	slow    bool

	ration ration
	// limited is for the ranks below [Outbids], and bidsLimited for that one.
	limited, bidsLimited limit
}

// New returns a throttle that has seen no block, and so takes everything.
func New(config Config) *Throttle { return &Throttle{config: config} }

// Block is told of each block that the head gains. A full one left transfers out for lack of room or time.
func (t *Throttle) Block(now time.Duration, weight int, full bool) {
	if t.Outage(now) {
		t.blocks, t.excess, t.shortAt = blocks{}, 0, now // What an outage carried says nothing of what the network can.
	}
	t.blocks.add(block{now, weight, full})
}

// Arrived is told of each transfer that enters the mempool.
func (t *Throttle) Arrived(weight int, outbids bool) {
	if t.arrived.count += weight; outbids {
		t.bids.count += weight
	}
}

// Outage reports whether blocks have stopped.
func (t *Throttle) Outage(now time.Duration) bool {
	silence := t.Silence(now)
	return silence > overloadedOutageAfter || silence > OutageAfter && !t.limited.on && !t.slow
}

// Silence is the time since the last block.
func (t *Throttle) Silence(now time.Duration) time.Duration {
	if t.blocks.count == 0 {
		return math.MaxInt64
	}
	return now - t.blocks.newest().at
}

// Update sets the node's share for the next second or so. slow says that the node is short of processor time.
func (t *Throttle) Update(now time.Duration, backlog int, slow bool) {
	for _, f := range []*flow{&t.own, &t.arrived, &t.bids} {
		f.fold(now - t.updatedAt)
	}
	if t.updatedAt, t.slow = now, slow; t.Outage(now) {
		t.limited, t.bidsLimited = limit{}, limit{}
		return
	}
	l := t.measure(now, backlog)
	wasLimited := t.limited.on
	if l.left <= l.longest && !wasLimited {
		t.shortAt = now
	}
	t.limited.review(now, t.stands(now, l) || t.flooded(now, l))
	t.bidsLimited.review(now, t.limited.on && l.left > l.longest && t.bids.perSecond > l.carried)
	allowed, arrived := t.allowed(l), max(t.arrived.perSecond, 1)
	share := min(t.own.perSecond/arrived, 1) + shareMin*min(allowed/arrived, 1)
	t.ration.set(now, share*allowed, !wasLimited)
}

// load is the state of the network, as one node sees it.
type load struct {
	carried float64 // A second.
	// left is what the last block left of the backlog, and any rise beyond the usual since. The backlog itself
	// rises between blocks and falls with each, and so would a share that went by it.
	left, longest float64
	saturated     bool // Something shows that blocks could carry no more.
}

func (t *Throttle) measure(now time.Duration, backlog int) load {
	carried := t.blocks.perSecond(now)
	return load{
		carried:   carried,
		left:      max(float64(backlog)-carried*min(t.Silence(now), t.blocks.interval()).Seconds(), 1),
		longest:   min(max(limitSeconds*carried, BacklogMin), float64(t.config.BacklogMax)),
		saturated: t.slow || t.blocks.mostlyFull(),
	}
}

// stands reports whether the backlog has been too long for too long. It waits for a block, which may take it all.
func (t *Throttle) stands(now time.Duration, l load) bool {
	if blockCame := t.blocks.takeNews(); !l.saturated || l.left <= l.longest || t.clears(now, l) {
		t.excess = 0
	} else if blockCame || t.Silence(now) > OutageAfter {
		t.excess += l.left/l.longest - 1
	}
	return t.excess >= excessMax && (t.slow || !t.mayBeBurst(now))
}

// mayBeBurst reports whether the backlog is too young to judge. While a burst arrives it looks like any flood, and just after an
// outage the nodes pass on what they kept.
func (t *Throttle) mayBeBurst(now time.Duration) bool {
	return !t.limited.on && now-t.shortAt < burstMax
}

// flooded reports whether the backlog is too long however little shows an overload, and more than an ordinary load adds to it.
func (t *Throttle) flooded(now time.Duration, l load) bool {
	if t.mayBeBurst(now) {
		return false
	}
	return l.left > float64(t.config.BacklogMax) && t.arrived.goesOn() > t.ordinary() && !t.clears(now, l)
}

// clears reports whether blocks carry so much more than arrives that the backlog will soon be short, with nothing refused.
func (t *Throttle) clears(now time.Duration, l load) bool {
	if t.limited.on || t.Silence(now) > OutageAfter {
		return false
	}
	return (l.carried-t.arrived.goesOn())*clearsWithin.Seconds() >= l.left-l.longest
}

// allowed is what the whole network should take in a second.
func (t *Throttle) allowed(l load) float64 {
	most := float64(t.config.BacklogMax)
	carried := max(l.carried, BacklogMin/4/targetSeconds) // Or empty blocks would keep themselves so.
	allowed := carried * min(min(targetSeconds*carried, most)/l.left, probe)
	switch {
	case !l.saturated && l.left > most:
		return max(allowed, t.ordinary())
	case t.slow || l.left > most:
		return allowed
	case l.left < healthySeconds*max(t.arrived.perSecond, carried):
		return growth * max(t.arrived.perSecond, carried)
	case !l.saturated:
		return probe * carried
	}
	return allowed
}

// ordinary is the most a second that only a saturated network refuses. On the smallest machine that is twice the peak.
func (t *Throttle) ordinary() float64 { return float64(t.config.BacklogMax) / 20 }

// Limits reports whether any transfer may be refused.
func (t *Throttle) Limits() bool { return t.limited.on }

// Refuses reports whether a client's transfer must be sent again later. It takes nothing from the node's share.
func (t *Throttle) Refuses(now time.Duration, rank Rank) bool {
	l := &t.limited
	if rank >= Outbids {
		l = &t.bidsLimited
	}
	if !l.on || rank == OutbidsAll || t.Outage(now) || t.ration.covers(now, rank) {
		return false
	}
	l.refusedAt, t.limited.refusedAt = now, now
	return true
}

// Took is told of each transfer that is taken from a client, as well as [Throttle.Arrived].
func (t *Throttle) Took(weight int) {
	t.own.count += weight
	t.ration.spend(weight)
}

// RetryAfter is how long a client that is refused should stay away, or zero if nothing is limited. An overload that has
// lasted is likely to last, and each call takes time from the blocks that would end it.
func (t *Throttle) RetryAfter() time.Duration {
	if !t.limited.on {
		return 0
	}
	return min(max((t.updatedAt-t.limited.since)/2, time.Second), retryAfterMax)
}

// A limit lasts while it is called for, and then while clients offer more than it allows. If it ended with the
// backlog, all who have been refused would come in at once.
type limit struct {
	on               bool
	since, refusedAt time.Duration
}

func (l *limit) review(now time.Duration, calledFor bool) {
	if !l.on {
		l.since = now
	}
	l.on = calledFor || l.on && now-l.refusedAt < lingers
}
