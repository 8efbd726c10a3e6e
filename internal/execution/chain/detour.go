package chain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A detour is undoing the mined chain to judge a rival terminal block on a deep fork, or a transition block on one. It
// can take minutes, in which the engine builds and judges nothing else, and any proposer can ask for one.
//
// So the rival is first treated as if it had yet to arrive. The consensus layer goes on without it, and keeps asking only
// while its chain would beat the head, which is over once any other payload is notarized. Those that are still asked for
// go in the order in which they came, so one that a split network needs has its turn in the end.
// Any payload on it can take that turn, so the detour also judges those that were held back, oldest first.
//
// The wait runs while the fork is fetched, or a long cut would pay for both. That gives a proposer nothing: one that has
// its fork delivered first starts the wait with the same question.
// It also runs while nothing is being notarized, since no other payload was to be had then. So a cut has paid for it already.
//
// The pauses between detours must not add up for the last in line. So once they have held a rival for one whole wait it is
// overdue, and the engine rests before it only in proportion to the time that detours really took.
const (
	// detourWait outlasts a few hostile rounds. It is the pause between two detours, and comes before a long one.
	detourWait = 30 * time.Second
	// detourRest is the rest before an overdue rival, as a multiple of the time taken. It is never longer than the pause.
	detourRest = 3
	// A short detour takes a second or two at most. A cut of a few minutes across the threshold needs one.
	shortDetourBlocksMax    = 256
	shortDetourTransfersMax = 4 * ledger.TransfersMax
	// heldBackMax payloads keep their order. The oldest are also kept whole, as many as make a short detour. Each of
	// those counts as heldTransfersMin at least, since an empty one takes time too.
	heldBackMax      = 1024
	heldTransfersMin = shortDetourTransfersMax / 32
)

// ErrDetourWaits means that the block must be asked about again, in each slot.
var ErrDetourWaits = fmt.Errorf("%w: a rival terminal block on a deep fork waits until it is notarized, or has been asked for a while",
	readiness.ErrSyncing)

// detours are the rivals that have been asked for, oldest first.
type detours struct {
	queue    []detour
	heldBack []heldPayload
	underway wire.Hash // Zero unless one has been allowed.
	next     time.Time // The pause ends.
	rested   time.Time // The rest ends.
	busyFrom time.Time // The time taken before this has been counted in the rest.
	away     bool      // The last has left the tip on its fork.
	// stalledSince is zero unless the consensus layer says that nothing is being notarized.
	stalledSince time.Time
}

func (ds *detours) noteStall(choice *engineapi.ForkChoice, now clock.Reading) {
	if !choice.Stalled {
		ds.stalledSince = time.Time{}
		return
	}
	lastedMs := now.WallMs() - min(cmp.Or(choice.StalledSinceMs, now.WallMs()), now.WallMs())
	lasted := time.Duration(min(lastedMs, uint64(detourWait.Milliseconds()))) * time.Millisecond
	ds.stalledSince = earlier(cmp.Or(ds.stalledSince, now.Mono), now.Mono.Add(-lasted))
}

type detour struct {
	terminal              wire.Hash
	due, overdue, askedAt time.Time
}

// A heldPayload has been told to wait for a detour to its terminal block.
type heldPayload struct {
	hash, terminal wire.Hash
	askedAt        time.Time
	whole          *Checked // Nil unless it is among the oldest that are still asked about.
}

// holdBack notes that a payload waits. Those that come later cannot displace it, so it is kept whole in the end.
func (ds *detours) holdBack(payload *Checked, terminal wire.Hash, now time.Time) {
	lapsed := func(h heldPayload) bool { return now.Sub(h.askedAt) > wantedFor }
	i := slices.IndexFunc(ds.heldBack, func(h heldPayload) bool { return h.hash == payload.Hash })
	if i < 0 {
		if len(ds.heldBack) >= heldBackMax {
			ds.heldBack = slices.DeleteFunc(ds.heldBack, lapsed)
		}
		if i = len(ds.heldBack); i >= heldBackMax {
			return
		}
		ds.heldBack = append(ds.heldBack, heldPayload{})
	}
	ds.heldBack[i] = heldPayload{hash: payload.Hash, terminal: terminal, askedAt: now, whole: payload}
	transfers := 0
	for i := range ds.heldBack {
		h := &ds.heldBack[i]
		if h.whole != nil && !lapsed(*h) {
			transfers += max(len(h.whole.IDs), heldTransfersMin)
		}
		if lapsed(*h) || transfers > shortDetourTransfersMax {
			h.whole = nil
		}
	}
}

// judgeHeldBack follows each import. If that took the tip to a rival, it judges the payloads that wait for the same.
// Their verdicts are remembered like any others, and given when they are next asked for. It reports whether any was valid.
func (c *Chain) judgeHeldBack() (valid bool) {
	ds := &c.detours
	if _, reached := c.forks.Live(ds.underway); ds.underway.IsZero() || !reached {
		return false
	}
	isDue := func(h heldPayload) bool { return h.terminal == ds.underway && h.whole != nil }
	held := slices.Clone(ds.heldBack)
	ds.heldBack = slices.DeleteFunc(ds.heldBack, isDue)
	for _, h := range held {
		if isDue(h) {
			_, err := c.admit(h.whole)
			valid = valid || err == nil
		}
	}
	return valid
}

// bearsWanted reports whether the payload that the consensus layer wants has been found valid on a work block,
// or is about to be sent for one that a quorum has built on.
func (c *Chain) bearsWanted(record *archive.Record) bool {
	if wanted := c.archive.Record(c.tree.Wanted); wanted != nil {
		return wanted.Validated && wanted.Header.Parent == record.Hash
	}
	return record.Hash == c.certified.Parent && !c.tree.Wanted.IsZero() && !c.refused.Contains(c.tree.Wanted)
}

// awaitsWanted reports whether the tip has gone to another terminal block than the head's, for the wanted payload.
func (c *Chain) awaitsWanted() bool {
	t := &c.tree
	return t.Tip.Header.Kind == ledger.KindWork && t.Tip.Hash != t.Head.Hash && t.Tip.Hash != t.Head.Terminal && c.bearsWanted(t.Tip)
}

// allow reports whether a rival's turn has come. One that is no longer asked for holds up no other. But it keeps its
// place, since two chains may take the lead by turns. A new one has been waiting since firstAsked.
func (ds *detours) allow(terminal wire.Hash, long bool, firstAsked, now time.Time) bool {
	lapsed := func(d detour) bool { return now.Sub(d.askedAt) > wantedFor }
	i := slices.IndexFunc(ds.queue, func(d detour) bool { return d.terminal == terminal })
	if i < 0 {
		if len(ds.queue) >= wantedMax {
			ds.queue = slices.DeleteFunc(ds.queue, lapsed)
		}
		i, ds.queue = len(ds.queue), append(ds.queue, detour{terminal: terminal, due: ds.next, overdue: now.Add(detourWait)})
		if long {
			waited := later(now, earlier(firstAsked, cmp.Or(ds.stalledSince, now)).Add(detourWait))
			ds.queue[i].due, ds.queue[i].overdue = later(waited, ds.next), waited.Add(detourWait)
		}
		if justFetched := firstAsked.Before(now); long || justFetched {
			ds.queue[i].askedAt = now
			return false // Even if it is due. Its payload comes next, and one journey must do for both.
		}
	}
	ds.queue[i].askedAt = now
	if now.Before(ds.queue[i].due) || slices.ContainsFunc(ds.queue[:i], func(d detour) bool { return !lapsed(d) }) {
		return false
	}
	// It now counts as lapsed, so a turn that is kept for a transition block that never comes holds up no other.
	ds.underway, ds.busyFrom, ds.queue[i].askedAt = terminal, now, now.Add(-2*wantedFor)
	return true
}

// end follows each import. After a detour the others wait anew. The rival keeps its turn if its transition block is yet to come.
func (ds *detours) end(now time.Time, keepsTurn, away bool) {
	if ds.underway.IsZero() {
		return
	}
	ds.pause(now)
	ds.queue = slices.DeleteFunc(ds.queue, func(d detour) bool { return d.terminal == ds.underway && !keepsTurn })
	ds.underway, ds.away = wire.Hash{}, away
}

func (ds *detours) pause(now time.Time) {
	ds.next = now.Add(detourWait)
	ds.rested = earlier(ds.next, later(ds.rested, ds.busyFrom).Add((1+detourRest)*now.Sub(ds.busyFrom)))
	ds.busyFrom = now
	for i := range ds.queue {
		if d := &ds.queue[i]; d.terminal != ds.underway {
			d.due = later(ds.rested, earlier(ds.next, d.overdue))
		}
	}
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
func later(a, b time.Time) time.Time   { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// noteReturn follows each change. The way back from a valid payload can outlast the pause, so that begins again at its end.
func (c *Chain) noteReturn() {
	if c.detours.away && c.archive.IsCanonical(c.tree.Head) {
		c.detours.away = false
		c.detours.pause(c.config.Clock.Mono())
	}
}

// checkDetour holds back a block that needs a detour, unless that is due or a quorum has voted for it.
//
// A payload that extends another does not wait, since its chain has had its turn. But a proposer can pass one off as
// a transition block, for which it needs no such chain, and so have one detour after another for the price of the first.
func (c *Chain) checkDetour(parent, record *archive.Record, checked *Checked) error {
	t, terminal := &c.tree, record
	if record.Header.Kind == ledger.KindStaked {
		terminal = parent
	}
	if terminal.Header.Kind == ledger.KindStaked && c.named.Contains(terminal.Hash) {
		terminal = cmp.Or(c.archive.Record(terminal.Terminal), terminal)
	}
	if t.Final != nil || t.Target != nil || !t.PastWork() || terminal.Header.Kind != ledger.KindWork || !t.Rule.Terminal(&terminal.Header) {
		return nil
	}
	if hash := terminal.Hash; hash == t.Head.Hash || hash == t.Head.Terminal || hash == c.certified.Parent || hash == c.detours.underway {
		return nil
	}
	way, now := c.wayTo(terminal), c.config.Clock.Mono()
	firstAsked, missed := c.missed.Peek(terminal.Hash)
	if c.missed.Remove(terminal.Hash); !missed {
		firstAsked = now
	}
	if way.blocks <= branch.BlocksMax && !way.isLong() || c.detours.allow(terminal.Hash, way.isLong(), firstAsked, now) {
		return nil
	}
	if record.Header.Kind == ledger.KindStaked {
		c.detours.holdBack(checked, terminal.Hash, now)
	}
	return ErrDetourWaits
}

// A way is the depth of a fork, in work blocks on its longer side, and the transfers on both sides.
type way struct{ blocks, transfers uint32 }

func (w way) isLong() bool {
	return w.blocks > shortDetourBlocksMax || w.transfers > shortDetourTransfersMax
}

// wayTo measures what must be undone and executed to take the tip to a work block. It stops once that is long.
func (c *Chain) wayTo(record *archive.Record) (w way) {
	if _, shallow := c.forks.Unexecuted(record.Hash); shallow {
		return way{}
	}
	for !w.isLong() && !c.archive.IsCanonical(record) {
		w.blocks, w.transfers = w.blocks+1, w.transfers+record.Header.Weight()
		if record = c.archive.Record(record.Header.Parent); record == nil {
			return way{} // It will be refused, with a reason.
		}
	}
	for depth := uint32(1); !w.isLong(); depth++ {
		undone := c.archive.RecordAt(record.Header.Height + uint64(depth))
		if undone == nil || undone.Header.Kind != ledger.KindWork {
			break
		}
		w.blocks, w.transfers = max(w.blocks, depth), w.transfers+undone.Header.Weight()
	}
	return w
}
