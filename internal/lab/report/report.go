// Package report writes a checked rehearsal as report.json, and as a report.html that stands alone.
package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

//go:embed report.html
var pageTemplate string

// Write puts both files in dir, and slow-nodes.log if any node was slow to catch up.
func Write(dir string, rec *record.Record, report *check.Report) error {
	data, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	layout, err := template.New("report").Funcs(template.FuncMap{"seconds": seconds}).Parse(pageTemplate)
	if err != nil {
		return err
	}
	var page bytes.Buffer
	run := newTimeline(rec)
	if err := layout.Execute(&page, map[string]any{
		"Report": report, "Scenario": rec.Setup.Scenario, "Faults": run.faults(), "Tree": run.tree(),
		"Charts": []chart{run.waits(report), run.heights(), run.catchUp(), run.cores(), run.memory(), run.sending()},
	}); err != nil {
		return err
	}
	return errors.Join(
		os.MkdirAll(dir, 0o755),
		writeSlowNodes(filepath.Join(dir, "slow-nodes.log"), rec.Nodes),
		os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "report.html"), page.Bytes(), 0o644))
}

// writeSlowNodes sets out the logs that the record kept, the slowest node's first.
func writeSlowNodes(path string, nodes []record.Node) error {
	slow := slices.DeleteFunc(slices.Clone(nodes), func(n record.Node) bool { return n.SlowSync == nil })
	if len(slow) == 0 {
		return os.RemoveAll(path)
	}
	tookMs := func(n record.Node) int64 { return n.SlowSync.UntilMs - n.SlowSync.FromMs }
	slices.SortStableFunc(slow, func(a, b record.Node) int { return cmp.Compare(tookMs(b), tookMs(a)) })
	var text bytes.Buffer
	for _, n := range slow {
		fmt.Fprintf(&text, "=== node %d said syncing for %s, from %s\n%s\n%s\n", n.Index, seconds(tookMs(n)),
			time.UnixMilli(n.SlowSync.FromMs).UTC().Format(time.RFC3339), n.SlowSync.EngineLog, n.SlowSync.ConsensusLog)
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func seconds(ms int64) string { return fmt.Sprintf("%.2f s", float64(ms)/1000) }

// Summarize prints the report for a terminal.
func Summarize(out io.Writer, r *check.Report) {
	for _, name := range slices.Sorted(maps.Keys(r.Promises)) {
		promise, verdict := r.Promises[name], "held"
		if !promise.Held {
			verdict = fmt.Sprintf("BROKEN %d times", promise.Broken)
		}
		fmt.Fprintf(out, "%-15s %s (%d checked)\n", name, verdict, promise.Checked)
		for _, violation := range promise.Violations {
			fmt.Fprintln(out, "    "+violation)
		}
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(out, "VOID:", problem)
	}
	for _, miss := range r.Missed {
		fmt.Fprintln(out, "MISSED:", miss)
	}
	fmt.Fprintf(out, "wait p50 %s, p99 %s, max %s; handoff gap %s; longest silence %s\n",
		seconds(r.Wait.P50), seconds(r.Wait.P99), seconds(r.Wait.Max), seconds(r.HandoffGapMs), seconds(r.LongestSilenceMs))
	fmt.Fprintf(out, "%d transfers: %d finalized, %d rejected, %d invalid, %d unresolved\n",
		r.Transfers.Sent, r.Transfers.Finalized, r.Transfers.Rejected, r.Transfers.Invalid, r.Transfers.Unresolved)
	fmt.Fprintf(out, "%d terminal candidates, %d shadow blocks, caught up %d blocks in %s; gossip %d/%d/%d ms\n",
		r.TerminalCandidates, r.ShadowBlocks, r.CatchUp.Blocks, seconds(r.CatchUp.Ms), r.Gossip.P5, r.Gossip.P50, r.Gossip.P95)
	fmt.Fprintf(out, "recovery %s; slowest returner served after %s; idle syncing %s\n",
		seconds(r.RecoveryMs), seconds(r.CatchUp.WorstMs), seconds(r.IdleSyncingMs))
	fmt.Fprintf(out, "carried %.0f/s; obeying Retry-After: %s; ignoring it: %s\n", r.CarriedPerS, describeMerchants(r.Patient), describeMerchants(r.Impatient))
	fmt.Fprintln(out, "a node, whole run:", describeCost(r.NodeCost))
	for _, level := range r.Levels {
		fmt.Fprintf(out, "staked, %g/s for %d s: carried %.0f/s; wait p99 %s; %s\n",
			level.Rate, (level.UntilMs-level.FromMs)/1000, level.CarriedPerS, seconds(level.Wait.P99), describeCost(level.NodeCost))
	}
	fmt.Fprintf(out, "%s on %d nodes: %s\n", r.Name, r.Nodes, r.Verdict)
}

func describeMerchants(m check.Merchants) string {
	return fmt.Sprintf("wait p99 %s, %.2f posts a transfer", seconds(m.Wait.P99), float64(m.Posts)/float64(max(m.Transfers, 1)))
}

func describeCost(c check.NodeCost) string {
	return fmt.Sprintf("%.3f cores (max %.3f), %d MB (%d), KB/s in %.0f (%.0f) and out %.0f (%.0f)",
		c.CoresP50, c.CoresMax, c.RSSMBP50, c.RSSMBMax, c.KBPerS.InP50, c.KBPerS.InMax, c.KBPerS.OutP50, c.KBPerS.OutMax)
}
