package rehearse

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// meshForms is how long nodes get to find each other before the chains begin.
	meshForms = 10 * time.Second
	// startWithin bounds the wait for every node to be up and the beacon chain to finalize.
	startWithin = 3 * time.Minute
	// settleWithin bounds the wait for nodes to finish the work that they do only once.
	settleWithin = time.Minute
	meshDegree   = 8
	nodePackage  = "github.com/larchmont-pay/larchmont/cmd/larchmont"
)

// prepare makes everything up to the moment when processes start.
func (r *run) prepare(ctx context.Context) (err error) {
	genesisAt := time.Now().Add(meshForms)
	if r.manyHosts() {
		genesisAt = r.StartAt
		r.layout, err = manyHostsLayout(ctx, r.plan, r.Hosts)
	} else if r.Stage != nil {
		r.layout = ownAddressLayout(r.Stage.Address, len(r.plan.Nodes)+strangersIn(r.plan.Faults))
	} else if r.TCP != "" {
		r.layout, r.sockets = ownAddressLayout(hostAddress, len(r.plan.Nodes)), &r.hosts
		err = r.hosts.make(r.layout, r.plan.Nodes, r.TCP)
	} else {
		r.layout, err = oneHostLayout(len(r.plan.Nodes) + strangersIn(r.plan.Faults))
	}
	if err != nil {
		return err
	}
	r.accounts = r.plan.Accounts()
	r.file = r.plan.NetworkFile(r.accounts, genesisAt)
	if err := r.foundNetwork(); err != nil {
		return err
	}
	r.chainID = r.file.ChainID()
	r.record.RunID = wire.Sum("larchmont/lab/run/v1", r.chainID[:], []byte(r.plan.Text)).Short()
	if err := r.makeNodes(ctx); err != nil {
		return err
	}
	r.say("building %d accounts for %d nodes in %s", r.accounts.Filler.Count+uint64(len(r.file.Genesis.Accounts)), len(r.nodes), r.DataDir)
	if err := r.makeHomes(ctx); err != nil {
		return err
	}
	if r.manyHosts() {
		r.file.Handoff.Threshold = r.plan.Mining.Threshold(r.file.Genesis.Difficulty, r.plan.Network.HandoffAfter.Duration)
	} else {
		r.file.Beacon().TimeMs = uint64(time.Now().Add(meshForms).UnixMilli())
	}
	if r.plan.Network.DepositBlock > 0 {
		r.heldBeacon, r.file.Handoff.Beacon = r.file.Handoff.Beacon, nil
	}
	return r.publishNetwork()
}

func (r *run) makeClients() {
	r.client = observe.NewClientOver(r.sockets, r.layout.urls(r.layout.public, apiPort))
	r.admin = observe.NewClientOver(r.sockets, r.layout.urls(r.layout.private, consensusAdminPort))
	r.engineAdmin = observe.NewClientOver(r.sockets, r.layout.urls(r.layout.private, engineAdminPort))
	r.archive = observe.NewArchive(r.client, r.hasClients())
	if r.HostIndex < chainKeepers { // The others drop most contents in the end.
		r.archive.Spool = r.spool
	}
}

func (r *run) makeNodes(ctx context.Context) error {
	if r.Stage == nil {
		if err := r.findPrograms(ctx); err != nil {
			return err
		}
	}
	// The logs of hundreds of hosts would dwarf their records.
	logDir := filepath.Join(r.OutDir, "logs")
	if r.manyHosts() {
		logDir = filepath.Join(r.DataDir, "logs")
	} else if err := os.RemoveAll(logDir); err != nil {
		return err
	}
	for i := range r.plan.Nodes {
		n := &node{
			Node: &r.plan.Nodes[i], home: r.homeOf(i), cores: cores{count: usualCores, yields: r.NodesYield},
			disk: make(chan struct{}, 1), seen: record.Node{Index: i},
		}
		if n.Host != r.HostIndex {
			continue
		}
		if n.programs.Store(r.own); r.release != nil && i >= r.Unreleased {
			n.programs.Store(r.release)
		}
		if n.Legacy && r.LegacyRelease != "" {
			legacy, err := programsIn(r.LegacyRelease)
			if err != nil {
				return err
			}
			n.programs.Store(legacy)
		}
		start := func(p Program) (Instance, error) { return r.start(n.programs.Load(), n.cores, p) }
		newProcess := func(part home.Part) *process {
			p := &process{
				name: describe(i, part), logPath: filepath.Join(logDir, describe(i, part)+".log"),
				start: start, downs: 1, onProblem: r.problem,
				program: Program{Node: i, Home: n.home, Part: part, OnEvidence: func(e faulty.Evidence) {
					r.noteEvidence(i, e)
					r.archive.Want(ctx, i, e.Block)
				}},
			}
			// Referrals bring strangers to nodes that are not their targets, so all must know their subnets.
			if strangersIn(r.plan.Faults) > 0 {
				p.orders = []faulty.Order{{Fault: -1, Action: scenario.Strangers}}
			}
			return p
		}
		n.engine, n.consensus = newProcess(home.EnginePart), newProcess(home.ConsensusPart)
		r.nodes = append(r.nodes, n)
	}
	r.dealCores()
	return errors.Join(r.shareCores(), os.MkdirAll(logDir, 0o755))
}

// start runs a program on the stage, or else as a process.
func (r *run) start(from *programs, on cores, p Program) (Instance, error) {
	switch arguments := []string{string(p.Part), "--home", string(p.Home)}; {
	case r.Stage != nil:
		return r.Stage.Start(p), nil
	case p.Strangers != nil:
		path := filepath.Join(r.DataDir, fmt.Sprint("strangers", p.Strangers.Seats[0].Number, ".json"))
		text, _ := json.Marshal(p.Strangers) // No field of it can fail to encode.
		if err := home.WriteFile(path, text, 0o644); err != nil {
			return nil, err
		}
		return startChild([]string{from.lab, "strangers", path}, true, on, p)
	case len(p.Orders) > 0 || r.needsOrders(p.Node, scenario.Part(p.Part)):
		return startChild(append(r.hosts.command(p.Node, from.lab, "faulty"), arguments...), true, on, p)
	default:
		return startChild(append(r.hosts.command(p.Node, from.node), arguments...), false, on, p)
	}
}

func (r *run) needsOrders(node int, part scenario.Part) bool {
	for i := range r.plan.Faults {
		if parts, ordered := orderedParts(&r.plan.Faults[i]); ordered && parts.Includes(part) && r.plan.MayStrike(i, node) {
			return true
		}
	}
	return false
}

// FindProgram returns the larchmont beside the lab, or builds one in a directory.
func FindProgram(ctx context.Context, dir string) (string, error) {
	lab, err := os.Executable()
	if err != nil {
		return "", err
	}
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(lab), "larchmont")); err == nil {
		return beside, nil
	}
	built := filepath.Join(dir, "larchmont")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", built, nodePackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("put larchmont beside %s, or run from a checkout with Go installed: %w\n%s", lab, err, output)
	}
	return built, nil
}

func (r *run) mesh() link.Mesh {
	mesh := link.Mesh{Nodes: len(r.plan.Nodes), Degree: meshDegree, Fanout: home.DefaultSettings().Consensus.P2P.Peers}
	// While hosts are few, they and their listeners are all connected for votes, and blocks take the same links.
	if hosts := r.plan.Network.ValidatorNodes; hosts <= route.DefaultPolicy().EveryoneHostsMax {
		mesh.Fanout = max(mesh.Fanout, min(mesh.Nodes-1, hosts+route.ListenersMax))
	}
	return mesh
}

func span(ends []scenario.Duration) link.Range {
	if ends == nil {
		return link.Range{}
	}
	return link.Range{Min: ends[0].Duration, Max: ends[1].Duration}
}

// gossipRange is how long a block is meant to take from its origin.
func (r *run) gossipRange() link.Range {
	if r.plan.Network.LinkDelay != nil {
		return r.mesh().Spread(span(r.plan.Network.LinkDelay))
	}
	return span(r.plan.Network.GossipDelay)
}

// proxied is false if there is nothing for the proxies to do.
func (r *run) proxied() bool {
	shaped := r.gossipRange().Max > 0 || r.plan.Network.Bandwidth.BitsPerSecond > 0
	return r.Stage == nil && r.TCP == "" && (!r.RealDelay && shaped || slices.ContainsFunc(r.plan.Faults, func(f scenario.Fault) bool {
		return f.Action.HarmsLinks()
	}))
}

func (r *run) startLinks() error {
	delays := span(r.plan.Network.LinkDelay)
	if r.plan.Network.GossipDelay != nil {
		delays = link.Calibrate(r.mesh(), r.gossipRange())
	}
	who := "the lab adds"
	if r.RealDelay {
		who = "the real network should add"
	}
	r.say("%s %v to %v each way on each link", who, delays.Min.Round(time.Millisecond), delays.Max.Round(time.Millisecond))
	limit := r.plan.Network.Bandwidth.BitsPerSecond
	if limit > 0 {
		r.say("%s a limit of %g Mbit/s each way on each node", who, float64(limit)/1e6)
	}
	layout := link.Layout{Seed: r.plan.Seed, Nodes: r.layout.peerNodes, Hosts: r.hosts.all, LinesFile: filepath.Join(r.DataDir, "lines")}
	if !r.RealDelay {
		layout.Delays, layout.BitsPerSecond = delays, limit
	}
	entrance := loopback
	if layout.BitsPerSecond > 0 {
		entrance, layout.Remote = r.layout.listenIP, map[int]string{}
		for i, n := range r.plan.Nodes {
			if n.Host != r.HostIndex {
				layout.Remote[i] = r.layout.public(i, engineProxyPort)
			}
		}
	}
	for _, n := range r.nodes {
		if r.proxied() {
			layout.Proxies = append(layout.Proxies,
				link.Proxy{Listen: r.layout.at(entrance, n.Index, engineProxyPort), Node: n.Index, Layer: link.Engine},
				link.Proxy{Listen: r.layout.private(n.Index, consensusProxyPort), Node: n.Index, Layer: link.Consensus})
		}
	}
	if r.Stage != nil {
		r.links, r.sockets = r.Stage.Connect(layout)
		return nil
	}
	fleet, err := link.StartFleet([]string{r.own.lab, "carry"}, layout, func(err error) { r.problem("%v", err) })
	if err == nil {
		r.links = fleet
	}
	return err
}

// awaitStart returns at the scenario's `start`, with the threshold armed.
func (r *run) awaitStart(ctx context.Context) (time.Time, error) {
	if r.manyHosts() {
		if late := time.Since(r.StartAt); late > 0 {
			r.late = true
			r.say("this host is %v late for --start-at", late.Round(time.Second))
		}
		await.Sleep(ctx, time.Until(r.StartAt))
		return r.StartAt, ctx.Err()
	}
	if r.heldBeacon != nil {
		if err := r.nameDepositBlock(ctx); err != nil {
			return time.Time{}, err
		}
	}
	r.say("waiting for every node to be up, and the beacon chain to finalize")
	deadline := time.Now().Add(startWithin)
	for await.Sleep(ctx, statusInterval) {
		totalWork, err := r.allReady(ctx)
		if err == nil {
			start := time.Now()
			if err := r.arm(totalWork); err != nil {
				return start, err
			}
			return start, r.awaitArmed(ctx)
		}
		if problems := r.problems(); len(problems) > 0 {
			return time.Time{}, errors.New(problems[0])
		}
		if time.Now().After(deadline) {
			return time.Time{}, fmt.Errorf("the network did not start in %v: %w; see %s", startWithin, err, filepath.Dir(r.nodes[0].engine.logPath))
		}
	}
	return time.Time{}, ctx.Err()
}

func (r *run) allReady(ctx context.Context) (totalWork ledger.Work, err error) {
	for _, n := range r.nodes {
		s := r.client.Status(ctx, n.Index)
		if s.Down || s.Syncing {
			return 0, fmt.Errorf("node %d is down or syncing", n.Index)
		}
		totalWork = max(totalWork, ledger.Work(s.TotalWork))
		if n.Legacy {
			continue
		}
		var d admin.Duties
		if err := r.admin.Get(ctx, n.Index, "/v1/duties", &d); err != nil {
			return 0, err
		}
		if d.FinalizedSlot == 0 {
			return 0, fmt.Errorf("node %d has finalized no beacon block", n.Index)
		}
	}
	return totalWork, nil
}
