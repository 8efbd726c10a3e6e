package rehearse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/load"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// terminalLateMin is the least time without a new work block for which a run waits for the terminal one.
	terminalLateMin = 5 * time.Minute
	problemsMax     = 50
)

// Options say what to play, and where.
type Options struct {
	Scenario *scenario.Scenario
	// OutDir receives the record and, on one host, the nodes' logs.
	OutDir string
	// DataDir holds the nodes' homes. If empty it is a temporary one, removed at the end.
	DataDir string
	// Hosts names every host of a run on many, HostIndex this one, and StartAt the
	// scenario's `start`. Drain is how long they all wait after run_until, since none
	// can tell the others that it is done.
	Hosts     []string
	HostIndex int
	StartAt   time.Time
	Drain     time.Duration
	// RealDelay leaves bandwidth, and gossip_delay or link_delay, to the network between the hosts.
	RealDelay bool
	// TCP, unless empty, gives each node a network namespace, and the kernel's TCP with that congestion control.
	TCP string
	// NodeCores, unless zero, has all nodes share the first so many of this process's cores. It keeps to the rest for good.
	// If those cores are slower than [referenceChecks] says, spare ones make up the difference.
	NodeCores int
	// NodesYield runs the nodes at a lower priority than the lab. On full processors the load is then still sent on time.
	NodesYield bool
	// Progress receives lines for a person to follow.
	Progress io.Writer
	// Release, unless empty, is a folder with the larchmont and larchmont-lab of an earlier release. They make the homes,
	// and all nodes but the first Unreleased run them, until [Live.Upgrade].
	Release    string
	Unreleased int
	// LegacyRelease, unless empty, is such a folder for the legacy nodes, which are never restarted.
	LegacyRelease string
	// Programs is such a folder for this source, if the caller is not larchmont-lab itself.
	Programs string
	// Author, unless nil, writes and signs each revision of the network file in place of the lab's draft.
	// Once the draft has a beacon genesis, which needs a deposit_block, the node at the given home is running.
	Author func(draft *network.File, at home.Home) ([]byte, error)
	// Stage, unless nil, replaces this machine's processes and sockets. It goes with one host.
	Stage Stage
	// Meanwhile, unless nil, is called at `start`. Faults and loads go on until it has returned.
	Meanwhile func(*Live)
}

// run is one host's part in a rehearsal.
type run struct {
	Options
	plan     *plan.Plan
	accounts *plan.Accounts
	layout   *layout
	nodes    []*node
	// file and fileText are the upgraded nodes' network file. Neither changes after start.
	file     *network.File
	fileText []byte
	// legacyText is the first revision, which has no handoff section.
	legacyText []byte
	// heldBeacon is the beacon genesis for as long as the file must lack it.
	heldBeacon *network.Beacon
	chainID    wire.Hash
	// late is true of a host that joined after `start`, as one does after losing its power or its disk.
	late bool
	// postponed is true if the nodes were first given an earlier threshold than the run's.
	postponed bool
	// sharedCores are the [Options.NodeCores], and then those that may be lent. It is nil if there are none to lend.
	sharedCores []int
	// timedCore is kept for timing the machine, so that neither the nodes nor the lab can make it seem slow.
	timedCore int

	client, admin, engineAdmin *observe.Client
	archive                    *observe.Archive
	spool                      *record.Spool
	links                      Links
	hosts                      hosts
	timeServers                []*timeserver.Server
	sockets                    sockets.Network // Nil for the system's.
	own, release               *programs       // The latter is nil without Options.Release.
	merchants                  *load.Merchants // Nil on a host without clients.
	timeline                   timeline
	background                 sync.WaitGroup
	// restarting has one place, since restarts take turns.
	restarting chan struct{}

	mu       sync.Mutex // Guards what follows, and Progress.
	record   record.Record
	upgraded map[int]bool
}

// Run plays the scenario and writes this host's record. An error means that there is
// no record; trouble after `start`, an interruption too, is noted in the record instead.
func Run(ctx context.Context, options Options) (err error) {
	r, err := newRun(options)
	if err != nil {
		return err
	}
	if r.DataDir == "" {
		if r.DataDir, err = os.MkdirTemp("", "larchmont-rehearsal-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(r.DataDir)) }()
	}
	if r.DataDir, err = filepath.Abs(r.DataDir); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer r.shutDown(stop)
	if err := errors.Join(os.MkdirAll(r.OutDir, 0o755), os.MkdirAll(r.DataDir, 0o755)); err != nil {
		return err
	}
	if r.spool, err = record.NewSpool(r.OutDir, r.HostIndex); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.spool.Close()) }()
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if err := r.startLinks(); err != nil {
		return err
	}
	r.makeClients()
	for _, n := range r.nodes {
		if n.engine.bringUp(); !n.Legacy {
			n.consensus.bringUp()
		}
	}
	start, err := r.awaitStart(ctx)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.timeline.start, r.timeline.forecast = start, start.Add(r.plan.Network.HandoffAfter.Duration)
	r.mu.Unlock()
	r.say("the threshold is %d, and should be crossed in %v", r.threshold(), r.plan.Network.HandoffAfter)
	return r.play(ctx)
}

func newRun(options Options) (*run, error) {
	r := &run{Options: options, own: &programs{}, upgraded: map[int]bool{}, restarting: make(chan struct{}, 1)}
	if r.manyHosts() && (r.HostIndex < 0 || r.HostIndex >= len(r.Hosts) || r.StartAt.IsZero()) {
		return nil, fmt.Errorf("--hosts needs --start-at, and a --host-index from 0 to %d", len(r.Hosts)-1)
	}
	if !r.manyHosts() && (r.HostIndex != 0 || !r.StartAt.IsZero()) {
		return nil, errors.New("--host-index and --start-at need --hosts")
	}
	postpones := slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Action.Postpones() })
	if r.manyHosts() && (postpones || r.Scenario.Network.DepositBlock > 0) {
		return nil, errors.New("deposit_block, and the fault postpone, can be played only on one host")
	}
	var err error
	if r.plan, err = plan.New(r.Scenario, max(1, len(r.Hosts))); err != nil {
		return nil, err
	}
	if err := r.checkTCP(); err != nil {
		return nil, err
	}
	r.timeline = timeline{terminal: newEvent(), finality: newEvent(), runUntil: r.plan.RunUntil}
	r.record.Hosts = []record.Host{{Index: r.HostIndex}}
	r.record.Loads = make([]record.Traffic, len(r.plan.Loads))
	for i, l := range r.plan.Loads {
		r.record.Loads[i].Rate = l.Rate
	}
	for _, f := range r.plan.Faults {
		r.record.Faults = append(r.record.Faults, record.Fault{
			Action: string(f.Action), Part: string(f.Part), OneWay: f.OneWay, Share: f.Share, ByMs: f.By.Milliseconds(), Factor: f.Factor,
		})
	}
	return r, nil
}

func (r *run) manyHosts() bool   { return len(r.Hosts) > 0 }
func (r *run) hasClients() bool  { return r.HostIndex < r.plan.ClientHosts }
func (r *run) threshold() uint64 { return uint64(r.file.Handoff.Threshold) }

// play runs from `start` to the written record.
func (r *run) play(ctx context.Context) error {
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	paying, stopPaying := context.WithCancel(ctx)
	defer stopPaying()
	if r.hasClients() {
		r.merchants = load.New(load.Config{
			Plan: r.plan, Accounts: r.accounts, Host: r.HostIndex, ChainID: r.chainID, GenesisMs: r.file.Genesis.TimeMs,
			SlotZeroMs: r.file.Beacon().TimeMs, TerminalAt: r.timeline.terminal.time,
			Client: r.client, Archive: r.archive, Spool: r.spool,
			Terminal: r.timeline.terminal.happened, Finality: r.timeline.finality.happened,
		})
	}
	var watchers sync.WaitGroup
	for _, n := range r.nodes {
		watchers.Go(func() { r.watchStatus(watching, ctx, n) })
		watchers.Go(func() { r.watchCost(watching, n) })
		watchers.Go(func() { r.keepCold(watching, n) })
	}
	watchers.Go(func() { r.showProgress(watching) })
	watchers.Go(func() { r.showFootprints(watching) })
	watchers.Go(func() { r.announce(watching) })
	watchers.Go(func() { r.repayLostWork(watching) })
	if r.manyHosts() {
		watchers.Go(func() { r.watchOthers(watching) })
	}

	overhead := r.timeOverhead()
	r.perform(ctx, paying)
	healed := time.Now()
	r.say("%s", overhead())
	r.say("faults have healed and load has stopped; draining")
	r.drain(ctx)
	if r.merchants != nil {
		r.audit(ctx)
		if _, open, _ := r.merchants.Progress(); open > 0 {
			stopPaying()
		}
		r.merchants.Finish(&r.record)
		r.verifyReceipts(ctx)
	}
	stopWatching()
	watchers.Wait()
	return r.finish(ctx, healed)
}

// perform plays the loads and faults until run_until.
func (r *run) perform(ctx, paying context.Context) {
	running, stop := context.WithCancel(ctx)
	var players sync.WaitGroup
	for i := range r.plan.Faults {
		players.Go(func() { r.playFault(running, ctx, i) })
	}
	for i, l := range r.plan.Loads {
		players.Go(func() {
			if r.merchants == nil || !r.timeline.awaitSpan(running, l.From, l.Until) {
				return
			}
			arrivals, end := context.WithCancel(running)
			players.Go(func() { r.timeline.await(running, l.Until); end() })
			r.merchants.Send(paying, arrivals, i)
		})
	}
	if r.Meanwhile != nil {
		r.Meanwhile(r.live())
	}
	if r.plan.RunUntil.Anchor != scenario.Terminal || r.awaitTerminal(running) {
		r.timeline.await(running, r.plan.RunUntil)
	}
	stop()
	players.Wait()
}

// awaitTerminal waits as long as the work chain grows: a few miners may be all that a fault has left.
func (r *run) awaitTerminal(ctx context.Context) bool {
	patience := r.terminalPatience()
	seen := r.timeline.awaitTerminal(ctx, patience, r.totalWork)
	if !seen && ctx.Err() == nil {
		r.problem("no terminal block came: nothing was mined for %v, or too little for %v", patience, patiencesMax*patience)
	}
	return seen
}

// totalWork is the most that any of this host's nodes has.
func (r *run) totalWork() (work uint64) {
	for _, n := range r.nodes {
		work = max(work, n.status().TotalWork)
	}
	return work
}

// terminalPatience allows for bad luck, and for faults that stop the miners for a time.
func (r *run) terminalPatience() time.Duration {
	patience := max(terminalLateMin, 2*r.plan.Network.HandoffAfter.Duration)
	for _, f := range r.plan.Faults {
		patience += f.For.Duration + max(0, f.Until.Offset)
	}
	return patience
}

func (r *run) announce(ctx context.Context) {
	for _, step := range []struct {
		*event
		news string
	}{{r.timeline.terminal, "a terminal block has appeared"}, {r.timeline.finality, "the first payload is final"}} {
		select {
		case <-step.happened:
			r.say("%s", step.news)
		case <-ctx.Done():
		}
	}
}

func (r *run) shutDown(stop context.CancelFunc) {
	for _, n := range r.nodes {
		n.consensus.takeDown()
		n.engine.takeDown()
	}
	stop()
	r.background.Wait()
	if r.links != nil {
		r.links.Stop()
	}
	for _, server := range r.timeServers {
		server.Close()
	}
	r.hosts.release()
	if r.layout != nil {
		r.layout.release()
	}
	if r.client != nil {
		r.client.Close()
		r.admin.Close()
		r.engineAdmin.Close()
	}
}

// say writes a line of progress, with the time as a scenario would give it.
func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	when := "setup"
	if terminal, seen := r.timeline.terminal.time(); seen {
		when = fmt.Sprintf("terminal+%.0fs", time.Since(terminal).Seconds())
	} else if !r.timeline.start.IsZero() {
		when = fmt.Sprintf("start+%.0fs", time.Since(r.timeline.start).Seconds())
	}
	_, _ = fmt.Fprintf(r.Progress, "%s %-14s %s\n", time.Now().Format(time.TimeOnly), when, fmt.Sprintf(format, args...))
}

// problem notes a reason why the run cannot pass.
func (r *run) problem(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	r.mu.Lock()
	host := &r.record.Hosts[0]
	fresh := len(host.Problems) < problemsMax && !slices.Contains(host.Problems, text)
	if fresh {
		host.Problems = append(host.Problems, text)
	}
	r.mu.Unlock()
	if fresh {
		r.say("PROBLEM: %s", text)
	}
}

func (r *run) problems() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.record.Hosts[0].Problems)
}
