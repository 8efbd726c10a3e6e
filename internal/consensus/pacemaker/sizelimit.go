package pacemaker

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A block's budget is a count of transfers and a time, and both are decided in this file. The engine only obeys.
// Neither is a rule: nobody checks them.
//
// A round that has been slow leaves a backlog. If the next block took it all, that round would be slower still. So a block
// has room for what the network has lately handled in [workMs]. Say that one of 6,000 transfers is notarized 5 s after its
// date, and that a trip of votes takes 0.5 s. Any round needs about two trips, so the transfers took 4 s, and there is time for 3,000.
//
// Only that excess counts, since most of what a round costs does not depend on its transfers. On slow links, or with
// proposers missing, smaller blocks would only carry less. journal/room-in-seconds.md has the measures that failed.
const (
	// workMs is how much its transfers may add to a round.
	workMs = 2000
	// sizedRounds is how many recent rounds the room goes by. It takes the best, as TCP's BBR does: a proposer can make
	// its own round as slow as it likes, and nobody can make one quicker than the network is.
	sizedRounds = 3
	// calmRounds must pass without a sign of a backlog before a small block shows that there is none. Until then its
	// proposer may only have lacked the backlog, as most do when one host has taken it.
	calmRounds = 15
	// For waryRounds after a stall, a block is quick or slow by how far its transfers have spread, and the next may be of the
	// other kind. So each quick one adds only a quarter to the room, and each slow one counts at once.
	waryRounds = 32
	// growthMax is how far a full block vouches for a larger one.
	growthMax = 4
	// roomMin is the least that slow rounds leave.
	roomMin = 512
	// firstRoom holds until a round has been timed. At the handoff that is for the first payload or two, when engines are busiest.
	firstRoom = 4096

	// WholeTransfersMax is few enough to be gossiped whole. While mempools differ, any larger block needs a round trip more.
	WholeTransfersMax = 64
	// StallSlots is how long no quorum must be heard before the network counts as cut.
	StallSlots = 8
)

// roomAfterLate is the room in an opener after so many late blocks of its own round.
var roomAfterLate = [...]uint32{ledger.TransfersMaxEver, 8192, 4096, 1024, WholeTransfersMax}

// sizes is what the last few rounds have shown.
type sizes struct {
	// fits are how many transfers there was time for.
	fits lastFew[uint32]
	// ownFit is the same for the node's own engine and its last payload. No proposer can lower it by being late, so it counts at once.
	ownFit uint32
	// uneasyRounds are left until the network counts as calm. overran says that the last block to be timed was too large.
	uneasyRounds int
	// waryRounds are left of those after a stall.
	waryRounds int
	overran    bool
	// trips are those of finalize votes, which take as long whatever a block holds.
	trips lastFew[beacon.Turn]
}

// lastFew holds the last few values of a measure.
type lastFew[T cmp.Ordered] struct {
	values [sizedRounds]T
	count  int
}

func (l *lastFew[T]) add(value T) {
	l.values[l.count%sizedRounds] = value
	l.count++
}

// highest is zero until there is a value.
func (l *lastFew[T]) highest() T { return slices.Max(l.values[:]) }

func (l *lastFew[T]) lowerTo(limit T) {
	for i := range l.values {
		l.values[i] = min(l.values[i], limit)
	}
}

func (l *lastFew[T]) median() T { return slices.Sorted(slices.Values(l.values[:]))[sizedRounds/2] }

// NoteFinalization is told of each that is the highest yet.
func (p *Pacemaker) NoteFinalization(position beacon.Position) {
	if position.NextRound() == p.chain.Position() {
		p.sizes.trips.add(p.turn - p.raisedIn)
	}
}

// NoteNotarized is told of the block whose notarization ends the node's round.
func (p *Pacemaker) NoteNotarized(b *Block) {
	p.noteRound(b)
	if !b.hasPayload {
		return
	}
	s := &p.sizes
	if b.parent != nil && b.parent.stalledUntil(b.turn.Slot()) {
		s.fits.lowerTo(firstRoom)
		s.uneasyRounds, s.waryRounds = calmRounds, waryRounds
	}
	if s.uneasyRounds, s.waryRounds = max(s.uneasyRounds-1, 0), max(s.waryRounds-1, 0); b.Full {
		s.uneasyRounds = calmRounds
	}
	if afterACut := b.Full && b.Transfers <= WholeTransfersMax; afterACut {
		return
	}
	// A block that was made early waits for its parent's round to end.
	began := max(b.turn, p.raisedIn)
	anyway := 2*s.trips.median() + max(p.slack.stalled, p.slack.pressed) + patience(p.chain.UnfinalizedRounds())
	s.note(b, p.clock.TurnStartMs(p.turn)-p.clock.TurnStartMs(min(began+anyway, p.turn)), began > b.turn)
}

// stalledUntil reports whether a child of b in that slot ends a stall. Mempools drift apart in one, so what fitted before it says little.
func (b *Block) stalledUntil(slot beacon.Slot) bool {
	return b.hasPayload && slot >= b.turn.Slot()+StallSlots
}

// note takes the time that a block's transfers added to its round, and whether it had been made before that round began.
func (s *sizes) note(b *Block, tookMs uint64, early bool) {
	const quickMs = workMs / growthMax
	room, fit := cmp.Or(s.fits.highest(), firstRoom), max(scaled(b.Transfers, max(tookMs, quickMs)), b.leastFit())
	most, tooLongMs := uint32(ledger.TransfersMaxEver), uint64(2*workMs)
	if s.waryRounds > 0 {
		most, tooLongMs = min(room+room/4, most), workMs
	}
	headStart := early && s.overran
	s.overran = tookMs > workMs && b.Transfers >= roomMin
	switch {
	case s.overran:
		// One that filled much of the room and took far too long has shown enough. But its proposer may have held it
		// back, so it can only halve the room.
		if tookMs > tooLongMs && b.Transfers > min(room, ledger.TransfersMax)/2 {
			s.fits.lowerTo(max(fit, b.Transfers/2))
		}
		s.fits.add(fit)
		s.uneasyRounds = calmRounds
	case headStart: // Its transfers were fetched during the slow round before it.
	case !b.Full && tookMs <= quickMs && s.uneasyRounds == 0:
		s.fits.add(ledger.TransfersMaxEver) // There is no backlog, and a burst may have all the room.
	case !b.Full && tookMs <= quickMs:
		s.fits.add(min(max(room, 2*b.Transfers), most))
	case b.Full || b.Transfers >= roomMin: // Otherwise something else made it slow.
		s.fits.add(min(fit, most))
	}
}

// leastFit excuses the first payload, whose time may have gone to the terminal block under it.
func (b *Block) leastFit() uint32 {
	if b.parent != nil && !b.parent.hasPayload {
		return firstRoom
	}
	return roomMin
}

// scaled is how many transfers take [workMs], if some took so long. A small block's time is mostly fixed, so it counts as one of [roomMin].
func scaled(transfers uint32, tookMs uint64) uint32 {
	return uint32(min(uint64(max(transfers, roomMin))*workMs/tookMs, ledger.TransfersMaxEver))
}

// SizeLimit is how many transfers the node's block for a duty should hold.
//
// No round is timed until it ends, so within one, each block that was announced and did not arrive makes the next smaller.
// The first blocks after a cut or a power loss are small too. Mempools then differ, so a full one would
// take seconds to spread, and all the transfers of the stall wait for it.
func (p *Pacemaker) SizeLimit(duty beacon.Duty, finalized *Block) uint32 {
	if p.endsACut(finalized) {
		return WholeTransfersMax
	}
	late := min(p.lateOpeners(duty.Position, duty.Rank), len(roomAfterLate)-1)
	// Beyond the usual room, blocks at most double. The engine keeps to the limits of the version and of its machine.
	doubled := max(ledger.TransfersMax, 2*p.chain.Head().largestLately())
	fit := min(cmp.Or(p.sizes.fits.highest(), firstRoom), cmp.Or(p.sizes.ownFit, ledger.TransfersMaxEver))
	if p.chain.Head().stalledUntil(duty.Slot) {
		fit = min(fit, firstRoom)
	}
	return min(fit, doubled, roomAfterLate[late])
}

// endsACut reports whether finality has stood still, and no quorum has been heard for as long. A round that is only long
// is no cut, since its validators go on casting here votes. Small blocks would then add to a busy network's backlog.
func (p *Pacemaker) endsACut(finalized *Block) bool {
	since := finalized.turn.Slot()
	return finalized.hasPayload && p.turn.Slot() >= since+StallSlots && p.attendance.cutSlot > since
}

// largestLately is the most transfers in b and the two blocks before it. A proposer who follows itself has had no link to
// wait for, and so makes a small block between large ones.
func (b *Block) largestLately() (transfers uint32) {
	for left := 3; b != nil && left > 0; b, left = b.parent, left-1 {
		transfers = max(transfers, b.Transfers)
	}
	return transfers
}

// lateOpeners counts the ranks before a given one that have announced a payload for a position. If the given rank
// is needed, their blocks did not arrive in time.
func (p *Pacemaker) lateOpeners(position beacon.Position, before beacon.Rank) (count int) {
	var counted [beacon.Ranks + 1]bool
	p.chain.AnySeen(func(header *beacon.Header) bool {
		earlier := header.Position == position && header.Rank < before
		if earlier && !header.Payload.IsZero() && !counted[header.Rank] {
			counted[header.Rank] = true
			count++
		}
		return false
	})
	return count
}

// FillForMs is how long the engine may go on adding transfers to a payload. A healthy one needs less. A slow one
// stops short, since a part of a backlog now is better than a missed turn.
//
// The time grows with the proposer's window. If it did not, a busy network would carry less in each block just as its
// blocks came further apart.
func (p *Pacemaker) FillForMs() uint32 {
	const usualMs, msPerLargeTurn, msPerSlackTurn = 400, 50, 125
	return usualMs + msPerLargeTurn*uint32(p.largeBlockTurns(p.chain.Head())) + msPerSlackTurn*uint32(p.slackTurns())
}
