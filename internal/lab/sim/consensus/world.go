package consensus

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	genesisMs  = 1_000_000
	slotMs     = 2000
	epochSlots = 16
	epochMs    = epochSlots * slotMs
)

// OldestVersion is the first version of the rules that nodes still vote under. A run plays the newest unless it names another.
const OldestVersion = ledger.Version3

// weather is the state of every link.
type weather struct {
	delayMinMs, delayMaxMs uint64
	// Each is the chance that this befalls a message. A stray arrives up to an epoch late.
	loss, duplication, stray float64
}

// calm is the network that the design promises to be live on.
func calm() weather { return weather{delayMinMs: 300, delayMaxMs: 800} }

// quicken gives a world links and engines that are quick enough for a block in every turn.
func (w *world) quicken() {
	const linkMaxMs = 160
	fastestMs := w.between(1, linkMaxMs/2)
	w.fair = weather{delayMinMs: fastestMs, delayMaxMs: w.between(fastestMs, linkMaxMs)}
	w.weather, w.quick, w.ledger.loaded = w.fair, true, true
}

// workMs draws the time for some of an engine's work.
func (w *world) workMs(low, high uint64) uint64 {
	const quickDivisor = 5
	if w.quick {
		return w.between(low, high) / quickDivisor
	}
	return w.between(low, high)
}

type world struct {
	sealsLate bool // Engines call some payloads valid before they have sealed them.

	rand  *rand.Rand
	nowMs uint64
	tasks kernel.Schedule[uint64, func()]

	cast    cast
	checker beacon.Checker
	rules   registry.Rules
	genesis core.Checkpoint
	nodes   []*node
	ledger  ledgerModel

	weather  weather
	fair     weather  // What the weather returns to.
	quick    bool     // Engines have time to spare.
	voteHops int      // The links between a voter and whoever counts its vote.
	timings  *timings // Nil but in a steady run.
	// blockHops and fillMs are those of a [Steady] run.
	blockHops int
	fillMs    uint64
	// oneWay lets side 0 hear the others, though they do not hear it.
	oneWay    bool
	attacking bool
	timeIsBad bool
	// noTimeServers leaves nodes none that answers. With serversAreMisled, those of a node with a fast clock agree with it.
	noTimeServers, serversAreMisled bool
	// ambushes wait for an honest vote at a position after sprung. plotted is the turns that their makers have used.
	ambushes   []ambush
	sprung     beacon.Position
	plotted    map[proposalKey]bool
	run        *stolenRun  // Nil unless the attackers linger.
	usurpation *usurpation // Nil unless the attackers usurp.
	whisperMs  uint64      // See [Steady.WhisperMs].
	// barred holds the blocks that attackers have signed with slashed keys, which every node must refuse.
	barred map[*beacon.Block]bool
	// fewAreMisled says that the wrong time is shared by a third of the stake at most, attackers included.
	fewAreMisled bool
	// manyAreMisled says that more have started with it.
	manyAreMisled bool
	// speakers, from the healing on, holds each era's validators that have not been silenced.
	speakers map[beacon.Era]beacon.Bitmap

	// vanished validators sign nothing, though their hosts go on.
	vanished map[bls.PublicKey]bool
	// censors, if set, reports whether a node drops the signs of life of an author.
	censors   func(n, author *node) bool
	stormOver bool

	audit  audit
	counts Counts
	digest hash.Hash
	trace  io.Writer
}

func newWorld(r *rand.Rand, c cast) (*world, error) {
	rules := network.Rules{SlotMs: slotMs, EpochSlots: epochSlots, MinStake: 1, WithdrawalDelaySlots: cmp.Or(c.withdrawalDelaySlots, 3*epochSlots)}
	rules.FirstVersion, rules.NoticeSlots, rules.EraSlots = cmp.Or(c.version, ledger.NewestVersion).Number(), c.noticeSlots, c.eraSlots
	depositBlock := ledger.Ref{Height: r.Uint64()} // Gives each run its own schedule.
	state, err := genesisState(network.Beacon{TimeMs: genesisMs, Rules: rules, DepositBlock: depositBlock, Validators: c.founders()})
	if err != nil {
		return nil, err
	}
	chainID := wire.Sum("simulation")
	w := &world{
		rand:     r,
		nowMs:    genesisMs - 4*slotMs,
		cast:     c,
		checker:  beacon.Checker{BeaconID: beacon.ID(chainID), Scheme: kernel.Scheme{}},
		rules:    registry.Rules{Rules: rules, ChainID: chainID, DaySlots: cmp.Or(c.daySlots, daySlots), ParseDeposit: parseDepositMemo},
		genesis:  core.Genesis(state),
		ledger:   newLedgerModel(c.requests()),
		weather:  calm(),
		fair:     calm(),
		voteHops: 2,
		vanished: make(map[bls.PublicKey]bool),
		plotted:  make(map[proposalKey]bool),
		barred:   make(map[*beacon.Block]bool),
		counts:   make(Counts),
		digest:   sha256.New(),
	}
	if c.quick {
		w.quicken()
	}
	w.audit = newAudit(w)
	for host, conduct := range c.hosts {
		w.nodes = append(w.nodes, newNode(w, host, conduct))
	}
	for host, conduct := range c.hosts {
		if conduct == twin {
			w.nodes = append(w.nodes, newNode(w, host, conduct))
		}
	}
	return w, nil
}

// genesisState draws the same proposers under every version, so that a story whose seed was found for its
// schedule keeps that when a version is added.
func genesisState(genesis network.Beacon) (*registry.State, error) {
	set, drawn := beacon.GenesisSet(&genesis), genesis
	drawn.FirstVersion = ledger.Version3.Number()
	set.Seed = drawn.Hash()
	return registry.GenesisWithSet(&genesis, set)
}

func (w *world) clock() beacon.Clock { return beacon.Clock{GenesisMs: genesisMs, SlotMs: slotMs} }

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(low, high uint64) uint64 { return kernel.Between(w.rand, low, high) }

func (w *world) anyNode() *node { return w.nodes[w.rand.IntN(len(w.nodes))] }

// note adds a line to the trace, if one is kept.
func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f %s\n", (float64(w.nowMs)-genesisMs)/slotMs, fmt.Sprintf(format, args...))
	}
}

func (w *world) after(delayMs uint64, do func()) { w.tasks.Add(w.nowMs+delayMs, do) }

// runUntil lets time pass until a moment, or until done says so, or a promise is broken.
func (w *world) runUntil(endMs uint64, done func() bool) (early bool) {
	for do := range w.tasks.Through(endMs, &w.nowMs) {
		if w.audit.broken != nil {
			break
		}
		do()
		if done != nil && done() {
			return true
		}
	}
	w.nowMs = endMs
	return false
}

func (w *world) connected(from, to *node) bool {
	return from != to && (from.side == to.side || w.oneWay && to.side == 0)
}

// send carries one message over some hops. What is sent to a node that is down is lost, as is what
// was on its way when it went down.
func (w *world) send(from, to *node, hops int, deliver func()) {
	if !to.up() || !w.connected(from, to) || w.chance(w.weather.loss) {
		return
	}
	heldMs, shown := from.withhold()
	for copies := 0; shown && (copies == 0 || copies == 1 && w.chance(w.weather.duplication)); copies++ {
		delayMs := heldMs + from.queuedMs() + to.queuedMs()
		for range hops {
			delayMs += w.between(w.weather.delayMinMs, w.weather.delayMaxMs)
		}
		if w.chance(w.weather.stray) {
			delayMs += w.between(0, epochMs)
		}
		to.after(delayMs, func() {
			to.heardMs = w.nowMs
			deliver()
		})
	}
}

func (w *world) broadcast(from *node, hops int, deliver func(to *node)) {
	for _, to := range w.nodes {
		w.send(from, to, hops, func() { deliver(to) })
	}
}
