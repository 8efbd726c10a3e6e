//go:build planted

package consensus

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// plantedBug is a change to the production source, which the compiler sees through an overlay, so
// that the node carries no switches for tests.
type plantedBug struct {
	name, file, sound, bug string
	breaks                 []string // The promises, any of which it may be seen to break first.
}

func plantedBugs() []plantedBug {
	const core, startup = "internal/consensus/core/", "internal/consensus/startup/"
	return []plantedBug{
		{
			"a quorum one vote short", "protocol/beacon/set.go",
			"c.Total() - c.Total()/3 }", "c.Total() - c.Total()/3 - 1 }", []string{"final", "no_double_vote"},
		},
		{
			"a quorum one vote long", "protocol/beacon/set.go",
			"c.Stake(picked) >= c.Quorum()", "c.Stake(picked) > c.Quorum()", []string{"live"},
		},
		{"finalizing after mixed votes", core + "vote.go", "if mixed ||", "if mixed && false ||", []string{"no_double_vote"}},
		{"sending before the sync", core + "vote.go", "= safety, true", "= safety, false", []string{"durable"}},
		{"calling a block final before the sync", core + "certificates.go", "save.Sync = true", "", []string{"durable"}},
		{
			"no restart rule", startup + "gate.go",
			"case g.eraIsFresh():", "case true:", []string{"no_double_vote"},
		},
		{
			"resuming on a stale certificate", startup + "gate.go",
			"|| statement.Slot < g.freshSlot ", "", []string{"no_double_vote"},
		},
		{"no here votes", core + "vote.go", "c.mayVote(beacon.Here, cs.position) {", "false {", []string{"live", "labelled"}},
		{"never sending a notarize again", core + "vote.go", "c.sign(Sign{Statement: opening, Again: true, Except: c.gate.SittingOut(beacon.Notarize), Certificate: cs.highest})", "", []string{"live"}},
		{
			"notarizing only the first opener", core + "vote.go",
			"!ready || slices.Contains(v.notarized, opener) ||", "!ready || len(v.notarized) > 0 ||", []string{"live"},
		},
		{"finalizing past the boundary", core + "certificates.go", "c.finalize(boundary, proof)", "c.finalize(n, proof)\nboundary = n", []string{"final"}},
		{"reading an engine's error as valid", core + "head.go", "case e.Verdict == ledger.Valid:", "case e.Verdict == ledger.Valid, e.Verdict == ledger.NoVerdict:", []string{"validated"}},
		{
			"taking the engine's word for a terminal block", core + "head.go",
			"c.checkTransition(n, e.Terminal); err != nil {", "c.checkTransition(n, e.Terminal); err != nil && false {", []string{"validated"},
		},
		{"holding a pending block invalid", core + "head.go", "n.judge(pending)", "n.judge(rejected)", []string{"live"}},
		{"serving the head through any silence", startup + "lease.go", "SilenceSlots = beacon.FreshSlots", "SilenceSlots = 800", []string{"labelled"}},
		{
			"not starting afresh after a jump", startup + "clock.go",
			"sleptMs\n\tg.doubtClock()\n", "sleptMs\n\tt.confirmed = t.confirmed && t.driftMs <= ClockToleranceMs\n", []string{"no_double_vote", "labelled", "live"},
		},
		{
			"proposing on a clock that nobody has confirmed", startup + "gate.go",
			"g.mayBind() && fresh &&", "g.MaySign() && !g.Listening() && fresh &&", []string{"clocks", "no_double_vote"},
		},
		{
			"going on behind a certified block", startup + "clock.go",
			"return g.trust.certifiedMs > g.nowMs+ClockToleranceMs", "return false", []string{"clocks"},
		},
		{"following a shared jump ahead at once", startup + "clock.go", "t.driftMs > ClockToleranceMs || ", "", []string{"clocks"}},
		{"taking a restart for a reboot", startup + "clock.go", "t.driftMs = past.DriftMs", "", []string{"clocks", "live"}},
		{"taking any answer of the time servers", startup + "clock.go", "max(t.knownMs, reachedMs)", "g.nowMs", []string{"clocks"}},
		{"believing a gap of years", startup + "clock.go", "!t.vouched && !launching", "false && launching", []string{"clocks"}},
		{"believing a gap of years in a storm", startup + "clock.go", "!t.vouched && !launching", "false && launching", []string{"clocks"}},
		{"following a shared jump in a storm", startup + "clock.go", "t.driftMs > ClockToleranceMs || ", "", []string{"clocks"}},
		{
			"barring every slot before the last one proposed", core + "proposed.go",
			"r.First <= turn && turn <= r.Last", "turn <= r.Last", []string{"live"},
		},
		{
			"forgetting the slots proposed ahead of time", core + "proposed.go",
			"r.First <= turn && turn <= r.Last", "r == p[len(p)-1] && turn == r.Last", []string{"no_double_vote"},
		},
		{
			"keeping a head from the future", core + "head.go",
			"n.validated && timely(n)", "n.validated && c.isDue(n)", []string{"clocks", "live"},
		},
		{
			"admitting an opener without its notarization", core + "blocks.go",
			"if held == nil {\n\t\t\treturn nil", "if held == nil {\n\t\t\treturn block",
			[]string{"final", "live", "valid"}, // Peers may refuse the offer of such a block first.
		},
		{
			"admitting an opener on a rival's notarization", core + "blocks.go", "if held == nil {",
			"if held == nil && parent.header.Position.Less(c.certificates.position) {\nreturn block\n}\nif held == nil {",
			[]string{"final"},
		},
		{
			"two blocks in one turn", core + "propose.go",
			"v.proposed.has(proposal.Turn) ||", "v.proposed.has(proposal.Turn) && proposal.Turn != c.head.timing.ReadyIn ||",
			[]string{"no_double_vote"},
		},
		{"keeping windows from a fast clock", core + "turns.go", "if turn < c.turn {", "if false {", []string{"live"}},
		{
			"deleting forks that were voted for", core + "blocks.go",
			"if len(c.tree.tips) <= tipsMax {\n\t\treturn\n\t}",
			"for _, tip := range slices.Clone(c.tree.tips) {\n" +
				"c.out.Save.Abandoned = append(c.out.Save.Abandoned, c.tree.trim(tip, func(n *node) bool {\n" +
				"return !n.voted || n == c.head || n == c.wanted || n == c.certificates.closed })...)\n}",
			[]string{"kept"},
		},
		{"syncing no waiver", core + "waiver.go", "c.saveRecord() //", "c.sign(Sign{Statement: statement, Except: c.gate.Unrecorded()})\nreturn\n//", []string{"durable"}},
		{"slashing a lone offender", "internal/consensus/registry/slashing.go", "&& !s.showsFork(evidence) {", "&& false {", []string{"no_double_vote"}},
		{"keeping a refund", "internal/consensus/registry/apply.go", "t.owe(request.Payer, request.Amount)", "", []string{"conserved"}},
		{"offering nothing", core + "core.go", "c.maybeOffer()", "", []string{"live"}},
		{"offering a block only once", core + "seats.go", "(s.toldIn == now || !overdue)", "(true || !overdue)", []string{"live"}},
		{"fetching no offered block", core + "seats.go", "c.out.Relay = c.fetch(header.Hash())", "", []string{"live"}},
	}
}

// Networks still run the oldest rules, which slash more. These are the bugs that could cost a stake there, and those that
// the rules of voting, of offers and of notarized parents guard against.
func TestPlantedBugsAreCaughtUnderTheOldestRules(t *testing.T) {
	others := []string{
		"never sending a notarize again", "notarizing only the first opener", "finalizing past the boundary",
		"holding a pending block invalid", "admitting an opener without its notarization", "deleting forks that were voted for",
		"offering nothing", "offering a block only once", "fetching no offered block",
	}
	wantCaught(t, OldestVersion, slices.DeleteFunc(plantedBugs(), func(p plantedBug) bool {
		return !slices.Contains(p.breaks, "no_double_vote") && !slices.Contains(others, p.name) || p.name == "slashing a lone offender"
	}))
}

func TestPlantedBugsAreCaught(t *testing.T) { wantCaught(t, ledger.NewestVersion, plantedBugs()) }

func wantCaught(t *testing.T, version ledger.Version, bugs []plantedBug) {
	// Storms seldom come upon these, so each has a story that always does, under the same audit.
	under := fmt.Sprintf("/version_%d", version.Number()) // See [underEachVersion].
	stories := map[string]string{
		"proposing on a clock that nobody has confirmed":  "TestANodeThatIsAloneOnAFastClockProposesNothing" + under,
		"forgetting the slots proposed ahead of time":     "TestANodeThatSignedAheadTwiceUsesNeitherTurnAgain" + under,
		"two blocks in one turn":                          "TestAProposerWhoseParentLosesDoesNotUseItsTurnAgain" + under,
		"taking any answer of the time servers":           "TestOneFastClockFinalizesNothing",
		"believing a gap of years":                        "TestOneFastTimeSourceDoesNotHaltTheChain",
		"following a shared jump ahead at once":           "TestOneFastTimeSourceDoesNotHaltTheChain",
		"barring every slot before the last one proposed": "TestANodeThatSignedAheadUsesItsTurnsOnceItsClockIsRight",
	}
	for _, planted := range bugs {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			if story := stories[planted.name]; story != "" {
				planted.wantCaughtBy(t, story)
				return
			}
			flags := []string{fmt.Sprint("-rules=", version.Number())}
			if strings.HasSuffix(planted.name, " in a storm") {
				// A storm may put the clocks right when a block from the future is notarized and not yet final, which breaks `live` first.
				flags = append(flags, "-promise=clocks")
			}
			if planted.name == "admitting an opener on a rival's notarization" {
				flags = append(flags, "-promise=final") // Peers may refuse the offer of such a block first.
			}
			planted.wantCaughtByAStorm(t, flags...)
		})
	}
}

func (p plantedBug) wantCaughtByAStorm(t *testing.T, flags ...string) {
	args := append([]string{"run", "-overlay", p.overlay(t), "./testdata/hunt"}, flags...)
	output, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if promise, _, _ := strings.Cut(string(output), ":"); !slices.Contains(p.breaks, promise) {
		t.Fatalf("want one of %v broken, got: %s", p.breaks, output)
	}
	t.Logf("%s", output)
}

func (p plantedBug) wantCaughtBy(t *testing.T, story string) {
	output, err := exec.CommandContext(t.Context(), "go", "test", "-tags", "slow", "-overlay", p.overlay(t), "-run", "^"+story+"$", ".").CombinedOutput()
	if err == nil || !slices.ContainsFunc(p.breaks, func(promise string) bool { return strings.Contains(string(output), ": "+promise+": ") }) {
		t.Fatalf("want one of %v broken, got: %s", p.breaks, output)
	}
	t.Logf("%s", output)
}

// overlay plants the bug, and turns off the core's own assertions, so that the simulator must catch it unaided.
func (p plantedBug) overlay(t *testing.T) (path string) {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	silence := plantedBug{file: "internal/consensus/core/assert.go", sound: "if !holds {", bug: "if false {"}
	for _, change := range []plantedBug{p, silence} {
		original, err := filepath.Abs(filepath.Join("../../../..", change.file))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(original)
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), change.sound); count != 1 {
			t.Fatalf("%s has %q %d times, not once; plant this bug anew", change.file, change.sound, count)
		}
		replace[original] = filepath.Join(dir, filepath.Base(original))
		patched := strings.Replace(string(source), change.sound, change.bug, 1)
		if err := os.WriteFile(replace[original], []byte(patched), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	path = filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, overlay, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
