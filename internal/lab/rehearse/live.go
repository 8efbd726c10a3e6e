package rehearse

import (
	"context"
	"syscall"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Live is a run on one host, for a test to look into and to steer. The checker knows nothing of what the
// test does, so a quorum that the test takes away counts as a broken promise.
type Live struct {
	Plan     *plan.Plan
	Accounts *plan.Accounts
	// File is the upgraded nodes' network file. It must not be changed.
	File *network.File
	// API calls the nodes' public APIs, and Admin their consensus processes' admin ports.
	API, Admin *observe.Client
	// URLs are the public APIs', which Sockets reach.
	URLs    []string
	Sockets sockets.Network
	Links   Links

	run *run
}

func (r *run) live() *Live {
	return &Live{
		Plan: r.plan, Accounts: r.accounts, File: r.file, API: r.client, Admin: r.admin,
		URLs: r.layout.urls(r.layout.public, apiPort), Sockets: sockets.OrSystem(r.sockets), Links: r.links, run: r,
	}
}

// Home returns a node's home.
func (l *Live) Home(node int) home.Home { return l.run.nodes[node].home }

// Await waits for one of the scenario's times. It reports false if ctx ended first.
func (l *Live) Await(ctx context.Context, when scenario.Time) bool {
	return l.run.timeline.await(ctx, when)
}

// Kill keeps a node's processes down until restart is called. Meanwhile its home may be edited.
func (l *Live) Kill(node int, part scenario.Part) (restart func()) {
	return l.stop(node, part, syscall.SIGKILL)
}

// Upgrade stops a node with a signal. It restarts on the same home with the programs in a folder.
func (l *Live) Upgrade(node int, programsDir string, by syscall.Signal) (restart func(), err error) {
	next, err := programsIn(programsDir)
	if err != nil {
		return nil, err
	}
	l.run.nodes[node].programs.Store(next)
	return l.stop(node, scenario.Both, by), nil
}

func (l *Live) stop(node int, part scenario.Part, by syscall.Signal) (restart func()) {
	processes := l.run.nodes[node].processes(part)
	for _, p := range processes {
		p.takeDownBy(by)
	}
	return func() {
		for _, p := range processes {
			p.bringUp()
		}
	}
}
