package rehearse

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// strangersBefore counts the strangers of the faults before one. In the layout they follow the nodes.
func strangersBefore(faults []scenario.Fault, fault int) (count int) {
	for _, f := range faults[:fault] {
		if f.Action == scenario.Strangers {
			count += f.Count
		}
	}
	return count
}

func strangersIn(faults []scenario.Fault) int { return strangersBefore(faults, len(faults)) }

// unleashStrangers runs them on the first host, in a process of their own, so that their work and
// their sockets do not disturb the merchants who are being timed.
func (f *fault) unleashStrangers(ctx context.Context) {
	if f.HostIndex != 0 || len(f.targets) == 0 {
		return
	}
	name := fmt.Sprint("strangers", f.index)
	p := &process{
		name: name, start: func(p Program) (Instance, error) {
			return f.start(f.own, cores{count: usualCores, yields: f.NodesYield}, p)
		},
		downs: 1, onProblem: f.problem,
		logPath: filepath.Join(filepath.Dir(f.nodes[0].engine.logPath), name+".log"),
		program: Program{
			Strangers: new(f.strangersConfig()), OnEvidence: func(e faulty.Evidence) { f.bit(e.Node, e.What, e.Count) },
		},
	}
	p.bringUp()
	<-ctx.Done()
	p.takeDown()
}

func (f *fault) strangersConfig() strangers.Config {
	l, first := f.layout, strangersBefore(f.plan.Faults, f.index)
	config := strangers.Config{
		ChainID: f.chainID, Slot: f.plan.Network.Slot.Duration, Account: f.accounts.Merchants[0].String(),
		WorkBlockTime: f.plan.Network.WorkBlockTime.Duration, Tactic: f.Tactic, SeatsInAll: strangersIn(f.plan.Faults),
	}
	for number := first; number < first+f.Count; number++ {
		listener := func(p port) strangers.Listener {
			at := len(f.plan.Nodes) + number
			return strangers.Listener{Bind: l.at(l.listenIP, at, p), Advertise: l.public(at, p)}
		}
		config.Seats = append(config.Seats,
			strangers.Seat{Number: number, Engine: listener(enginePeerPort), Consensus: listener(consensusPeerPort)})
	}
	for _, node := range f.targets {
		address := func(part home.Part, p port) string {
			return l.multiaddr(l.ips[node], node, p) + "/p2p/" + f.identity(node, part).PeerID().String()
		}
		target := strangers.Target{
			Node:      node,
			Engine:    address(home.EnginePart, enginePeerPort),
			Consensus: address(home.ConsensusPart, consensusPeerPort),
		}
		if f.plan.Nodes[node].Host == f.HostIndex { // Only on loopback can strangers have addresses of their own.
			target.API = l.private(node, apiPort)
		}
		config.Targets = append(config.Targets, target)
	}
	return config
}
