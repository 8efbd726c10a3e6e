package execution

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup"
	"github.com/larchmont-pay/larchmont/internal/execution/history"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	narrateInterval = time.Second
	// The countdown is logged each time that a quarter of what was left has gone, within these bounds.
	progressIntervalMin = 10 * time.Second
	progressIntervalMax = 10 * time.Minute
	progressInterval    = time.Minute
)

// fullestDisk looks at the home, which has the signing record, and at each store, since any may be a disk of its own.
func (n *node) fullestDisk() (fullest *rest.Disk) {
	for _, dir := range append(n.Home.StoreDirs(home.EnginePart), n.Home.DataDir(home.ConsensusPart), string(n.Home)) {
		if usage, err := n.FS.GetDiskUsage(dir); err == nil && (fullest == nil || usage.AvailBytes < fullest.FreeBytes) {
			fullest = &rest.Disk{FreeBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}
		}
	}
	return fullest
}

// describe adds to an operator's report what only the assembled node knows.
func (n *node) describe(report *rest.Handoff) {
	if n.Settings.FeeAccount != (ledger.Address{}) {
		report.FeeAccount = &n.Settings.FeeAccount
	}
	report.Mining = n.Settings.Engine.HashesPerSecond > 0 && mining{n}.Tip().Minable
	report.Disk = n.fullestDisk()
	report.Storage = new(history.Forecast(n.chain.Footprint()))
	report.Refusal, report.Warning = n.refusal.Load(), n.planWarning("DIR")
	report.NetworkFile = n.revisions.Report("DIR") // The report is public, and the home's path is not.
	if why := n.notFollowed.Load(); why != nil && *why != nil && report.NetworkFile.Newer != "" {
		report.NetworkFile.Advice += fmt.Sprintf(" (the node has not done so by itself, because %v)", *why)
	}
	report.Currency = (*rest.Currency)(n.revisions.Installed().Currency())
	if n.host.Unreachable() {
		report.Unreachable = append(report.Unreachable, string(home.EnginePart))
	}
	if contact := n.engine.Contact(); contact != nil && contact.Report.Unreachable {
		report.Unreachable = append(report.Unreachable, string(home.ConsensusPart))
	}
	if n.isolated.Load() {
		report.Isolated = n.whyStranded().Text
	}
	census := n.peers.Census()
	report.Peers.Total = census.Agreeing + census.Legacy + len(census.Differing)
	report.Peers.Agreeing, report.Peers.OldRules = census.Agreeing, census.Legacy
	report.Peers.ChosenAgreeing, report.Peers.ChosenDiffering = census.ChosenAgreeing, census.ChosenDiffering
	links := n.host.Datagrams()
	report.Peers.CongestionControl, report.Peers.DatagramLinks, report.Peers.ProtectedLinks = n.host.Congestion(), links.Reached, links.Protected
	for _, peer := range census.Differing {
		report.Peers.Differing = append(report.Peers.Differing, rest.DifferingPeer{ID: peer.ID.String(), Digest: peer.Digest})
	}
	if progress := n.syncer.Progress(); progress.Unit == catchup.Accounts && progress.Total > 0 {
		report.Sync.SnapshotShare = float64(progress.Done) / float64(progress.Total)
	}
}

// narrate logs each change between syncing and serving, and now and then where the node stands.
func (n *node) narrate(ctx context.Context) {
	serving, rule, progressAt := false, n.chain.Rule(), time.Now().Add(progressIntervalMin)
	contacts := isolation{accompaniedAt: time.Now()}
	for range await.Ticks(ctx, narrateInterval) {
		n.noteIsolation(&contacts)
		now := n.chain.Status()
		if was := serving; was != (now.Syncing.IsZero()) {
			if serving = !was; serving {
				n.Logger.Info("at the head, and serving", "head", now.Head.Ref(), "phase", now.Phase)
			} else {
				n.Logger.Warn("syncing: head reads are refused", "reason", now.Syncing)
			}
		}
		if next := n.chain.Rule(); next != rule || time.Now().After(progressAt) {
			rule, progressAt = next, time.Now().Add(n.logProgress(n.api.Handoff()))
		}
	}
}

func (n *node) logProgress(now *rest.Handoff) (next time.Duration) {
	log := n.Logger.With("height", now.Sync.Height, "peers", now.Peers.Total, "waiting_transfers", now.PoolTransfers)
	for _, warning := range now.ReachWarnings() {
		n.Logger.Warn(warning)
	}
	switch {
	case now.Warning != "": // It explains the rest, which would each point at another cause.
		log.Warn(cmp.Or(n.planWarning(n.Home), now.Warning))
		return progressIntervalMin
	case now.Sync.Syncing:
		log.Info("still syncing", "reason", now.Sync.Reason)
		return progressIntervalMin
	case now.Isolated != "":
		log.Warn("new transfers are refused", "reason", now.Isolated)
		return progressIntervalMin
	case now.Work.Stalled:
		log.Warn("the miners seem to have quit; see the runbook", "total_work", now.Work.TotalWork)
	case now.Work.ExpectedAtMs != nil:
		left := n.Clock.Until(*now.Work.ExpectedAtMs)
		log.Info("counting down to the handoff", "expected_in", left.Round(time.Second), "total_work", now.Work.TotalWork, "threshold", *now.Threshold)
		return min(max(left/4, progressIntervalMin), progressIntervalMax)
	case now.Phase == rest.PhaseStaked:
		log.Info("following the chain", "finalized", now.Sync.FinalizedHeight)
	default:
		log.Info("following the chain", "phase", now.Phase, "total_work", now.Work.TotalWork)
	}
	return progressInterval
}

func (n *node) registerMetrics() {
	n.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), standing{n})
}

// standing collects where the node stands from one report, so that its gauges agree with each other.
type standing struct{ *node }

func (standing) Describe(chan<- *prometheus.Desc) {} // Which gauges exist depends on the phase.

func (s standing) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("larchmont_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	now, status := s.api.Handoff(), s.chain.Status()
	build := prometheus.NewDesc("larchmont_build_info", "Always 1; the labels name the build.",
		nil, prometheus.Labels{"version": process.Version(), "commit": process.Commit()})
	out <- prometheus.MustNewConstMetric(build, prometheus.GaugeValue, 1)
	gauge("syncing", "1 while head reads are refused.", flag(now.Sync.Syncing))
	gauge("halted", "1 if the node has stopped serving and needs its operator.", flag(status.Halted != ""))
	gauge("plan_missed", "1 if peers say that the handoff has settled under other settings.", flag(now.Warning != ""))
	gauge("network_file_sequence", "The number of the installed network file.", float64(now.NetworkFile.Sequence))
	gauge("network_file_twins", "Signed network files that share the highest number.", float64(len(now.NetworkFile.Twins)))
	if newer := now.NetworkFile.Newer; newer != "" {
		desc := prometheus.NewDesc("larchmont_network_file_newer", "1 for the newest signed file, if it is not installed.",
			nil, prometheus.Labels{"file": newer})
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, 1)
	}
	gauge("clock_jumps", "Steps of the clock by over 2 s, and suspensions, since the engine started.", float64(status.ClockJumps))
	gauge("upgraded", "0 on the old rules.", flag(now.Rules == rest.RulesUpgraded))
	gauge("phase", "0 for work, 1 for handoff, 2 for staked.", flag(status.Phase != handoff.PhaseWork)+flag(status.Phase == handoff.PhaseStaked))
	gauge("head_height", "The height of the best block.", float64(status.Head.Height))
	gauge("head_time_seconds", "The time of the best block.", seconds(status.Head.TimeMs))
	gauge("total_work", "The cumulative work of the best chain.", float64(now.Work.TotalWork))
	gauge("work_per_second", "The rate at which recent mined blocks added work.", now.Work.PerSecond)
	gauge("pool_transfers", "Transfers waiting for a block.", float64(now.PoolTransfers))
	gauge("pool_full_ratio", "How full the mempool is, counting memos, bundles and memory. At 1 clients hear busy.", s.pool.Fullness())
	gauge("pool_transfers_max", "The most transfers that may wait.", float64(s.Settings.Engine.PoolTransfers))
	gauge("unreachable_parts", "How many of the node's two processes peers cannot dial.", float64(len(now.Unreachable)))
	gauge("peer_id_copied", "1 while another running node has this one's peer id.", flag(now.Copy != nil))
	gauge("engine_peers", "The engine's peers.", float64(now.Peers.Total))
	gauge("engine_isolated", "1 while transfers are refused because only the consensus process has peers.", flag(now.Isolated != ""))
	gauge("engine_peers_old_rules", "The engine's peers on the old rules.", float64(now.Peers.OldRules))
	gauge("engine_peers_differing", "Upgraded peers with other handoff settings.", float64(len(now.Peers.Differing)))
	if status.Finalized != nil {
		gauge("finalized_height", "The height of the finalized block.", float64(status.Finalized.Height))
		gauge("finalized_time_seconds", "The time of the finalized block.", seconds(status.Finalized.TimeMs))
	}
	if now.Threshold != nil {
		gauge("threshold", "The cumulative work that ends mining.", float64(*now.Threshold))
	}
	if now.Work.ExpectedAtMs != nil {
		gauge("handoff_expected_time_seconds", "When the present work rate reaches the threshold.", seconds(*now.Work.ExpectedAtMs))
	}
	if now.Disk != nil {
		gauge("disk_free_bytes", "The least free space on a disk that holds the home or a store.", float64(now.Disk.FreeBytes))
	}
	gauge("history_bytes", "The disk that the blocks held take, with their indexes and spare copies.", float64(now.Storage.HistoryBytes))
	gauge("history_from_height", "The oldest block held. On an archive it falls to 0.", float64(status.HistoryFrom))
	gauge("consensus_up", "1 if the consensus process has reported lately.", flag(now.Consensus != nil && now.Consensus.Up))
	if c := now.Consensus; c != nil {
		collectKeyFaults(out, c.KeyFaults)
	}
	if c := now.Consensus; c != nil && c.TotalStake > 0 {
		gauge("consensus_mismatch", "1 if the two processes have different settings.", flag(c.Mismatch != ""))
		if c.Slot > 0 { // Nobody votes before the beacon chain starts, and that should raise no alert.
			gauge("stake_online_ratio", "The share of stake that has voted lately.", float64(c.OnlineStake)/float64(c.TotalStake))
		}
		gauge("stake_signalled_ratio", "The share of stake with this node's handoff settings.", float64(c.SignalledStake)/float64(c.TotalStake))
		gauge("rules_version", "The version of the rules in force.", float64(c.Versions.InForce))
		gauge("stake_ready_ratio", "The share of stake that is ready for the next rules.",
			float64(c.Versions.ReadyStake)/float64(c.TotalStake))
		gauge("program_too_old", "1 from the notice of rules that this program does not know.",
			flag(c.Versions.Warning() != ""))
		gauge("finality_lag_slots", "Slots since the finalized beacon block.", float64(c.Slot)-float64(c.FinalizedSlot))
		collectClock(gauge, c)
		gauge("payload_refused", "1 while this node refuses a payload of the open round. One faulty proposer can cause that.",
			flag(c.Up && c.Dispute != nil && c.Dispute.Refused != nil))
		gauge("block_disputed", "1 while a stalled round's votes are split, or over a third of the stake backs a payload that this node refuses.",
			flag(c.SeriousDispute() != ""))
		collectLatency(out, c)
	}
}

// collectLatency names no more validators than the report does, which is twenty.
func collectLatency(out chan<- prometheus.Metric, c *rest.Consensus) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("larchmont_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	for _, wait := range c.Latency.Stages {
		for statistic, ms := range map[string]uint64{"median": wait.MedianMs, "p90": wait.P90Ms, "max": wait.MaxMs} {
			gauge("stage_wait_seconds", "The time that the latest finalized blocks spent in each stage.",
				seconds(ms), prometheus.Labels{"stage": wait.Stage, "statistic": statistic})
		}
	}
	for lag, laggards := range c.Latency.ByLag() {
		gauge("stake_lagging_ratio", "The share of stake whose votes are late, or absent.",
			float64(laggards.Stake)/float64(c.TotalStake), prometheus.Labels{"lag": lag})
		for _, key := range laggards.Keys {
			gauge("validator_lagging", "1 for the ten late validators with the most stake, and the ten absent.",
				1, prometheus.Labels{"lag": lag, "validator": hex.EncodeToString(key)})
		}
	}
}

func collectKeyFaults(out chan<- prometheus.Metric, faults []rest.KeyFault) {
	keys := map[string]int{}
	for _, fault := range faults {
		keys[fault.Fault] = fault.Keys
	}
	desc := prometheus.NewDesc("larchmont_validator_key_faults", "Validator keys with each fault.",
		[]string{"fault"}, nil)
	for _, kind := range rest.KeyFaultKinds() {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(keys[kind]), kind)
	}
}

func seconds(timeMs uint64) float64 { return float64(timeMs) / 1000 }

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

func collectClock(gauge func(name, help string, value float64), c *rest.Consensus) {
	gauge("clock_offset_seconds", "How far the clock seems to be ahead of the peers'.", float64(c.ClockOffsetMs)/1000)
	if s := c.TimeServers; s != nil {
		gauge("time_servers_ok", "1 if over half of the time servers answered when last asked, with a time within 2 s of the clock.", flag(s.MostAnswer()))
	}
}
