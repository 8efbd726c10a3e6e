package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/latency"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const latencyLogInterval = time.Minute

// timeVotes takes a verified aggregate, and whether that is a participation sample.
func (n *node) timeVotes(vote beacon.Vote, sample bool) {
	committee, s := n.driver.View().Verifier.Newest(), vote.Statement
	if s.Kind == beacon.Notarize && s.Position.Era == committee.Era && committee.IsQuorum(vote.Signers) {
		n.stages.Ended(n.Clock.NowMs(), s.Block, latency.Notarization)
	}
	n.attendance.Count(vote, committee, sample)
}

func (n *node) latency() (report rest.Latency) {
	n.stages.Describe(&report)
	n.lags().Describe(&report)
	return report
}

// lags calls nobody late in a serious dispute, where each side has voted promptly for its own block.
func (n *node) lags() latency.Lags {
	if dispute := n.dispute(); dispute != nil && dispute.Serious {
		return n.attendance.Lags().WithoutLate()
	}
	return n.attendance.Lags()
}

// logLatency leaves a record from which a slow hour can be explained afterwards. It runs until ctx ends.
func (n *node) logLatency(ctx context.Context) {
	for await.Sleep(ctx, latencyLogInterval) {
		report := n.latency()
		figures := []any{"blocks", report.Blocks, "by_backups", report.BackupBlocks, "late", report.Late.Validators, "absent", report.Absent.Validators}
		for _, wait := range report.Stages {
			figures = append(figures, wait.Stage, fmt.Sprintf("%d/%d/%d", wait.MedianMs, wait.P90Ms, wait.MaxMs))
		}
		if report.Blocks > 0 {
			n.Logger.Info("the wait by stage, as median/p90/max in ms", figures...)
		}
	}
}
