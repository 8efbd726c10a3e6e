package query

import (
	"cmp"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// LeaseLeadMs is how long before the threshold head starts to need the lease. From then on, a
	// node that is cut off cannot tell that the handoff has not happened elsewhere.
	LeaseLeadMs = 60 * 60 * 1000
	// emptySlotsMax is how long after a terminal block the beacon chain may go on without a payload
	// before the node stops serving. Any honest proposer who has the node's settings would have added one.
	emptySlotsMax = 8
	// genesisAheadMaxMs lets a network's first nodes serve a day before it begins, but not one that has booted in 1970.
	genesisAheadMaxMs = 24 * 60 * 60 * 1000
)

// Signals is what the rest of the node has said that bears on readiness.
type Signals struct {
	// From catch-up: whether the node is close enough to its peers to take transfers, and what it is fetching or why
	// else they leave the head in doubt.
	InTouch bool
	Doubt   readiness.Reason
	// SaidHandedOff is whether most of the peers that the node chose say that their heads are payloads, or a signed file
	// that it has not installed says that mining is over.
	SaidHandedOff bool
	// RivalRule is where over a third of the stake ends mining under other files than this node's, if it does.
	RivalRule handoff.Rule

	// From the consensus layer, which can take back each of them. The engine API's ForkChoice describes them.
	Lease, ClockBehind clock.Lease
	IntoStall          clock.Lease // It runs until InTouchUntilMs.
	EmptySlot          uint64
	Stalled, Returning bool
	Restarted          bool
	Halt               string

	// Heard runs from the last fork choice for as long as a lease could. It is zero before the first.
	Heard clock.Lease
	// MiningSlot is the EmptySlot at which a terminal block came to a node that was serving a mined head, or zero.
	MiningSlot uint64
	// Fault is the engine's own reason to halt, which only new settings or a restart clear.
	Fault string
	// HaltedUnder is the digest of the last settings under which the node halted, or nil.
	HaltedUnder *wire.Hash
	// Eras is the lowest era whose closing proof is not held.
	Eras uint64
}

// Status is where the chain stands, all read at one moment. Nobody may change its headers.
type Status struct {
	// Head is the best block here, whether or not it may be served as the head.
	Head ledger.Header
	// Tip is the last block on disk, which a range of blocks should extend. It differs from Head
	// only in a long reorg, or while payloads run ahead of fork choice.
	Tip ledger.Header
	// Finalized is nil until the handoff is settled.
	Finalized *ledger.Header
	// Target, if set, is final and still to be fetched.
	Target *ledger.Header
	// Terminal is that of the head's chain, or nil.
	Terminal *ledger.Header
	Phase    handoff.Phase

	// Syncing says why head may not be served, and is zero if it may. It goes by the lease alone; see [Recency].
	Syncing readiness.Reason
	// ServesFinal says whether what is final may be served, and NamesFinal whether Finalized may be called the newest of that.
	ServesFinal, NamesFinal bool
	// Halted says why the node has stopped serving altogether, if it has.
	Halted string
	// ClockJumps counts the jumps of the clock since the start.
	ClockJumps uint64

	// HistoryFrom is the lowest height held, and Floor the height up to which no fork is accepted.
	HistoryFrom, Floor uint64
	// Eras is the lowest era whose closing proof is not held.
	Eras uint64
}

// Status never fails, and reads only memory.
func (r *Reader) Status() Status {
	m := r.peek()
	state, reason := m.readiness()
	status := Status{
		Head: m.Head.Header, Tip: m.Tip.Header, Terminal: m.terminal, Phase: m.Phase(),
		Syncing: reason, ServesFinal: state >= readiness.HistoryOnly, NamesFinal: m.allows(state, readiness.FinalOnly),
		Halted: m.halted(), ClockJumps: m.jumps, HistoryFrom: m.Meta.From, Floor: m.floor, Eras: m.signals.Eras,
	}
	if m.Final != nil {
		status.Finalized = &m.Final.Header
	}
	if m.Target != nil {
		status.Target = &m.Target.Header
	}
	return status
}

// Head is [Status].Head, for callers that need nothing else.
func (r *Reader) Head() ledger.Header { return r.now.Load().Head.Header }

// Settled reports whether the node has ever seen the handoff settle, even if it has lost its chain data since.
func (r *Reader) Settled() bool { return r.config.Watermark.floor > 0 || r.now.Load().Final != nil }

// DueMs is the latest time that a work block may bear now. One that is dated later counts for nothing yet.
func (r *Reader) DueMs() uint64 { return r.config.Clock.NowMs() + r.now.Load().SlotMs }

// halted says why the node has stopped. Once the handoff has settled here, no network file changes which blocks are valid.
func (m *Moment) halted() string {
	switch why := cmp.Or(m.signals.Fault, m.signals.Halt); {
	case !strings.HasPrefix(why, readiness.RefusesFinal):
		return why
	case m.Final != nil:
		return why + "; " + rest.DisputeRemedy
	default:
		return why + "; if it has missed a plan, get the current network file and run `larchmont network install` with it, " +
			"and otherwise check the software's version"
	}
}

// readiness says what the node may serve, and why it may not serve more. It depends on the moment alone, and changes nothing.
func (m *Moment) readiness() (readiness.State, readiness.Reason) {
	state, reason := m.rejoining()
	if state == readiness.Unready && m.holdsExport() {
		state = readiness.HistoryOnly
	}
	return state, reason
}

// holdsExport reports whether the home has made an export, and still has all that it ever called final. The validators
// may then be gone for good, so it cannot wait for their word before it tells payers what was paid.
func (m *Moment) holdsExport() bool {
	exported := m.reader.config.Watermark.Exported
	return exported > 0 && m.finalHeight() >= max(exported, m.reader.config.Watermark.floor) && m.halted() == "" && !m.Backfilling()
}

// rejoining holds [Moment.standing] down until the node knows what became final while it was away.
func (m *Moment) rejoining() (readiness.State, readiness.Reason) {
	state, reason := m.standing()
	if m.knowsNewest() {
		return state, reason
	}
	most := readiness.Unready // While blocks come, it rejoins within seconds, and then serves everything at once.
	if m.progress.sawStall {
		most = readiness.InTouch // To call a transfer pending claims nothing about the chain.
	}
	return min(state, most), cmp.Or(reason, readiness.Starting.Because(
		"it has seen no new block become final since it started, so it cannot tell what is final now"))
}

// knowsNewest reports whether the node has all that was final anywhere when it started.
func (m *Moment) knowsNewest() bool {
	return m.progress.confirmed || m.Section == nil || m.workCounts()
}

// allows has the one exception to the order of states: a node that starts in a stall takes transfers, but
// calls no finalized block the newest.
func (m *Moment) allows(state, least readiness.State) bool {
	return state >= least && (least != readiness.FinalOnly || m.knowsNewest())
}

// standing is the readiness that the node has once it has rejoined.
func (m *Moment) standing() (readiness.State, readiness.Reason) {
	reason := m.whyNotWhole()
	if reason.IsZero() {
		reason = m.whyCutOff()
	}
	if reason.IsZero() && !m.caughtUp() {
		reason = m.whyNotCaughtUp()
	}
	if !reason.IsZero() {
		if m.caughtUp() && m.halted() == "" && !m.Backfilling() {
			return readiness.FinalOnly, reason
		}
		return readiness.Unready, reason
	}
	if reason = m.whyUnvouched(); !reason.IsZero() {
		return readiness.InTouch, reason
	}
	return readiness.AtHead, reason
}

// require fails with [readiness.ErrSyncing] unless the node has reached that state.
func (m *Moment) require(least readiness.State) error {
	if state, reason := m.readiness(); !m.allows(state, least) {
		return reason.Err()
	}
	return nil
}

// progress is all that readiness remembers of earlier moments. Only the [Publisher] advances it.
type progress struct {
	// These say under which terms the node has caught up since it started. That takes less on the old rules, and while
	// work counts, so a node must do it again after each.
	legacy, mined, byQuorum bool
	// confirmed says that the node has been in touch under a lease that was marked neither as returning nor as restarted.
	confirmed bool
	// sawStall says that it has been in touch in a stall, so that rejoining may take any time.
	sawStall bool
	// vouched outlives a restart, in the [Watermark].
	vouched voucher
}

// advanced returns the progress once this moment is counted.
func (m *Moment) advanced() progress {
	p := m.progress
	if state, _ := m.standing(); state < readiness.InTouch {
		return p
	}
	if m.signals.Lease.Left(m.at) > 0 && !m.signals.Returning && !m.signals.Restarted {
		p.confirmed = true
	}
	p.sawStall = p.sawStall || m.signals.Stalled
	p.vouched = max(p.vouched, m.voucher())
	p.byQuorum = p.byQuorum || p.vouched == byQuorum
	*m.caughtUpIn(&p) = true
	return p
}

// voucher says what stands behind the head of a node that is in touch.
func (m *Moment) voucher() voucher {
	switch {
	case !m.whyUnvouched().IsZero():
		return byNothing
	case m.PastWork() || m.signals.Lease.Left(m.at) > 0 && !m.signals.Stalled:
		return byQuorum
	}
	return byWork
}

// workCounts reports whether having served a mined head shows that the node has called nothing final. From shortly before
// the handoff it does not: that head may have been a shadow chain's, and those that the node hears may have slept through finality.
func (m *Moment) workCounts() bool { return m.Final == nil && !m.PastWork() && !m.nearHandoff() }

// caughtUpIn picks the terms that apply now. A node that has had a quorum's word is spared those of mined heads.
func (m *Moment) caughtUpIn(p *progress) *bool {
	switch {
	case m.Section == nil:
		return &p.legacy
	case m.workCounts() && !p.byQuorum:
		return &p.mined
	}
	return &p.byQuorum
}

func (m *Moment) caughtUp() bool { return *m.caughtUpIn(&m.progress) }

// whyNotCaughtUp keeps a node that has just started from taking back its earlier answers. Being in touch is enough only
// for one that knows how far those went, by its [Watermark], or that is on the old rules and has called nothing final.
func (m *Moment) whyNotCaughtUp() readiness.Reason {
	floor, had, unvouched := m.reader.config.Watermark.floor, m.progress.vouched, m.whyUnvouched()
	knows := m.Section == nil || had == byQuorum || had == byWork && m.workCounts()
	switch {
	case m.finalHeight() < floor:
		return readiness.Behind.Becausef("before it started it had finalized block %d, and it has yet to get that back", floor)
	case unvouched.Cause == readiness.Behind || !knows:
		return unvouched
	}
	return readiness.Reason{}
}

// whyUnvouched returns why a node that is in touch names no head. Only fresh work or a fresh quorum vouches for one.
//
// From shortly before the handoff it takes a quorum. A node cannot tell a stall from a cut behind which the others
// are finalizing, nor know which of a stall's forks the returning quorum will keep.
func (m *Moment) whyUnvouched() readiness.Reason {
	switch {
	case m.Section == nil && m.signals.SaidHandedOff:
		return readiness.Plan.Because("it is on the old rules, and a signed file or most of its chosen peers say that the network has switched to " +
			"stake, or may have by now: get the current network file, and run `larchmont network install` with it")
	case !m.PastWork() && m.signals.RivalRule.Shadow(&m.Head.Header):
		return readiness.Plan.Because("over a third of the stake has a network file that ends mining below this head, and could " +
			"still hand off there: see `larchmont handoff roll-call`; if the day was called off and that stake has gone, " +
			"run `larchmont network install` with the file that calls it off")
	case !m.PastWork() && !m.signals.Doubt.IsZero():
		return m.signals.Doubt
	case m.stalled() && (m.PastWork() || m.nearHandoff()):
		return readiness.Peers.Because("this node hears of no new block that two thirds of the stake have voted for, so no " +
			"block is known to be the head")
	}
	return readiness.Reason{}
}

// entersStall reports whether the lease has run out only because a stall has begun, of which word is yet to come.
func (m *Moment) entersStall() bool {
	return m.signals.Lease.Left(m.at) == 0 && m.signals.IntoStall.Left(m.at) > 0
}

func (m *Moment) stalled() bool { return m.signals.Stalled || m.entersStall() }

// whyNotWhole returns what the node can tell is wrong from its own chain, its plan and its faults.
func (m *Moment) whyNotWhole() readiness.Reason {
	doubt, tip := m.signals.Doubt, m.Tip.Header.Height
	switch {
	case m.halted() != "":
		return readiness.Halted.Because("stopped serving: " + m.halted())
	case m.signals.ClockBehind.Left(m.at) > 0:
		return readiness.ClockBehind()
	case !m.HeadAllowed:
		return readiness.Starting.Because("checking its chain against the handoff settings")
	case m.LacksAccounts:
		return readiness.Behind.Becausef("it lacks the opening balances, which come from network.state in its home or from peers: %s",
			cmp.Or(doubt.Text, "starting"))
	case m.Backfilling():
		return cmp.Or(doubt, readiness.Behind.Becausef("fetching the %d blocks before its snapshot",
			m.Meta.From-m.Meta.BackfillTo))
	case m.Target != nil:
		return cmp.Or(doubt, readiness.Behind.Becausef("catching up from height %d to the finalized block at %d",
			tip, m.Target.Header.Height))
	case m.Tip.Hash != m.Head.Hash:
		return readiness.Behind.Becausef("moving between blocks, now at height %d", tip)
	case m.Final != nil:
	case m.LacksDepositBlock():
		return readiness.Behind.Becausef("%s; it has not reached the deposit block, %s, and if it never does, compare "+
			"the network file with the publisher's", cmp.Or(doubt.Text, "catching up"), m.Deposit)
	case m.Overruling.RulesOut(&m.Head.Header):
		return readiness.Behind.Because("fetching the chain on which the validators have handed off")
	case m.validatorsPassedTerminal():
		return readiness.Plan.Becausef("this node's network file ends mining at block %d, but the validators "+
			"have gone on without a handoff; unless they are still installing that file, they have another plan: "+
			"get the current file, and run `larchmont network install` with it", m.terminal.Height)
	}
	return readiness.Reason{}
}

// whyCutOff returns what leaves it in doubt that the node hears the network. While blocks are mined its peers
// must show that. From the beacon genesis on the consensus layer must too, by a lease, unless the validators have left.
func (m *Moment) whyCutOff() readiness.Reason {
	jumped, leased := m.jumped, m.signals.Lease.Left(m.at) > 0 || m.entersStall()
	switch {
	case m.headIsEarly():
		return cmp.Or(jumped, readiness.Clock.Because("the head is dated ahead of this machine's clock, which is slow "+
			"or was fast; check it (NTP), and the node will recover by itself"))
	case m.PastWork(): // Only the lease counts.
	case !jumped.IsZero():
		return jumped
	case m.paused:
		return readiness.Peers.Because("the process was paused, and is finding out what its peers have mined since")
	case (!leased || m.stalled()) && m.mayHaveMissedHandoff():
		return readiness.Plan.Because("the network may have switched to stake, and the consensus layer does not " +
			"vouch for this mined head: check that it runs and finalizes, and if this node has missed a plan, get the " +
			"current network file and run `larchmont network install` with it")
	case !m.signals.InTouch:
		return cmp.Or(m.signals.Doubt, readiness.Peers.Because("no peers"))
	case !m.nearHandoff() && (!m.beaconBegan() || m.deserted()):
		return readiness.Reason{}
	}
	if leased {
		return readiness.Reason{}
	}
	return cmp.Or(jumped, readiness.OtherLayer.Because(
		"the consensus layer does not vouch for the head: it is down, catching up or cut off"))
}

// validatorsPassedTerminal shows a plan that ends mining later than this node's, or never. Validators then go
// on finalizing empty blocks and renewing the lease, while miners build on a block that is terminal only here.
//
// A miner can backdate its block, so a node that saw mining end counts the empty slots from then.
func (m *Moment) validatorsPassedTerminal() bool {
	empty, mining := m.signals.EmptySlot, m.signals.MiningSlot
	if m.terminal == nil || m.Genesis.IsZero() || empty == 0 || mining != 0 && empty <= mining+emptySlotsMax {
		return false
	}
	return m.Section.Beacon.TimeMs+empty*m.SlotMs > m.terminal.TimeMs+emptySlotsMax*m.SlotMs
}

// mayHaveMissedHandoff reports whether a mined head needs the lease, however far it is from the threshold
// in this node's file. What peers say is not proved, and a beacon chain that notarizes empty blocks overrules them.
// One that has stalled can prove them neither right nor wrong, and nor can a file with no beacon genesis. Stopping is
// then the smaller harm: most of a node's chosen peers could starve it of blocks in any case.
func (m *Moment) mayHaveMissedHandoff() bool {
	if halted := m.signals.HaltedUnder; halted != nil && *halted == m.Digest {
		return true
	}
	if !m.signals.SaidHandedOff || m.Section == nil { // On the old rules only the head is kept back.
		return false
	}
	return m.Genesis.IsZero() || m.Section.Beacon.TimeMs <= m.at.WallMs()
}

// beaconBegan reports whether validators could have handed off under a file that this node has missed. They are
// given as long for their first votes as any silence may last, unless the process that listens for those has stopped.
func (m *Moment) beaconBegan() bool {
	stopped := m.signals.Heard != clock.Lease{} && m.signals.Heard.Left(m.at) == 0
	return m.pastGenesisBy(emptySlotsMax) || m.pastGenesisBy(0) && stopped
}

// pastGenesisBy reports whether the beacon genesis was at least so many slots ago.
func (m *Moment) pastGenesisBy(slots uint64) bool {
	return m.Section != nil && !m.Genesis.IsZero() && m.Section.Beacon.TimeMs+slots*m.SlotMs <= m.at.WallMs()
}

// deserted reports whether the signers' word stands in for the lease. It takes fresh work too, since nodes that have
// slept through a later file and its handoff can wake together.
func (m *Moment) deserted() bool {
	return m.Section.Deserted && m.signals.Doubt.Cause != readiness.Mining
}

// headIsEarly reports whether the clock has gone back since a mined head was taken.
func (m *Moment) headIsEarly() bool {
	head := &m.Head.Header
	latestMs := m.at.WallMs() + m.SlotMs + uint64(clock.Tolerance.Milliseconds())
	if head.Height == 0 {
		latestMs += genesisAheadMaxMs
	}
	return head.Kind == ledger.KindWork && head.TimeMs > latestMs
}

func (m *Moment) nearHandoff() bool {
	rule := m.Rule
	return !rule.Pinned.IsZero() ||
		rule.Armed() && work.Within(&m.Head.Header, rule.Threshold, LeaseLeadMs, m.reader.config.Genesis.BlockTimeMs)
}

// checkFinalAt is [Moment.checkFinal] for a question about one height, whose answer cannot change once that is final.
func (m *Moment) checkFinalAt(height uint64) error {
	if m.Final != nil && height <= m.Final.Header.Height {
		return m.require(readiness.HistoryOnly)
	}
	return m.checkFinal()
}

// checkFinal fails unless there is a finalized block, and it may be called the newest.
func (m *Moment) checkFinal() error {
	if err := m.require(readiness.FinalOnly); err != nil {
		return err
	}
	if m.Final == nil {
		return blocktree.ErrNoFinality
	}
	return nil
}
