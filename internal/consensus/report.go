package consensus

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// report is what the engine shows operators of this process.
func (n *node) report() engineapi.Report {
	made, view, votes := time.Now(), n.driver.View(), n.collector.Status()
	committee, syncing := view.Verifier.Newest(), n.whySyncing(view.SyncingAt(n.Clock.NowMs()))
	copied := n.host.Copy()
	return engineapi.Report{
		Slot: uint64(n.slots.SlotAt(n.Clock.NowMs())), HeadSlot: uint64(view.Head.Slot), FinalizedSlot: uint64(view.Finalized.Header.Slot),
		Era: uint64(view.Position.Era), Round: uint64(view.Position.Round), Syncing: syncing, FarBehind: n.syncer.SeemsFarBehind(),
		Validators: committee.Size(), TotalStake: committee.Total(), OnlineStake: votes.OnlineStake, SignalledStake: votes.SignalledStake,
		Keys: len(n.signer.Keys()), ActiveKeys: committee.Pick(n.driver.Keys()).Count(),
		NotFinalizing: cmp.Or(n.whyKeysCannotSign(), view.NotFinalizing),
		Peers:         len(n.host.Peers()), ClockOffsetMs: n.syncer.ClockOffsetMs(), NextProposalMs: n.nextProposalMs(),
		Hubs: votes.Hubs.Hubs, TimeServers: n.polled.Load(),
		Census: n.validators(view, syncing), Roll: n.roll(view, &votes), ConfirmedMs: view.ConfirmedMs,
		KeyFaults: n.keyFaults(view.Finalized.State, committee, votes.Online), Versions: n.versions(view.Finalized.State),
		Latency: n.latency(), Unreachable: n.host.Unreachable(), AwaitsGenesis: n.awaitsGenesis(syncing), MadeAtMs: made.UnixMilli(),
		Dispute: n.dispute(), Copied: copied != p2p.NoCopy, CopyIsNewer: copied == p2p.NewerCopy,
	}
}

// awaitsGenesis reports whether the process, which is syncing for that reason, lacks only a chain to follow.
func (n *node) awaitsGenesis(why readiness.Reason) bool {
	fault := why.Cause == readiness.Halted || why.Cause == readiness.Clock || n.engineClient.Trouble() != nil
	return !fault && n.Clock.NowMs() < n.slots.GenesisMs
}

// versions says how the next change of the rules stands, by the finalized block.
func (n *node) versions(final *registry.State) rest.Versions {
	change := final.RuleChange()
	versions := rest.Versions{
		InForce: final.Newest().Version.Number(), Known: n.knownVersion().Number(), ReadyStake: change.ReadyStake,
	}
	if change.ReadyStake > 0 {
		versions.NeededStake = n.rules.NeededStake(final)
	}
	if change.DueSlot != 0 {
		versions.ChangeAtMs = new(n.slots.StartMs(change.DueSlot))
	}
	return versions
}

// whySyncing adds to the core's reason what the engine client and catch-up know, which is more use to an operator.
func (n *node) whySyncing(why readiness.Reason) readiness.Reason {
	switch trouble, progress, obstacle := n.engineClient.Trouble(), n.syncer.Progress(), n.syncer.Obstacle(); {
	case why.Cause == readiness.Clock && n.driver.TrustExpired():
		why.Text += "; " + n.trustWarning()
	case why.Cause == readiness.Halted || why.Cause == readiness.Clock:
	case trouble != nil:
		return readiness.OtherLayer.Because(trouble.Error())
	case n.driver.TrustExpired() && n.clockOffsetWarning() != "":
		return readiness.Peers.Because(n.clockOffsetWarning() + "; " + n.trustWarning())
	case n.driver.TrustExpired():
		return readiness.Peers.Because(n.trustWarning())
	case n.driver.View().Retired && obstacle == "":
		if progress != "" { // It may be fetching only to find that the network has not moved on.
			why.Text += "; " + progress
		}
	case !why.IsZero() && progress != "":
		return readiness.Behind.Because(progress)
	case obstacle != "":
		return readiness.Peers.Because(obstacle)
	case !why.IsZero() && n.clockOffsetWarning() != "":
		why.Text += "; " + n.clockOffsetWarning()
	case !why.IsZero() && n.Clock.NowMs() < n.slots.GenesisMs:
		why.Text = "the beacon chain has not started yet"
		if n.driver.View().SittingOut > 0 {
			why.Text += "; " + n.whereKeysAre(launchRemedy)
		}
	}
	return why
}

// trustWarning is empty unless the node's trust has expired.
func (n *node) trustWarning() string {
	if !n.driver.TrustExpired() {
		return ""
	}
	return driver.ErrTrustExpired.Error()
}

// offsetWorthWarning is two turns. Long before a clock is wrong enough to stop the node, it makes its blocks late.
const offsetWorthWarning = 500 * time.Millisecond

// clockOffsetWarning is empty unless most of the peers that this node chose report another time. Their
// word is unproved, so it changes nothing that the node does. It is the only sign of a fast clock, though.
func (n *node) clockOffsetWarning() string {
	offset := time.Duration(n.syncer.ClockOffsetMs()) * time.Millisecond
	if offset.Abs() <= offsetWorthWarning {
		return ""
	}
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("the clock seems to be %v %s its peers': check this machine's time service "+
		"(timedatectl, chronyc tracking)", offset.Abs().Round(100*time.Millisecond), direction)
}

// repeatWarnings logs each warning once a minute while it stands, until ctx ends.
func (n *node) repeatWarnings(ctx context.Context) {
	var warnedAt [4]time.Time
	signedAt := time.Now()
	for range await.Ticks(ctx, time.Second) {
		sitsOut := ""
		if fault, found := n.sittingOutFault(); !found {
			signedAt = time.Now()
		} else if time.Since(signedAt) > offlineGraceSlots*time.Duration(n.slots.SlotMs)*time.Millisecond {
			sitsOut = fault.Detail + "; " + fault.Remedy
		}
		tooOld := n.versions(n.driver.View().Finalized.State).Warning()
		for i, warning := range [len(warnedAt)]string{n.clockOffsetWarning(), tooOld, n.trustWarning(), sitsOut} {
			if warning != "" && time.Since(warnedAt[i]) > time.Minute {
				n.Logger.Warn(warning)
				warnedAt[i] = time.Now()
			}
		}
	}
}

func (n *node) snapshot() *admin.Snapshot {
	return &admin.Snapshot{
		// This is read first, so that the chain is no older.
		Stale: !n.driver.View().WasCurrent && n.Clock.NowMs() >= n.slots.GenesisMs,
		Slot:  n.slots.SlotAt(n.Clock.NowMs()), Rules: n.rules,
		Chain: n.driver.Status(), Votes: n.collector.Status(), Keys: n.driver.Keys(), Charge: n.submitEvidence,
		Score: n.score, SignedTwice: n.driver.SignedTwice, RetiresFromMs: n.retiresFromMs,
	}
}

func (n *node) submitEvidence(ctx context.Context, votes []beacon.Vote) (kept bool, err error) {
	return n.driver.SubmitEvidence(ctx, &beacon.Evidence{Votes: votes})
}

func (n *node) registerMetrics() {
	gauge := func(name, help string, value func() float64) {
		n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "larchmont_beacon_" + name, Help: help}, value))
	}
	flag := func(name, help string, set func() bool) {
		gauge(name, help, func() float64 {
			if set() {
				return 1
			}
			return 0
		})
	}
	counter := func(name, help string, value func() uint64) {
		n.metrics.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "larchmont_beacon_" + name, Help: help}, func() float64 { return float64(value()) }))
	}
	view := n.driver.View
	gauge("slot", "The slot, by this node's clock.", func() float64 { return float64(n.slots.SlotAt(n.Clock.NowMs())) })
	gauge("head_slot", "The slot of the head block.", func() float64 { return float64(view().Head.Slot) })
	gauge("finalized_slot", "The slot of the finalized block.", func() float64 { return float64(view().Finalized.Header.Slot) })
	gauge("era", "The era of this node's position.", func() float64 { return float64(view().Position.Era) })
	gauge("unfinalized_blocks", "Blocks of all forks above the finalized one.", func() float64 { return float64(view().Blocks - 1) })
	gauge("online_stake_ratio", "The share of stake that has voted lately.", func() float64 {
		return float64(n.collector.Status().OnlineStake) / float64(view().Verifier.Newest().Total())
	})
	counter("certificates_total", "Certificates taken in from the routing of votes.", func() uint64 { return n.collector.Status().Certificates })
	counter("shortcuts_total", "Those that were added up from tellers' sums.", func() uint64 { return n.collector.Status().Shortcuts })
	flag("syncing", "1 while the head is not served.", func() bool { return !view().Syncing.IsZero() })
	flag("halted", "1 if the network is bound to a block or rules that this node refuses.", func() bool { return view().Syncing.Cause == readiness.Halted })
	flag("clock_fault", "1 while a wrong clock stops signing and serving.", func() bool { return view().Syncing.Cause == readiness.Clock })
	flag("voting", "1 while this node's validators may vote.", func() bool { return view().Voting })
	flag("standby", "1 while this node's signer is out of reach, or serves another.", n.signer.Standby)
	flag("engine_up", "1 while the engine answers and has the same settings.", func() bool { return n.engineClient.Trouble() == nil })
}
