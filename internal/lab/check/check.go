package check

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// violationsShown keeps a report readable when one bug breaks a promise thousands of times.
const violationsShown = 10

// Report is report.json.
type Report struct {
	Verdict string `json:"verdict"` // "pass", "fail" or "interrupted".
	Name    string `json:"name"`
	Commit  string `json:"commit"`
	Nodes   int    `json:"nodes"`
	Hosts   int    `json:"hosts"`

	Promises map[string]*Promise `json:"promises"`
	// Problems void the run: a load that fell short, a fault that never bit, a missing record.
	Problems []string `json:"problems,omitempty"`
	// Missed lists the scenario's expectations that were not met.
	Missed []string `json:"missed,omitempty"`

	Figures

	timings []timing
}

// Outcomes yields the arrival and the wait of each valid, funded transfer that had an outcome.
func (r *Report) Outcomes(yield func(arrivalMs, waitMs int64) bool) {
	for _, t := range r.timings {
		if t.ordinary && t.outcomeMs != 0 && !yield(t.arrivalMs, t.outcomeMs-t.arrivalMs) {
			return
		}
	}
}

// Passed reports whether the verdict is "pass".
func (r *Report) Passed() bool { return r.Verdict == "pass" }

// Promise is the outcome of one check.
type Promise struct {
	Held    bool `json:"held"`
	Checked int  `json:"checked"`
	Broken  int  `json:"broken,omitempty"`
	// Violations describes the first few.
	Violations []string `json:"violations,omitempty"`
}

// require counts one observation, and a violation unless ok.
func (p *Promise) require(ok bool, format string, args ...any) bool {
	p.Checked++
	if !ok {
		if p.Broken++; p.Broken <= violationsShown {
			p.Violations = append(p.Violations, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

// Run checks a record. With promisesOnly, the expected waits and gap are not held against it,
// and the ceilings on recovering are [busyFactor] times as high.
func Run(rec *record.Record, promisesOnly bool) *Report {
	r := index(rec)
	report := &Report{
		Verdict: "pass", Name: rec.Setup.Name, Commit: rec.Setup.Commit, Nodes: len(rec.Setup.Nodes), Hosts: len(rec.Hosts),
		Promises: map[string]*Promise{}, Figures: r.measure(), timings: r.timings,
	}
	if slices.ContainsFunc(rec.Hosts, func(h record.Host) bool { return slices.Contains(h.Problems, record.Interrupted) }) {
		report.Verdict, report.Problems = "interrupted", []string{record.Interrupted + ", so no promise was judged"}
		return report
	}
	for _, c := range []struct {
		name string
		// begun has what was found as the transfers streamed past.
		begun  Promise
		finish func(*Promise)
	}{
		{"final", r.final, r.checkFinal},
		{"one_terminal", Promise{}, r.checkOneTerminal},
		{"once", r.once, r.checkOnce},
		{"conserved", Promise{}, r.checkConserved},
		{"outcome", r.outcome, r.checkExpiries},
		{"live", r.live, r.checkLive},
		{"labelled", r.labelled, r.checkLabelled},
		{"no_double_vote", Promise{}, r.checkNoDoubleVote},
	} {
		promise := &c.begun
		c.finish(promise)
		if promise.Checked == 0 {
			promise.Violations = []string{"the record holds nothing to check this by"}
		}
		promise.Held = len(promise.Violations) == 0
		report.Promises[c.name] = promise
		if !promise.Held {
			report.Verdict = "fail"
		}
	}
	report.Problems = r.problems(report.Figures)
	report.Missed = missed(rec.Setup.Expect, report.Figures, promisesOnly)
	if len(report.Problems)+len(report.Missed) > 0 {
		report.Verdict = "fail"
	}
	return report
}
