package consensus

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Steady describes a run in which the conditions never change, for measuring how long transfers wait.
type Steady struct {
	Seed  uint64
	Slots uint64
	// Version is that of the rules, which is the newest unless it is set.
	Version ledger.Version
	// Hosts have equal stakes. Of them Down never start, and Attackers behave as Attack names.
	Hosts, Down, Attackers int
	Attack                 string
	// A vote crosses VoteHops links, and a block BlockHops, or else one.
	LinkMinMs, LinkMaxMs uint64
	VoteHops, BlockHops  int
	// FillMs, unless zero, has blocks travel compact. A node then has a header this long before the block, give or take half.
	FillMs uint64
	// Starved hosts wait StarvedMs on average for the processor before they build, half as long before they execute,
	// and a quarter as long while they do, and to send or take a message.
	Starved   int
	StarvedMs uint64
	// Quick has the engines take a fifth of the time, so that the links alone set the pace.
	Quick bool
	// Rate, unless zero, is how many transfers come in a second. Payloads then hold only those that they have room for, and
	// each takes TransferUs to execute. Attackers leave theirs empty.
	Rate, TransferUs uint64
	// JitterMs is how long an engine waits for the processor before it builds, on average.
	JitterMs uint64
	// ClocksApartMs is the width of the span in which the clocks lie.
	ClocksApartMs uint64
	// WhisperMs is how long whisperers keep a block from the rest, if not for [whisperUsualMs].
	WhisperMs uint64
	Trace     io.Writer
}

// Waits are what a [Steady] run showed.
type Waits struct {
	// P50Ms, P99Ms and MaxMs run from a transfer's arrival at a node until that node calls it final. It
	// takes one link to reach the proposers, and only honest ones include it.
	P50Ms, P99Ms, MaxMs uint64
	// BlocksPerSecond counts all that were made, and FinalPerSecond those that became final.
	BlocksPerSecond, FinalPerSecond float64
}

// attacks returns the conducts that [Steady.Attack] can name.
func attacks() map[string]conduct {
	return map[string]conduct{
		"withhold": withholder, "spoil": spoiler, "equivocate": equivocator, "forge": forger,
		"ambush": ambusher, "crowd": crowder, "scatter": scatterer, "linger": lingerer, "whisper": whisperer,
		"outlast": lingerer, "usurp": usurper, "silence": usurper, "drop": dropper,
	}
}

// timings is what a steady run records.
type timings struct {
	honestMs map[wire.Hash]uint64 // When each honest block's transfers were chosen.
	finalMs  map[*node][]uint64   // By height.
}

const (
	warmUpSlots = 2 * epochSlots
	// drainSlots lets the last transfers become final. One that still is not counts as waiting until the end.
	drainSlots = 4 * epochSlots
)

// MeasureWaits plays a steady run, audited like any other.
func MeasureWaits(s Steady) (Waits, error) {
	c, attack := equalCast(s.Hosts), attacks()[s.Attack]
	if s.Attackers > 0 && attack == honest {
		return Waits{}, fmt.Errorf("no attack is called %q", s.Attack)
	}
	for host := range s.Attackers {
		c.hosts[host] = attack
	}
	c.version = s.Version
	w, err := newWorld(rand.New(rand.NewPCG(s.Seed, 0)), c)
	if err != nil {
		return Waits{}, err
	}
	w.weather, w.voteHops, w.trace = weather{delayMinMs: s.LinkMinMs, delayMaxMs: s.LinkMaxMs}, s.VoteHops, s.Trace
	w.quick, w.ledger.loaded = s.Quick, s.Quick
	w.blockHops, w.fillMs = s.BlockHops, s.FillMs
	w.timings = &timings{honestMs: map[wire.Hash]uint64{}, finalMs: map[*node][]uint64{}}
	terminal := w.ledger.mine(w.ledger.lastBelow(), w.nowMs)
	for i, n := range w.nodes[:s.Hosts-s.Down] {
		n.skewMs = int64(w.between(0, s.ClocksApartMs)) - int64(s.ClocksApartMs/2)
		n.engine.transferUs, n.engine.jitterMs = s.TransferUs, s.JitterMs
		if i >= s.Hosts-s.Down-s.Starved {
			n.engine.jitterMs, n.starvedMs = s.StarvedMs, s.StarvedMs
		}
		n.engine.learn(terminal)
		n.start()
	}
	fromMs := uint64(genesisMs + warmUpSlots*slotMs)
	untilMs := fromMs + s.Slots*slotMs
	if w.runUntil(genesisMs, nil); s.Rate > 0 {
		w.startTraffic(s.Rate)
	}
	w.runUntil(fromMs, nil)
	w.attacking = true
	if s.Attackers > 0 && attack == lingerer {
		w.run = newStolenRun(w, s.Attack == "outlast")
	}
	if s.Attackers > 0 && attack == usurper {
		w.usurpation = &usurpation{
			w: w, attackers: w.nodes[:s.Attackers], honest: w.nodes[s.Attackers : s.Hosts-s.Down], votes: map[wire.Hash]beacon.Bitmap{},
			silences: s.Attack == "silence",
		}
		w.usurpation.watch()
	}
	if attack == whisperer {
		w.whisperMs = cmp.Or(s.WhisperMs, whisperUsualMs)
		for _, n := range w.nodes[:s.Attackers] {
			n.lookOnline()
		}
	}
	if w.runUntil(untilMs+drainSlots*slotMs, nil); w.audit.broken != nil {
		return Waits{}, w.audit.broken
	}

	waits := w.waits(w.nodes[s.Attackers:s.Hosts-s.Down], fromMs, untilMs)
	seconds := float64(w.nowMs-genesisMs) / 1000
	return Waits{
		P50Ms: waits[len(waits)/2], P99Ms: waits[len(waits)*99/100], MaxMs: waits[len(waits)-1],
		BlocksPerSecond: float64(len(w.audit.blocks)) / seconds, FinalPerSecond: float64(len(w.audit.chain)) / seconds,
	}, nil
}

// waits returns, sorted, those of transfers that arrive every 50 ms at nodes drawn evenly.
func (w *world) waits(nodes []*node, fromMs, untilMs uint64) (waits []uint64) {
	for arrivalMs := fromMs; arrivalMs < untilMs; arrivalMs += 50 {
		reachedMs := arrivalMs + w.between(w.weather.delayMinMs, w.weather.delayMaxMs)
		height := slices.IndexFunc(w.audit.chain, func(block wire.Hash) bool { return w.timings.honestMs[block] >= reachedMs })
		finalMs, doneMs := w.timings.finalMs[nodes[w.rand.IntN(len(nodes))]], w.nowMs
		if height >= 0 && height < len(finalMs) {
			doneMs = finalMs[height]
		}
		waits = append(waits, doneMs-arrivalMs)
	}
	slices.Sort(waits)
	return waits
}

func (t *timings) noteHonest(block wire.Hash, nowMs uint64) {
	if t != nil {
		t.honestMs[block] = nowMs
	}
}

func (t *timings) noteFinal(n *node, height, nowMs uint64) {
	for t != nil && uint64(len(t.finalMs[n])) <= height {
		t.finalMs[n] = append(t.finalMs[n], nowMs)
	}
}
