package rehearse

import (
	"context"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// slowSlice is how long a slowed engine runs between stalls.
	slowSlice = 5 * time.Millisecond
	// rivalMargin lets every maker of a rival get the parent and mine, beyond the gossip delay.
	rivalMargin  = 1500 * time.Millisecond
	rivalLateMax = 2 * time.Second
	rivalPoll    = 50 * time.Millisecond
	// overtimeSlotsMax leaves a fifteenth of the stake without a slot once in a billion runs.
	overtimeSlotsMax = 300
)

// orderedParts says which processes carry out an action on orders, and so must be faulty ones.
func orderedParts(f *scenario.Fault) (parts scenario.Part, ordered bool) {
	switch f.Action {
	case scenario.PowerLoss, scenario.ClockSkew, scenario.DiskFull, scenario.Flood:
		return f.Part, true
	case scenario.StopMining, scenario.RivalTerminals:
		return scenario.Engine, true
	case scenario.Equivocate:
		return scenario.Consensus, true
	case scenario.WithholdTerminal, scenario.InvalidPayload:
		return scenario.Both, true
	default:
		return f.Part, false
	}
}

func (n *node) processes(parts scenario.Part) (chosen []*process) {
	if parts.Includes(scenario.Engine) {
		chosen = append(chosen, n.engine)
	}
	if parts.Includes(scenario.Consensus) {
		chosen = append(chosen, n.consensus)
	}
	return chosen
}

func homeParts(parts scenario.Part) []home.Part {
	return slices.DeleteFunc([]home.Part{home.EnginePart, home.ConsensusPart}, func(part home.Part) bool {
		return !parts.Includes(scenario.Part(part))
	})
}

// fault is one [[fault]] block being played on this host.
type fault struct {
	*run
	*scenario.Fault
	index   int
	targets []int
	backups *backups
}

// playFault returns once the fault has been undone. That is at the latest when ctx ends, at run_until,
// but for [fault.awaitTurn], which only the end of overtime cuts short.
func (r *run) playFault(ctx, overtime context.Context, index int) {
	f := &fault{run: r, Fault: &r.plan.Faults[index], index: index, targets: r.plan.Targets[index]}
	if f.Action == scenario.Restore {
		f.backups = f.keepBackups(ctx)
	}
	began := f.awaitBeginning(ctx)
	f.backups.stop()
	defer f.backups.remove()
	if !began {
		return
	}
	if f.Action == scenario.Restart {
		r.restarting <- struct{}{}
		defer func() { <-r.restarting }()
		if ctx.Err() != nil {
			return
		}
	}
	if f.Target.Live() {
		f.targets = f.dutyTargets(ctx)
	}
	from := time.Now()
	r.say("%s strikes %d nodes", f.Action, len(f.targets))
	if !f.needsTurn() {
		overtime = ctx
	}
	lasting, undo := context.WithCancel(overtime)
	var strikes sync.WaitGroup
	if f.Action.HarmsLinks() {
		strikes.Go(func() { f.harmLinks(lasting) })
	}
	if f.Action == scenario.Strangers {
		strikes.Go(func() { f.unleashStrangers(lasting) })
	}
	if f.Action.Postpones() {
		strikes.Go(func() { f.postpone(lasting) })
	}
	if f.Action.Pays() && r.HostIndex == 0 {
		strikes.Go(func() { f.pay(lasting) })
	}
	for _, n := range r.nodes {
		if slices.Contains(f.targets, n.Index) {
			strikes.Go(func() { f.strike(lasting, n) })
		}
	}
	switch {
	case f.Timed():
		// Counted from the scheduled time, so that a host which comes late ends it with the rest.
		due, _ := r.timeline.resolve(f.At)
		await.Sleep(ctx, min(f.For.Duration, time.Until(due.Add(f.For.Duration))))
	case f.Until.Anchor != scenario.Unset:
		r.timeline.await(ctx, f.Until)
	case f.Action == scenario.Restart:
		strikes.Wait()
	case f.Action != scenario.Upgrade:
		<-ctx.Done()
	}
	if f.needsTurn() {
		f.awaitTurn(overtime)
	}
	undone := time.Now()
	undo()
	strikes.Wait()
	r.say("%s is over", f.Action)

	r.mu.Lock()
	defer r.mu.Unlock()
	played := &r.record.Faults[index]
	played.FromMs, played.UndoneMs, played.UntilMs = from.UnixMilli(), undone.UnixMilli(), time.Now().UnixMilli()
	if f.Target.Live() || r.HostIndex == 0 {
		played.Targets = slices.Sorted(slices.Values(f.targets))
	}
}

func (f *fault) pay(ctx context.Context) {
	play := f.merchants.Dust
	if f.Action == scenario.Churn {
		play = f.merchants.Churn
	}
	play(ctx, f.index, f.targets, func(node int, what string) { f.bit(node, what, 1) })
}

// needsTurn is true of a fault that has no end of its own, and bites only in a slot that its targets
// are drawn for. Many hosts cannot wait for that, as they must end together.
func (f *fault) needsTurn() bool {
	return f.Action == scenario.InvalidPayload && !f.Timed() && f.Until.Anchor == scenario.Unset && !f.manyHosts()
}

// awaitTurn keeps a fault going until it has bitten, so that no run is void by the luck of the draw.
func (f *fault) awaitTurn(ctx context.Context) {
	bitten := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.record.Faults[f.index].Evidence) > 0
	}
	if _, seen := f.timeline.terminal.time(); seen && !bitten() {
		f.say("%s goes on until one of its nodes has had a slot", f.Action)
		waitFor(ctx, overtimeSlotsMax*f.plan.Network.Slot.Duration, bitten)
	}
}

// awaitBeginning reports false if ctx ended first. A plot on the terminal block cannot keep to the
// forecast if that block comes early, so it begins a few blocks before it at the latest.
func (f *fault) awaitBeginning(ctx context.Context) bool {
	const blocksAhead = 3
	waiting, begin := context.WithCancel(ctx)
	defer begin()
	if f.At.Anchor == scenario.Forecast && (f.Action == scenario.RivalTerminals || f.Action == scenario.WithholdTerminal) {
		f.background.Go(func() {
			for f.totalWork()+blocksAhead*uint64(f.plan.Mining.Difficulty) < f.threshold() && await.Sleep(waiting, statusInterval) {
			}
			begin()
		})
	}
	f.timeline.awaitSpan(waiting, f.At, f.Until)
	return ctx.Err() == nil
}

func (r *run) noteEvidence(node int, e faulty.Evidence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := &r.record.Faults[e.Fault].Evidence
	i := slices.IndexFunc(*all, func(old record.Evidence) bool { return old.Node == node && old.What == e.What })
	switch {
	case i >= 0:
		(*all)[i].Count += e.Count
	case e.Count > 0:
		*all = append(*all, record.Evidence{Node: node, What: e.What, Count: e.Count})
	}
}

func (f *fault) bit(node int, what string, count int64) {
	f.noteEvidence(node, faulty.Evidence{Fault: f.index, What: what, Count: count})
}

// strike harms one node for as long as ctx lasts.
func (f *fault) strike(ctx context.Context, n *node) {
	switch f.Action {
	case scenario.Kill:
		f.keepDown(ctx, n, f.Part, func() error { return nil })
	case scenario.Restart:
		f.restart(ctx, n)
	case scenario.Wipe:
		f.keepDown(ctx, n, f.Part, func() error { return f.wipe(n) })
	case scenario.Restore:
		f.keepDown(ctx, n, f.Part, func() error { return f.backups.restore(n) })
	case scenario.Corrupt:
		f.keepDown(ctx, n, f.Part, func() error { return f.corrupt(n) })
	case scenario.Upgrade:
		f.upgrade(ctx, n)
	case scenario.Pause:
		for _, p := range n.processes(f.Part) {
			if p.pause() {
				f.bit(n.Index, "processes paused", 1)
			}
			defer p.resume()
		}
		<-ctx.Done()
	case scenario.PowerLoss:
		var cuts sync.WaitGroup
		for _, p := range n.processes(f.Part) {
			cuts.Go(func() { p.cutPower(f.order(n)) })
			defer p.bringUp()
		}
		cuts.Wait()
		<-ctx.Done()
	case scenario.SlowEngine:
		f.slow(ctx, n)
	case scenario.Partition, scenario.Loss, scenario.Jitter, scenario.Strangers, scenario.Dust, scenario.Churn, scenario.Postpone, scenario.Sleep:
	case scenario.Flood:
		f.keepOrdered(ctx, n)
		f.rename(n)
	default:
		f.keepOrdered(ctx, n)
	}
}

func (f *fault) keepOrdered(ctx context.Context, n *node) {
	parts, _ := orderedParts(f.Fault)
	for _, p := range n.processes(parts) {
		defer p.give(f.order(n))()
	}
	<-ctx.Done()
}

// rename restarts a node under new peer identities. Its old ones have earned bans
// that outlast the run, and it too must catch up in the end.
func (f *fault) rename(n *node) {
	for _, p := range n.processes(f.Part) {
		p.takeDown()
		defer p.bringUp()
	}
	for _, part := range homeParts(f.Part) {
		if err := os.RemoveAll(n.home.PeerKeyFile(part)); err != nil {
			f.problem("node %d could not take a new identity: %v", n.Index, err)
		}
	}
}

// keepDown kills processes, does something to their disk, and starts them again when ctx ends.
func (f *fault) keepDown(ctx context.Context, n *node, parts scenario.Part, meanwhile func() error) {
	processes := n.processes(parts)
	isMaker, _ := f.rivalsOf(n)
	if isMaker {
		slices.Reverse(processes) // The consensus process is not spared.
	}
	for _, p := range processes {
		if isMaker && p == n.engine {
			f.awaitRivalsOf(ctx, n)
		}
		if p.takeDown() {
			f.bit(n.Index, "processes killed", 1)
		}
		defer p.bringUp()
	}
	n.holdDisk()
	err := meanwhile()
	n.releaseDisk()
	if err != nil {
		f.problem("%s failed on node %d: %v", f.Action, n.Index, err)
	}
	<-ctx.Done()
}

// awaitRivalsOf spares an engine that has yet to publish its rival terminal blocks. Rivals are meant to
// appear at once, so a kill that counts from the first of them comes after the rest.
func (r *run) awaitRivalsOf(ctx context.Context, n *node) {
	for {
		_, owed := r.rivalsOf(n)
		// The last sleep gives the block time to leave.
		if !await.Sleep(ctx, rivalPoll) || owed <= 0 {
			return
		}
	}
}

// rivalsOf says whether a node makes rivals, and how many it still owes. Both hold only just after the terminal block.
func (r *run) rivalsOf(n *node) (isMaker bool, owed int64) {
	if terminal, seen := r.timeline.terminal.time(); !seen || time.Since(terminal) > rivalLateMax {
		return false, 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, plot := range r.plan.Faults {
		if plot.Action != scenario.RivalTerminals {
			continue
		}
		for number := range plot.Count {
			if targets := r.plan.Targets[i]; len(targets) > 0 && targets[number%len(targets)] == n.Index {
				isMaker, owed = true, owed+1
			}
		}
		for _, e := range r.record.Faults[i].Evidence {
			if e.Node == n.Index {
				owed -= e.Count
			}
		}
	}
	return isMaker, owed
}

func (f *fault) wipe(n *node) error {
	for _, part := range homeParts(f.Part) {
		f.bit(n.Index, "bytes of chain data removed", treeBytes(n.home.DataDir(part)))
		for _, dir := range n.home.StoreDirs(part) {
			if err := os.RemoveAll(dir); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fault) upgrade(ctx context.Context, n *node) {
	f.mu.Lock()
	first := n.Legacy && !f.upgraded[n.Index]
	f.upgraded[n.Index] = true
	f.mu.Unlock()
	if !first {
		return
	}
	f.keepDown(ctx, n, scenario.Engine, func() error { return home.WriteFile(n.home.NetworkFile(), f.fileText, 0o644) })
	n.consensus.bringUp()
	f.bit(n.Index, "nodes restarted on the new rules", 1)
}

// restart does as the runbook says: it stops a node, starts it at once, and returns when /readyz passes.
func (f *fault) restart(ctx context.Context, n *node) {
	var stops sync.WaitGroup
	for _, p := range n.processes(scenario.Both) {
		stops.Go(func() {
			if p.takeDownBy(syscall.SIGTERM) {
				f.bit(n.Index, "processes restarted", 1)
			}
		})
	}
	stops.Wait()
	for _, p := range n.processes(scenario.Both) {
		p.bringUp()
	}
	for await.Sleep(ctx, statusInterval) {
		if _, err := f.client.Text(ctx, n.Index, "/readyz"); err == nil {
			return
		}
	}
}

// slow lets the real engine run for only a share of the time, which slows all that it does.
func (f *fault) slow(ctx context.Context, n *node) {
	var stalls int64
	for await.Sleep(ctx, slowSlice) {
		if n.engine.pause() {
			stalls++
		}
		await.Sleep(ctx, time.Duration((f.Factor-1)*float64(slowSlice)))
		n.engine.resume()
	}
	f.bit(n.Index, "stalls", stalls)
}

func (f *fault) order(n *node) faulty.Order {
	order := faulty.Order{
		Fault: f.index, Action: f.Action, By: f.By.Duration, Threshold: ledger.Work(f.threshold()),
		RivalCount: f.Count, ReleaseAfter: f.gossipRange().Max + rivalMargin,
	}
	for number := range f.Count {
		if f.targets[number%len(f.targets)] == n.Index {
			order.Rivals = append(order.Rivals, number)
		}
	}
	return order
}

// harmLinks runs on every host, since a connection is shaped where it was dialled.
func (f *fault) harmLinks(ctx context.Context) {
	rule := &link.Rule{Targets: map[int]bool{}, Loss: f.Share, Burst: f.Burst.Duration, OneWay: f.OneWay}
	if f.Action == scenario.Jitter {
		rule.Loss, rule.Jitter, rule.Reorder = 0, f.Share, f.Reorder
	}
	for _, target := range f.targets {
		rule.Targets[target] = true
	}
	if f.Part.Includes(scenario.Engine) {
		rule.Layers |= link.Engine
	}
	if f.Part.Includes(scenario.Consensus) {
		rule.Layers |= link.Consensus
	}
	lift := f.links.Impose(rule)
	<-ctx.Done()
	lift()
	f.bit(f.nodes[0].Index, "writes, dials and packets held up or lost on this node's host", rule.Bites())
}

// dutyTargets asks whichever of this host's nodes answers first who has the duties now.
func (f *fault) dutyTargets(ctx context.Context) []int {
	var d admin.Duties
	answers := func(n *node) bool { return f.admin.Get(ctx, n.Index, "/v1/duties", &d) == nil }
	atHeadAndAnswers := func(n *node) bool { return n.status().Head.Hash != "" && answers(n) }
	if !slices.ContainsFunc(f.nodes, atHeadAndAnswers) && !slices.ContainsFunc(f.nodes, answers) {
		return nil
	}
	keys := d.Aggregators
	if f.Target.Proposers > 0 {
		keys = d.Proposers[:min(f.Target.Proposers, len(d.Proposers))]
	}
	validators := f.file.Beacon().Validators
	onDuty := f.plan.Select(func(n *plan.Node) bool {
		return slices.ContainsFunc(n.Validators, func(v int) bool { return slices.Contains(keys, validators[v].Key) })
	})
	if f.Target.Proposers > 0 {
		return onDuty
	}
	return plan.Share(f.plan.Random("target", f.index), onDuty, f.Target.Aggregators)
}
