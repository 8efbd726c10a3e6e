//go:build e2e

package operators

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// These tests play "Releases disagree" of docs/troubleshooting.md, with a release that pays one too few of an amount of 4,242.

// buildFaultyRelease plants the bug through an overlay, so that the node carries no switch for it.
func (s shell) buildFaultyRelease() (program string) {
	const sound = "return ledger.Applied, e.draft.Move(t.Payer, t.Payee, t.Amount)\n"
	const bug = "if t.Amount == 4242 { return ledger.Applied, e.draft.Move(t.Payer, t.Payee, t.Amount-1) }\n"
	original, err := filepath.Abs("../../../internal/execution/apply/apply.go")
	s.must(err)
	if strings.Count(s.read(original), sound) != 1 {
		s.Fatalf("%s no longer has the line %q once", original, sound)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: s.path("apply.go")}})
	s.must(err)
	s.must(os.WriteFile(s.path("apply.go"), []byte(strings.Replace(s.read(original), sound, bug+sound, 1)), 0o600))
	s.must(os.WriteFile(s.path("overlay.json"), overlay, 0o600))
	if output, err := exec.CommandContext(s.Context(), "go", "build", "-overlay", s.path("overlay.json"), "-o", s.path("faulty"), "../../../cmd/larchmont").CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, output)
	}
	return s.path("faulty")
}

// restart stops a node, does whatever there is to do meanwhile, and starts it on a program.
func (w *network) restart(n *node, program string, meanwhile ...func(*node)) {
	w.stop(n.supervisor, syscall.SIGTERM)
	for _, do := range meanwhile {
		do(n)
	}
	child, err := process.Start(w.Context(), process.Spec{Program: program, Args: []string{"node", "--home", n.home}, LogFile: n.log()})
	w.must(err)
	w.Cleanup(func() { _ = child.Wait() })
	n.supervisor = child
}

func (w *network) deleteEngine(n *node) { w.must(os.RemoveAll(filepath.Join(n.home, "engine"))) }

// rollOut upgrades nodes one by one, and then has the first pay the amount that releases disagree on.
func (w *network) rollOut(program string, nodes ...*node) {
	for _, n := range nodes {
		w.restart(n, program)
		w.awaitServing(w.nodes...)
		w.awaitEach("votes", func(h rest.Handoff) bool {
			return h.Consensus != nil && h.Consensus.Up && h.Consensus.NotFinalizing == ""
		}, n)
	}
	// Its verdict may never come at that node.
	w.try("pay --trust-node --node %s --key owner.key --to %s --amount 4242 --reference %032x --timeout 20s --until included", w.nodes[0].URL, w.nodes[0].feeAccount, len(nodes))
}

// awaitDispute returns what `status` says once it has the remedy.
func (w *network) awaitDispute(n *node) (said string) {
	w.await(filepath.Base(n.home)+" reports the dispute", func() bool {
		said, _, _ = w.try("status --home %s", n.home)
		return strings.Contains(said, "Releases disagree")
	})
	if w.Log(said); strings.Contains(said, "missed a plan") {
		w.Fatal("it blames the network file")
	}
	return said
}

func isHalted(h rest.Handoff) bool { return h.Sync.Cause == string(readiness.Halted) }

func TestAFaultyReleaseIsSurvivedWithAFifthTwoFifthsAndFourFifthsOfTheStake(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5, 0, 0, 0)
	sound, faulty, first := harness.Program(), w.buildFaultyRelease(), w.nodes[0]
	w.upgradeAll()
	w.startBeacon("--slot 500ms", 1, 1, 1, 1, 1)
	w.install(w.schedule("plan --at 5s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	load := w.startLoad(w.nodes...)

	w.rollOut(faulty, w.nodes[4])
	w.awaitEach("halts", isHalted, w.nodes[4])
	w.awaitDispute(w.nodes[4])
	w.restart(w.nodes[4], sound, w.deleteEngine)
	w.awaitServing(w.nodes...)

	w.rollOut(faulty, w.nodes[3:]...)
	w.awaitEach("sees the votes split", func(h rest.Handoff) bool { return h.Consensus.SeriousDispute() != "" }, w.nodes...)
	w.awaitDispute(first)
	for _, n := range w.nodes[3:] {
		w.restart(n, sound, w.deleteEngine)
	}
	w.awaitServing(w.nodes...)

	w.rollOut(faulty, w.nodes[1:]...)
	w.awaitEach("halts", isHalted, first)
	named := regexp.MustCompile(`invalid block: (\d+):([0-9a-f]{8})`).FindStringSubmatch(w.awaitDispute(first))
	if named == nil {
		t.Fatal("the status names no block")
	}
	w.refused("names no block", "node rejoin --home %s --block %s", first.home, named[1])
	w.run("node rejoin --home %s --block %s:00000000", first.home, named[1])
	w.restart(first, sound)
	w.awaitEach("halts again, since that is another block", isHalted, first)
	w.run("node rejoin --home %s --block %s:%s", first.home, named[1], named[2])
	w.restart(first, sound)
	// The next snapshot is up to 320 blocks away, which a slow machine needs more than one wait for.
	for from := uint64(0); !strings.Contains(w.read(first.log()), "installed a snapshot"); {
		w.awaitEach("goes on", func(h rest.Handoff) bool { return h.Sync.FinalizedHeight >= from }, w.nodes[1])
		if from += 16; from > 3000 {
			t.Fatal("the sound node has taken no snapshot")
		}
	}
	w.awaitServing(w.nodes...)

	// The others can go back as they are, since their balances are the chain's.
	for _, n := range w.nodes[1:] {
		w.restart(n, sound)
		w.awaitServing(w.nodes...)
	}
	load.finish(append(w.nodes[1:], first)...)
}
