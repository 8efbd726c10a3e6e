package plumtree

import "slices"

// A message costs far more than the transfers in it, so a router sends in beats. A full beat serves every link, and
// comes at most every restBeats. One in between serves only what is pressing: pulls, their answers, and what a
// coming proposer has asked for. A node with little to do does not wait at all for the transfers that are on the
// shortest ways to a block, which are its clients' and the low-hop ones. It rushes them, by a full beat at once.
// A slow node never does, or the less an overloaded network carried, the more each transfer would cost it.
const (
	// BeatMs is the time between beats.
	BeatMs    = 50
	restBeats = 2
	// busyRestMs is the rest of a busy node. It saves a quarter of the messages, and adds about 0.1 s to a wait.
	busyRestMs = 3 * BeatMs
	// SlowBeatMs takes its place while the node is short of processor time. See journal/the-tail-on-full-cores.md.
	// BackloggedBeatMs does while the network is overloaded, when transfers wait for seconds anyway.
	SlowBeatMs, BackloggedBeatMs = 3 * BeatMs, 6 * BeatMs
	// Up to a transfer in each rushEveryMs is rushed, with rushBurst more at a time. If more come, none is.
	rushEveryMs, rushBurst = 60, 8
	// A busy node rushes only its own, and fewer. A rush puts off the next beat, so these add a twentieth to its beats at most.
	busyRushEveryMs, busyRushBurst = 1000, 4
	// rushGapMs keeps the transfers of one client's call in one beat.
	rushGapMs = 2
	// busyPerSecond new transfers make a node busy.
	busyPerSecond = 300
)

type pace struct {
	beatMs, fullBeatMs uint64 // The earliest times of the next beat, and of the next full one.
	rushMs             uint64 // When a rush is due, or zero.
	rushes, busyRushes ration

	extraMs uint64 // What a slow node adds to [BeatMs].
	busy    bool
	seen    int // Transfers since sinceMs.
	sinceMs uint64
}

// mayRush is told of each transfer that it would pay to rush.
func (p *pace) mayRush(nowMs uint64) {
	if p.rushes.allows(nowMs, rushEveryMs, rushBurst) && !p.busy {
		p.rush(nowMs)
	}
}

// mayRushOwn is mayRush for a client's transfer. In a large network each node has so few that even a busy one can rush them.
func (p *pace) mayRushOwn(nowMs uint64) {
	if p.mayRush(nowMs); p.busyRushes.allows(nowMs, busyRushEveryMs, busyRushBurst) {
		p.rush(nowMs)
	}
}

// A ration is the time whose rushes have been used. What it refuses counts too, so a steady excess gets nothing.
type ration uint64

func (r *ration) allows(nowMs, everyMs, burst uint64) bool {
	usedMs := min(max(uint64(*r), nowMs)+everyMs, nowMs+2*burst*everyMs)
	*r = ration(usedMs)
	return usedMs <= nowMs+burst*everyMs
}

func (p *pace) rush(nowMs uint64) {
	if p.rushMs == 0 && p.extraMs == 0 {
		p.rushMs = max(1, nowMs, p.beatMs+rushGapMs-min(BeatMs, p.beatMs))
	}
}

func (p *pace) restMs() uint64 {
	if p.busy && p.extraMs == 0 {
		return busyRestMs
	}
	return restBeats * (BeatMs + p.extraMs)
}

func (p *pace) isFull(nowMs uint64) bool { return nowMs >= p.fullBeatMs || p.rushMs != 0 }

// Busy reports whether so many transfers come that beats follow each other without a pause.
func (r *Router) Busy() bool { return r.pace.busy }

// SetBeatMs lengthens the time between beats, or puts it back to [BeatMs].
func (r *Router) SetBeatMs(ms uint64) { r.pace.extraMs = ms - BeatMs }

// Forwards reports whether a beat at this time would pass arrivals on, so that they should be judged first.
func (r *Router) Forwards(nowMs uint64) bool { return r.pace.isFull(nowMs) || r.gathersLowHop(nowMs) }

func (r *Router) gathersLowHop(nowMs uint64) bool {
	return r.anyLink(func(l *link) bool { return l.gathersLowHop(nowMs) })
}

func (r *Router) anyLink(holds func(*link) bool) bool {
	return slices.ContainsFunc(r.peers, holds) || slices.ContainsFunc(r.transients, holds)
}

// NextBeatMs returns when Beat should next be called, if there is a reason to. Any other call may change that.
func (r *Router) NextBeatMs(nowMs uint64) (atMs uint64, due bool) {
	arriving := r.waiting > 0 || r.pace.busy
	switch {
	case r.pace.rushMs != 0:
		return max(nowMs, r.pace.rushMs), true
	case r.anyLink((*link).isPressed) || arriving && r.gathersLowHop(nowMs):
		return max(nowMs, r.pace.beatMs), true
	}
	// No message may come to prompt the beat at which a node is no longer behind, or a link no longer clogged.
	watches := r.farBehind || r.behind && nowMs < r.returnsUntilMs || r.cloggedPeers > 0
	return max(nowMs, r.pace.beatMs, r.pace.fullBeatMs), arriving || len(r.wanted) > 0 || watches || r.anyLink((*link).hasWaiting)
}

func (l *link) isPressed() bool { return !l.told || l.pressing || len(l.next.Pulled) > 0 }

func (l *link) hasWaiting() bool { return len(l.forwards)+len(l.late) > 0 || !l.next.empty() }

// Beat returns what is due to be sent, and whether anything is left that a later beat must see to.
func (r *Router) Beat(nowMs uint64) (out []Envelope, due bool) {
	r.age(nowMs)
	r.pull(nowMs)
	full := r.pace.isFull(nowMs)
	for _, links := range [][]*link{r.peers, r.transients} {
		for _, l := range links {
			if l.isDue(nowMs, full) {
				out = r.send(nowMs, l, out)
			}
		}
	}
	r.dismissTransients(nowMs)
	if r.pace.beatMs, r.pace.rushMs = nowMs+BeatMs+r.pace.extraMs, 0; full {
		r.pace.fullBeatMs = nowMs + r.pace.restMs()
		out = r.carryDown(nowMs, out)
	}
	if spanMs := int(nowMs - r.pace.sinceMs); spanMs >= 1000 {
		r.pace.busy, r.pace.seen, r.pace.sinceMs = r.pace.seen*1000 >= busyPerSecond*spanMs, 0, nowMs
		r.upload.review(r.policy, spanMs, len(r.peers))
	}
	_, due = r.NextBeatMs(nowMs)
	return out, due
}

// PushNow returns what a peer is owed, ahead of the beat. The beats keep their times.
func (r *Router) PushNow(nowMs uint64, to Peer) []Envelope {
	if l := r.links[to]; l != nil && len(l.next.Pushes) > 0 {
		return r.send(nowMs, l, nil)
	}
	return nil
}

// isDue says whether something on the link should wait no longer. All else then goes with it.
func (l *link) isDue(nowMs uint64, full bool) bool {
	return l.isPressed() || full && (len(l.forwards)+len(l.next.Pushes) > 0 ||
		len(l.late) > 0 && nowMs >= l.late[0].dueMs || len(l.next.Routes) > 0 && nowMs >= l.routesDueMs)
}

func (r *Router) send(nowMs uint64, l *link, out []Envelope) []Envelope {
	if l.isUpstream && !l.told {
		r.startLazy(nowMs, l)
	}
	r.load(nowMs, l)
	l.pressing = false
	for l.next.Quiet = l.isPeer && !l.isUpstream; !l.told || !l.next.empty(); l.told = true {
		m := l.next.cut()
		out, r.upload.sentBytes = append(out, Envelope{To: l.id, Message: m}), r.upload.sentBytes+m.Size()
	}
	return out
}

// load pushes or announces each waiting transfer that the peer has not itself offered.
func (r *Router) load(nowMs uint64, l *link) {
	for _, t := range l.forwards {
		if t.From == l.id || indexOf(t.offers, l) >= 0 {
			continue
		}
		_, pruned := l.pruned[t.origin]
		if r.behind && !pruned {
			l.follow(Route{t.origin, true}) // Its peer sees no push to prune, and would be flooded once this node has caught up.
		}
		switch pushes := !r.behind && (!pruned || r.hopCounts.isLowHop(t.hops)); {
		case r.upload.sheds(l, t.origin):
			if l.announceLate(nowMs, t); !pruned {
				l.follow(Route{t.origin, true}) // Its peer will have turned elsewhere by the time that the route is taken up again.
			}
		case pushes && !r.upload.affords(r.policy, t):
			l.announceLate(nowMs, t)
		case pushes && r.spend(l, pullReserve):
			l.next.Pushes = append(l.next.Pushes, t.push(pruned))
		default:
			if l.next.Announced == nil {
				l.next.Announced = make([]Key, 0, len(l.forwards))
			}
			l.announce(t.key)
		}
	}
	clear(l.forwards)
	l.forwards = l.forwards[:0]
	for len(l.late) > 0 && l.late[0].dueMs <= nowMs {
		l.announce(shift(&l.late, 1)[0].key)
	}
}

func (l *link) announce(key Key) {
	l.next.Announced, l.credit = append(l.next.Announced, key), min(l.credit+1, creditMax)
}
