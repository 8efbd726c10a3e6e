package httpapi

import (
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// contactAgeMax is a few of the consensus process's reporting intervals.
	contactAgeMax = 3 * time.Second
	// workSampleMax blocks measure the work rate to about 6%.
	workSampleMax = 256
	// stallIntervals is a wait, in mean block intervals, that steady miners leave once in three million blocks.
	stallIntervals = 15
	stallSampleMin = 8
)

func rulesOf(settings *network.Handoff) string {
	if settings == nil {
		return rest.RulesLegacy
	}
	return rest.RulesUpgraded
}

func thresholdOf(settings *network.Handoff) *ledger.Work {
	if settings == nil || settings.Threshold == 0 {
		return nil
	}
	return &settings.Threshold
}

func terminalOf(now *query.Status) *rest.Terminal {
	if now.Terminal == nil {
		return nil
	}
	return &rest.Terminal{Height: now.Terminal.Height, Hash: now.Terminal.Hash(), Settled: now.Phase == handoff.PhaseStaked}
}

func headerRef(view query.View, header *ledger.Header) *rest.BlockRef {
	return new(refOf(&query.BlockTag{View: view, Hash: header.Hash(), Header: *header}))
}

func (s *Server) getStatus(c *call) error {
	recency := s.awaitHead(c, statusWait)
	return c.answer(c.UrgentTurn, func(w http.ResponseWriter) error { return s.writeStatus(w, recency) })
}

func (s *Server) writeStatus(w http.ResponseWriter, recency query.Recency) error {
	now, settings := s.Chain.Status(), s.Chain.Settings()
	status := rest.Status{
		TimeMs:  s.Clock.NowMs(),
		ChainID: s.Chain.ChainID(), Rules: rulesOf(settings), Phase: string(now.Phase), Syncing: !now.Syncing.IsZero() || !recency.Doubt.IsZero(),
		Threshold: thresholdOf(settings), MinFee: s.Pool.MinFee(),
		Version: s.version, ProtocolVersion: now.Head.Version.Number(), SuggestedFee: s.suggestedFee(recency),
		Notice: s.notice(),
	}
	if settings != nil && settings.Beacon != nil {
		status.SlotMs, status.EpochSlots = &settings.Beacon.SlotMs, &settings.Beacon.EpochSlots
	}
	if !status.Syncing {
		status.Head, status.TotalWork, status.Terminal = headerRef(query.ViewHead, &now.Head), &now.Head.TotalWork, terminalOf(&now)
		status.Stale = !recency.Sure()
	}
	if now.NamesFinal && now.Finalized != nil {
		// Work ends at the terminal block, so its total is as final as that is.
		status.TotalWork, status.Terminal = &now.Finalized.TotalWork, terminalOf(&now)
		if !recency.OutOfTouch {
			status.Finalized, status.Age = headerRef(query.ViewFinalized, now.Finalized), s.ageOf(query.ViewFinalized, now.Finalized.TimeMs)
		}
	}
	return writeJSON(w, http.StatusOK, &status)
}

// suggestedFee is the minimum at a node that is not getting the network's blocks. Transfers that those have carried
// still wait in its mempool, and look like a backlog. One late block is no such case, or in an overload the suggestion would flap.
func (s *Server) suggestedFee(recency query.Recency) ledger.Amount {
	elsewhere := recency.Doubt.Cause == readiness.Plan
	if !recency.Leased || elsewhere || recency.OutOfTouch && recency.Overdue >= rest.HeadWait {
		return s.Pool.MinFee()
	}
	return s.Pool.SuggestedFee()
}

func (s *Server) notice() *rest.Notice {
	contact := s.Contact()
	if contact == nil || contact.Report.Versions.ChangeAtMs == nil {
		return nil
	}
	return &rest.Notice{Version: contact.Report.Versions.InForce + 1, AtMs: *contact.Report.Versions.ChangeAtMs}
}

func (s *Server) getReady(w http.ResponseWriter, _ *http.Request) error {
	if reason := s.whyUnfit(); !reason.IsZero() {
		return rest.NewProblem(rest.CodeSyncing, "this node is not ready: %s; `larchmont handoff status` gives the remedy", reason)
	}
	return writeJSON(w, http.StatusOK, &rest.Ready{Ready: true})
}

// whyNotReady asks both layers, and goes by the lease, so that one late block takes no node out of service.
// A legacy node is only an engine, and so is one whose validators have left.
func (s *Server) whyNotReady() readiness.Reason {
	now, settings, contact := s.Chain.Status(), s.Chain.Settings(), s.Contact()
	why := now.Syncing
	if why.IsZero() && s.WhyStranded != nil {
		why = s.WhyStranded()
	}
	if recency := s.recency(); why.IsZero() && recency.AlwaysLate {
		why = recency.Doubt
	}
	switch {
	case !why.IsZero() || settings == nil || settings.Deserted && now.Phase == handoff.PhaseWork:
	case contact == nil || !s.consensus(contact).Up:
		return readiness.OtherLayer.Because("its consensus process is not running")
	case contact.Mismatch != nil:
		return readiness.OtherLayer.Because(contact.Mismatch.Error())
	case contact.Report.AwaitsGenesis && now.Phase == handoff.PhaseWork: // That may take days, in which the node serves.
	case !contact.Report.Syncing.IsZero():
		return contact.Report.Syncing.Cause.Because("its consensus process is syncing: " + contact.Report.Syncing.Text)
	case contact.Report.NotFinalizing != "":
		return readiness.Starting.Because("its validators may not finalize yet: " + contact.Report.NotFinalizing)
	}
	return why
}

func (s *Server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	s.scrape.ServeHTTP(w, r)
	return nil
}

func (s *Server) getHandoff(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, s.Handoff())
}

// Handoff is the answer to GET /v1/handoff.
func (s *Server) Handoff() *rest.Handoff {
	now, settings := s.Chain.Status(), s.Chain.Settings()
	if recency := s.recency(); recency.Overdue >= statusWait || recency.AlwaysLate {
		now.Syncing = recency.Doubt
	}
	report := &rest.Handoff{
		ChainID: s.Chain.ChainID(), Rules: rulesOf(settings), Phase: string(now.Phase), TimeMs: s.Clock.NowMs(),
		Digest: settings.Digest(), Threshold: thresholdOf(settings), Terminal: terminalOf(&now),
		PoolTransfers: s.Pool.Len(), Consensus: s.consensus(s.Contact()), Copy: s.copyOfHome(),
		Sync: rest.SyncProgress{
			Syncing: !now.Syncing.IsZero(), Cause: string(now.Syncing.Cause), Reason: s.trueCause(now.Syncing).Text,
			Height: now.Tip.Height, OldestHeight: now.HistoryFrom,
		},
		Peers: rest.PeerCensus{Differing: []rest.DifferingPeer{}},
	}
	if settings != nil && !settings.TerminalHash.IsZero() {
		report.TerminalHash = &settings.TerminalHash
	}
	if now.Finalized != nil {
		report.Sync.FinalizedHeight = now.Finalized.Height
	}
	if now.Target != nil {
		report.Sync.TargetHeight = now.Target.Height
	}
	if now.Terminal != nil {
		report.Work = s.sampleWork(now.Terminal, now.Terminal.TimeMs, report.Digest)
	} else {
		report.Work = s.sampleWork(&now.Head, report.TimeMs, report.Digest)
	}
	if work := &report.Work; report.Threshold != nil && report.TerminalHash == nil && *report.Threshold > work.TotalWork && work.PerSecond > 0 && !work.Stalled {
		work.ExpectedAtMs = new(report.TimeMs + uint64(1000*float64(*report.Threshold-work.TotalWork)/work.PerSecond))
	}
	s.Describe(report)
	return report
}

// sampleWork measures up to untilMs and not just to the last block, so that the rate falls when
// miners quit. It leaves out the wait for block 1, which only says when they were started, and pauses that have ended.
func (s *Server) sampleWork(last *ledger.Header, untilMs uint64, digest wire.Hash) rest.WorkProgress {
	work := rest.WorkProgress{TotalWork: last.TotalWork, Difficulty: last.Difficulty, LastBlockMs: last.TimeMs}
	first := *last
	var waits []blockWait
	for work.SampleBlocks < workSampleMax && first.Height > 1 {
		parent, held := s.Chain.Header(first.Parent)
		if !held {
			break
		}
		work.SampleBlocks++
		waits = append(waits, blockWait{first.TimeMs - parent.TimeMs, max(first.Difficulty, parent.Difficulty)})
		if first.Signals(wire.Hash{}) {
			work.OldRulesBlocks++
		}
		if first.Signals(digest) {
			work.AgreeingBlocks++
		}
		first = parent
	}
	if work.SampleBlocks > 0 {
		work.SampleMs = max(untilMs, last.TimeMs) - first.TimeMs - pausedMs(waits, last.TotalWork-first.TotalWork)
		work.PerSecond = 1000 * float64(last.TotalWork-first.TotalWork) / float64(work.SampleMs)
		meanIntervalMs := (last.TimeMs - first.TimeMs) / uint64(work.SampleBlocks)
		work.Stalled = work.SampleBlocks >= stallSampleMin && untilMs > last.TimeMs+stallIntervals*meanIntervalMs
	}
	return work
}

func (s *Server) consensus(contact *engine.Contact) *rest.Consensus {
	if contact == nil {
		return nil
	}
	age, r := time.Since(contact.At), &contact.Report
	consensus := &rest.Consensus{
		Up: contact.Within(contactAgeMax), ReportedAtMs: s.Clock.NowMs() - uint64(age.Milliseconds()),
		Syncing: r.Syncing.Text, SyncingCause: string(r.Syncing.Cause),
		Slot: r.Slot, HeadSlot: r.HeadSlot, FinalizedSlot: r.FinalizedSlot, Era: r.Era, Round: r.Round,
		Validators: r.Validators, TotalStake: r.TotalStake, OnlineStake: r.OnlineStake, SignalledStake: r.SignalledStake,
		Keys: r.Keys, ActiveKeys: r.ActiveKeys, Peers: r.Peers, ClockOffsetMs: r.ClockOffsetMs, TimeServers: r.TimeServers,
		KeyFaults: r.KeyFaults, Versions: r.Versions,
		TooOld: r.Versions.Warning(), NotFinalizing: r.NotFinalizing, Latency: r.Latency,
	}
	if r.Dispute != nil && s.Chain.Status().Phase == handoff.PhaseStaked { // Until then the cause may be a missed plan.
		consensus.Dispute = r.Dispute
	}
	if contact.Mismatch != nil {
		consensus.Mismatch = contact.Mismatch.Error()
	}
	return consensus
}
