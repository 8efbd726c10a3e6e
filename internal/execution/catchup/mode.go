package catchup

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
)

const (
	// snapshotGapMin is two and a half hours of blocks at the slowest pace.
	// A snapshot needs the hour of blocks before it anyway, so for a shorter gap it saves little.
	snapshotGapMin = 12_000
	// alwaysReplayBlocks, as `snapshot_beyond`, rules a snapshot out even if the peers have pruned the gap.
	alwaysReplayBlocks = 4_000_000_000
	// longHistory is clearly more than the hour that comes with a snapshot.
	longHistory = 6 * time.Hour
	// A replay lags once it has taken lagGrace, and a second more for each headersPerSecondMin of the gap, beyond
	// three quarters of the chain's time that it has gained. So does one that has gained nothing for as long.
	lagGrace            = time.Hour
	headersPerSecondMin = 250
	// A replay is timed twice a second. A gap of over lookGapMax is the node's own pause, and says nothing of its peers.
	lookGapMax = 10 * time.Second
	// accountsPerBlock take about as long to fetch as an ordinary block takes a small node to replay.
	accountsPerBlock = 4000

	// fruitlessReplaysMax take five seconds at least, in which a node's peers have all spoken.
	fruitlessReplaysMax = 10
	// fruitlessAfterJumpMax take a minute at least. A large snapshot is hours old when it has
	// arrived, and so would the next be.
	fruitlessAfterJumpMax = 120
	fruitlessOnAForkMax   = 120
	// A long history waits sparingPatience for a peer that holds the gap, which may be restarting. One replay counts
	// for a tenth of that at most, since it may have walked for long before it failed.
	sparingPatience = 5 * time.Minute
	// One of up to ordinaryHistory, which is clearly more than the default week, can be had from other nodes. So it waits
	// ordinaryPatience, which leaves time for a snapshot within three epochs.
	ordinaryHistory, ordinaryPatience = 8 * 24 * time.Hour, 45 * time.Second

	// snapshotPatience is how long a node keeps trying for a snapshot of which it has nothing.
	snapshotPatience = 20 * time.Second
	// It tries a second longer for each accountsPerPatience that it stands to lose, up to the time
	// after which peers drop a snapshot that nobody reads.
	accountsPerPatience = 1_000_000
	snapshotPatienceMax = 10 * time.Minute
	// trustedPatience is the least for a begun snapshot of the trusted block. No newer one can stand in for that, so to
	// drop it is to replay from genesis, and one attempt at frozen servers can use up most of snapshotPatience.
	trustedPatience = time.Minute

	// A snapshot is dripped if it has taken dripGrace longer than it would at accountsPerSecondMin, which is 1 Mbit/s.
	accountsPerSecondMin = 3200
	dripGrace            = 2 * time.Minute

	// One that has taken probeEvery longer than it would at 4 Mbit/s, which one honest server gives, is measured
	// against its rivals that often. It is left if they send twice as fast.
	accountsPerSecondFair = 4 * accountsPerSecondMin
	probeEvery            = 30 * time.Second

	firstReplaySpell = time.Minute
	spellsMax        = 16
)

// A syncMode chooses between a snapshot and a replay, for one journey to the head. It does no I/O.
//
// A snapshot is the dear choice and cannot be hurried, so the gap or a failed replay must call for
// it. What peers say is never enough: the first to speak may be on the old rules, or behind itself.
type syncMode struct {
	jumps     int // Snapshots that have been installed.
	fruitless int // Replays in a row that brought no block.
	// fruitlessFor adds up their time.
	fruitlessFor time.Duration
	// snapshotFailingFor adds up the attempts since accounts last came. So time without peers is left out.
	snapshotFailingFor time.Duration
	// snapshotTook adds up the attempts at the snapshot that is begun, and dripped counts those that were left as too slow.
	snapshotTook time.Duration
	dripped      int
	// lost is set once a snapshot has been dropped by its servers halfway. Their places for old ones may all be taken.
	lost   bool
	spells int // Replays that stood in for a snapshot, and ran out of time.
	// lag adds up the time of replaying, less what the blocks have earned. idle is that time since the last block.
	lag, idle time.Duration
	// noneButGenesis is set while a node that has no accounts finds that the later snapshots on offer cannot be had.
	noneButGenesis bool
}

// A gap is what lies between the tip and a finalized block.
type gap struct {
	blocks uint64
	// far says that it is quicker to jump, and pruned that half of the witnesses say they lack it.
	far, pruned bool
	// precious says that a snapshot would delete a long history, and begun that part of one has been fetched.
	precious, begun bool
	// ordinary says that the history is no longer than other nodes hold.
	ordinary bool
}

func worthASnapshot(accounts uint64) (gapBlocks uint64) {
	return max(snapshotGapMin, accounts/accountsPerBlock)
}

// halfHavePruned counts only witnesses that are past the handoff, and have pruned the height or are beyond the tip.
// The rest could not help anyway. Half of them are enough, since four subnets can be the other half, and it matters
// only once replaying has failed.
func halfHavePruned(all []peers.Peer, height, tip uint64) bool {
	past := witnesses(slices.DeleteFunc(slices.Clone(all), func(p peers.Peer) bool {
		return p.Head == p.LastWork || p.Head.Height <= tip && p.HistoryFrom <= height
	}))
	pruned := count(past, func(p *peers.Peer) bool { return p.HistoryFrom > height })
	return pruned > 0 && 2*pruned >= len(past)
}

// firstNeeded guesses the height at which a replay must begin. The tip may be on a fork, of fillers or of shadow
// blocks, and only peers that hold the fork's first height could show that. So once replays have long failed,
// it is the lowest at which a fork can begin.
func (r *syncMode) firstNeeded(tip, floor uint64) uint64 {
	if r.fruitless >= fruitlessOnAForkMax {
		return floor + 1
	}
	return tip + 1
}

func (r *syncMode) wantsSnapshot(g gap) bool {
	switch lags := r.lagLeft(g.blocks) <= 0; {
	case g.pruned && lags: // Whoever holds the gap could drip it, and never fail often enough.
		return true
	case g.precious:
		patience := sparingPatience
		if g.ordinary {
			patience = ordinaryPatience
		}
		// One that is begun was waited for before a restart, and its servers might not keep it through another wait.
		return g.far && lags || g.pruned && (r.fruitlessFor >= patience || g.begun && r.fruitless >= fruitlessReplaysMax)
	case r.jumps > 0:
		return (g.far || g.pruned) && r.fruitless >= fruitlessAfterJumpMax
	}
	return g.far || g.pruned && r.fruitless >= fruitlessReplaysMax
}

func (r *syncMode) replayed(took time.Duration, gained bool) {
	r.fruitlessFor += min(took, sparingPatience/10)
	if r.fruitless++; gained {
		r.fruitless, r.fruitlessFor = 0, 0
	}
}

// lagLeft is how much longer a replay may bring no block before it lags. The node itself may be what is slow,
// so each snapshot doubles the allowance, and one of the replays ends.
func (r *syncMode) lagLeft(gapBlocks uint64) time.Duration {
	return lagGrace + time.Duration(gapBlocks/headersPerSecondMin)*time.Second - max(r.lag, r.idle)>>r.jumps
}

// replayedFor records some time of replaying, and how much of the chain's time it gained.
func (r *syncMode) replayedFor(took, gained time.Duration) {
	r.lag += took - gained/4*3
	if r.idle += took; gained > 0 {
		r.idle = 0
	}
}

// snapshotFailed records an attempt, after which so many accounts are held.
func (r *syncMode) snapshotFailed(took time.Duration, held uint64, gained bool) (tryAgain bool) {
	if r.snapshotFailingFor += took; gained {
		r.snapshotFailingFor = 0
	}
	if r.snapshotTook += took; held == 0 {
		r.snapshotTook = 0
	}
	return r.snapshotFailingFor < min(snapshotPatience+time.Duration(held/accountsPerPatience)*time.Second, snapshotPatienceMax)
}

// keepsTrusted reports whether a snapshot of the trusted block, of which so many accounts are held, is still waited for.
func (r *syncMode) keepsTrusted(held uint64) bool {
	return held > 0 && r.snapshotFailingFor < trustedPatience
}

// isDripped judges an attempt that has run for a while, after which so many accounts are held. The node's own line
// may be what is slow, so each snapshot is allowed twice as long as the last that was left, and one of them ends.
func (r *syncMode) isDripped(running time.Duration, held uint64) bool {
	allowed := dripGrace + time.Duration(held/accountsPerSecondMin)*time.Second
	return (r.snapshotTook+running)>>r.dripped > allowed
}

// isSlow is isDripped for a higher bar, which a node on a narrow line would always miss. So it only calls for a probe.
func (r *syncMode) isSlow(running time.Duration, held uint64) bool {
	return (r.snapshotTook+running)>>r.dripped > probeEvery+time.Duration(held/accountsPerSecondFair)*time.Second
}

// isOutrun reports whether a probe has brought accounts twice as fast as the snapshot has so far.
func (r *syncMode) isOutrun(running time.Duration, held uint64, probedPerSecond float64) bool {
	return probedPerSecond > max(2*float64(held)/(r.snapshotTook+running).Seconds(), accountsPerSecondMin)
}

// replaySpell is how long to replay before looking for a snapshot again. It doubles, since each
// spell must walk the headers anew, and that alone can outlast a short one.
func (r *syncMode) replaySpell() time.Duration { return firstReplaySpell << min(r.spells, spellsMax) }
