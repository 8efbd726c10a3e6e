package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// timeServers returns those of the file that the engine last took, and those of the settings.
func (p *process) timeServers() []network.TimeServer {
	servers, _ := network.ParseTimeServers(p.Settings.Consensus.TimeServers) // Both lists have been checked.
	if installed, err := revisions.ReadInstalled(p.Home); err == nil {
		named, _ := network.ParseTimeServers(installed.TimeServers())
		for _, server := range named {
			if !slices.ContainsFunc(servers, func(s network.TimeServer) bool { return s.Address == server.Address }) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// pollInterval is how long the time servers are left alone. They are asked even if nothing waits for them, so that an
// operator hears of a dead or wrong one before a blackout. That matters most on a node with validators, which would wait for them.
func pollInterval(needed, answered, watched bool) time.Duration {
	switch {
	case needed && !answered:
		return 2 * time.Second
	case needed:
		return 10 * time.Second
	case watched:
		return time.Minute
	default:
		return time.Hour
	}
}

// askTimeServers tells the core the time whenever its validators wait for that (rule 16, "Clocks"), until ctx ends.
func (n *node) askTimeServers(ctx context.Context) {
	source := n.TimeSource
	if source == nil {
		source = timeserver.Ask
	}
	needed := func() bool { return n.driver.View().ClockUnvouched && len(n.driver.Keys()) > 0 }
	tell := func(poll timeserver.Poll) {
		if reached, known := poll.Reached(); known && needed() {
			n.driver.TimeTold(ctx, reached)
		}
	}
	var poll timeserver.Poll
	var report rest.TimeServers
	var servers []network.TimeServer
	var polledAt, fileAt time.Time
	for ok := true; ok; ok = await.Sleep(ctx, time.Duration(n.slots.SlotMs)*time.Millisecond/4) {
		installedAt := revisions.InstalledAt(n.Home) // A new file may name other servers.
		_, answered := poll.Reached()
		watched := !report.MostAnswer() || len(n.driver.Keys()) > 0
		if installedAt.Equal(fileAt) && time.Since(polledAt) < pollInterval(needed(), answered, watched) {
			tell(poll) // The clock may have been put right since.
			continue
		}
		if polledAt.IsZero() || !installedAt.Equal(fileAt) || needed() { // To read 1,500 founders takes over 10 ms.
			servers = n.timeServers()
		}
		poll, polledAt, fileAt = timeserver.Run(ctx, source, servers, tell), time.Now(), installedAt
		differing := poll.Differing(n.Clock.Read().Wall, clock.Tolerance)
		report = rest.TimeServers{Named: poll.Asked, Answered: poll.Answered(), Differing: len(differing)}
		if last := n.polled.Swap(new(report)); ctx.Err() != nil || last != nil && *last == report {
			continue
		}
		if poll.Failure != nil {
			n.Logger.Warn("a time server does not answer", "why", poll.Failure, "answered", report.Answered, "of", report.Named)
		}
		if len(differing) > 0 {
			n.Logger.Warn("time servers differ from this machine's clock by over 2 s", "servers", differing, "of", report.Named)
		}
	}
}
