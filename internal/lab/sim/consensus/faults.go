package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func (w *world) healed() bool { return w.speakers != nil }

// storm draws one fault after another until the healing. Runs differ in which kinds they draw and
// how fast, since a world where everything is always broken never gets far enough to be wrong.
func (w *world) storm() {
	kinds := []func(){w.partition, w.changeWeather, w.crashOne, w.crashAll, w.loseDisk, w.slowEngine}
	kinds = append(kinds, w.skewClock, w.stepClocks, w.bootWithWrongClocks, w.putBack)
	faults := []func(){w.relent}
	for _, kind := range kinds {
		for range w.rand.IntN(4) {
			faults = append(faults, kind)
		}
	}
	gapMaxMs := w.between(2, 24) * slotMs
	var next func()
	next = func() {
		if !w.stormOver {
			faults[w.rand.IntN(len(faults))]()
			w.after(w.between(0, gapMaxMs), next)
		}
	}
	w.after(w.between(0, gapMaxMs), next)
}

// briefly does something after a pause that is as likely to be under a slot as over an epoch.
func (w *world) briefly(do func()) {
	w.after(w.between(1, []uint64{slotMs / 2, 4 * slotMs, epochMs, 3 * epochMs}[w.rand.IntN(4)]), do)
}

func (w *world) partition() {
	w.counts["partitions"]++
	sides := 2 + w.rand.IntN(2)*w.rand.IntN(2)
	w.oneWay = w.chance(0.25)
	for _, n := range w.nodes {
		n.side = w.rand.IntN(sides)
		w.note("%s is on side %d", n.name, n.side)
	}
	w.briefly(w.reconnect)
}

func (w *world) reconnect() {
	w.note("all are connected")
	for _, n := range w.nodes {
		n.side = 0
	}
}

func (w *world) changeWeather() {
	w.weather = weather{
		delayMinMs:  w.between(0, 300),
		delayMaxMs:  w.between(300, 3*slotMs),
		loss:        w.rand.Float64() * w.rand.Float64() * 0.6,
		duplication: w.rand.Float64() * 0.2,
		stray:       w.rand.Float64() * 0.1,
	}
	w.note("weather %+v", w.weather)
	w.briefly(func() { w.weather = w.fair })
}

func (w *world) relent() {
	w.weather = w.fair
	w.reconnect()
}

// strike does harm to a node, now or just as it signs, and starts it again later.
func (w *world) strike(n *node, harm func()) {
	if !n.up() {
		return
	}
	blow := func() {
		if !w.stormOver {
			n.crash()
			harm()
			w.briefly(n.start)
		}
	}
	if w.chance(0.5) {
		n.doomed = blow
	} else {
		blow()
	}
}

func (w *world) crashOne() { w.strike(w.anyNode(), func() { w.counts["crashes"]++ }) }

func (w *world) crashAll() {
	if !w.chance(0.3) {
		return
	}
	w.counts["crashes of every node"]++
	for _, n := range w.nodes {
		if n.up() {
			n.crash()
			w.after(w.between(1, 4*slotMs), n.start)
		}
	}
}

func (w *world) loseDisk() {
	for _, n := range w.nodes {
		if n.conduct == forgetful && w.chance(0.7) {
			w.strike(n, func() { w.replaceDisk(n) })
		}
	}
}

// replaceDisk gives a node an old backup, or an empty disk on which it may start from a peer's checkpoint.
// Every second time the whole home goes, with the signing record, and the operator has the keys vote all the same.
// But not while over a third of the stake shares a wrong time, since no rule could then tell the present from the past.
func (w *world) replaceDisk(n *node) {
	if (w.counts["old disks"]+w.counts["empty disks"])%2 == 0 && !w.manyAreMisled {
		w.counts["records lost"]++
		n.disksLost, n.agreed = n.disksLost+1, startup.AgreedClock{}
		defer func() { n.record = n.disk.safety }()
	}
	if log := n.disk.log; w.chance(0.6) {
		w.counts["old disks"]++
		lost := w.rand.IntN(1 + min(len(log), []int{4, 40, len(log)}[w.rand.IntN(3)]))
		w.note("%s loses its last %d writes", n.name, lost)
		n.disk = replay(w.genesis, log[:len(log)-lost])
		return
	}
	w.counts["empty disks"]++
	w.note("%s loses its disk", n.name)
	n.disk, n.engine = replay(w.genesis, nil), newEngine(n)
	if checkpoint := w.anyNode().disk.checkpoint; checkpoint.Proof != nil && w.chance(0.5) {
		w.counts["starts from a checkpoint"]++
		var err error
		if checkpoint.State, err = registry.Decode(checkpoint.State.Summary(), checkpoint.State.Tables()); err != nil {
			w.audit.fail("durable", "a checkpoint does not decode: %v", err)
			return
		}
		block := w.audit.blocks[checkpoint.Header.Hash()]
		n.disk.write(core.Save{Blocks: []*beacon.Block{block}, Finality: &core.Finality{Checkpoint: checkpoint}, Sync: true})
	}
}

func (w *world) slowEngine() {
	w.counts["slow or failing engines"]++
	e := &w.anyNode().engine
	e.lagMs, e.failing = w.between(0, 6*slotMs), w.chance(0.3)
	w.note("%s has an engine %d ms late, failing: %t", e.n.name, e.lagMs, e.failing)
	w.briefly(func() { e.lagMs, e.failing = 0, false })
}

// crossThreshold mines rival terminal blocks in different places, a shadow chain on the first, and
// one more terminal block that only the attackers have, and may release.
func (w *world) crossThreshold() {
	l := &w.ledger
	var first *ledger.Header
	for range 1 + w.rand.IntN(4) {
		w.counts["terminal blocks"]++
		terminal := l.mine(l.lastBelow(), w.nowMs+w.between(0, slotMs))
		if first == nil {
			first = terminal
		}
		w.release(terminal)
	}
	for shadow, more := first, w.rand.IntN(4); more > 0; more-- {
		w.counts["shadow blocks"]++
		shadow = l.mine(shadow, shadow.TimeMs+1)
		w.release(shadow)
	}
	withheld := l.mine(l.lastBelow(), w.nowMs)
	for _, n := range w.nodes {
		if n.conduct.attacks() {
			w.counts["withheld terminal blocks"]++
			n.engine.work = slices.Insert(n.engine.work, 0, withheld)
		}
	}
	if w.chance(0.5) {
		w.briefly(func() { w.release(withheld) })
	}
}

// release hands a work block to one honest engine that is not silenced.
func (w *world) release(header *ledger.Header) {
	w.ledger.published = append(w.ledger.published, header)
	for {
		if n := w.anyNode(); !n.conduct.attacks() && !n.silenced {
			w.note("%s gets work block %s", n.name, header.Ref())
			n.engine.learn(header)
			return
		}
	}
}

// heal ends every fault, and leaves exactly 2/3 of the stake speaking: first it silences as many
// hosts as any set can spare, and then single validators. Attackers stay only if asked.
func (w *world) heal(attackersStay bool) {
	w.note("healing")
	w.speakers, w.stormOver = make(map[beacon.Era]beacon.Bitmap), true
	w.relent()
	w.putClocksRight()
	quiet := make([]bool, len(w.cast.hosts))
	for host, conduct := range w.cast.hosts {
		quiet[host] = conduct.attacks()
	}
	for _, host := range w.rand.Perm(len(quiet)) {
		if !quiet[host] {
			quiet[host] = true
			in, out := w.cast.worstCase(func(h int) bool { return quiet[h] })
			quiet[host] = 2*in <= out
		}
	}
	for _, n := range w.nodes {
		n.doomed, n.engine.lagMs, n.engine.failing = nil, 0, false
		if n.silenced = quiet[n.host] && (!attackersStay || !n.conduct.attacks()); n.silenced {
			n.crash()
		}
	}
	for _, n := range w.nodes {
		n.start()
	}
	// Engines that were apart now exchange what has been published, which legacy nodes keep too.
	for _, header := range w.ledger.published {
		for _, n := range w.nodes {
			n.after(w.between(0, slotMs), func() { n.engine.learn(header) })
		}
	}
}

// audible returns those of a node's signers that have not been silenced.
func (w *world) audible(n *node, era beacon.Era, signers beacon.Bitmap) beacon.Bitmap {
	if !w.healed() || n.conduct.attacks() {
		return signers
	}
	committee := w.audit.sets[era]
	if w.speakers[era] == nil {
		var keys []bls.PublicKey
		for _, other := range w.nodes {
			if !other.silenced && !other.conduct.attacks() {
				keys = append(keys, other.keys...)
			}
		}
		w.speakers[era] = leastQuorum(committee, committee.Pick(keys))
		if 3*committee.Stake(w.speakers[era]) == 2*committee.Total() {
			w.counts["sets healed to exactly 2/3"]++
		}
	}
	audible := beacon.NewBitmap(committee.Size())
	for i := range signers.All() {
		if w.speakers[era].Has(i) {
			audible.Add(i)
		}
	}
	return audible
}

// mayPropose keeps a silenced validator from proposing too.
func (w *world) mayPropose(n *node, proposer bls.PublicKey) bool {
	committee := n.core.Verifier().Newest()
	own := committee.Pick([]bls.PublicKey{proposer})
	return !w.vanished[proposer] && (own.Count() == 0 || w.audible(n, committee.Era, own).Count() > 0)
}
