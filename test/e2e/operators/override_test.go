//go:build e2e

package operators

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestMinersQuitAndAnOverrideRescuesTheDay(t *testing.T) {
	t.Parallel()
	// The pin is below the head, so that blocks are dropped and their transfers must come back.
	for kind, depth := range map[string]uint64{"threshold": 0, "pinned block": 3} {
		t.Run(kind, func(t *testing.T) {
			w := newNetwork(t, 0, 0, 0, 0, 1)
			validators, miner := w.nodes[:4], w.nodes[4]
			first, late := validators[0], validators[3]
			w.upgradeAll()
			w.startBeacon("--slot 1s", 1, 1, 1, 1)
			load := w.startLoad(validators...)
			w.install(w.schedule("plan --at 30m"), w.nodes[1:]...)
			w.await("payments are being mined", func() bool {
				account, _ := first.Account(t.Context(), payee, rest.ViewHead)
				return account.Balance > 30
			})

			w.stop(miner.supervisor, syscall.SIGTERM)
			w.await("status says that the threshold has stopped coming", func() bool {
				r := w.readiness(first)
				return slices.Equal(failedChecks(r), []string{"mining"}) && r.TimeLeftMs == nil
			})
			w.refused("nothing has been mined", "handoff plan --home %s --at 1m", first.home)
			w.refused("cannot vouch", "handoff override --home %s --terminal %s", first.home, strings.Repeat("ab", 32))

			head, err := first.Block(t.Context(), "head")
			w.must(err)
			last, err := first.Block(t.Context(), head.Height-depth)
			w.must(err)
			how := "--now"
			if depth > 0 {
				how = "--terminal " + last.Hash.String()
			}
			override := w.schedule("override " + how)
			w.awaitEach("has a terminal block", func(h rest.Handoff) bool { return h.Phase == rest.PhaseHandoff }, first)
			w.refused("mining has ended", "handoff override --home %s --threshold 0", first.home)

			// One operator is asleep until the others have settled. That node has heard of the file, and so follows.
			w.install(override, validators[1:3]...)
			w.awaitSettled(validators[:3]...)
			w.awaitSettled(late)
			if failed := failedChecks(w.readiness(late)); !slices.Contains(failed, "newest file") {
				t.Errorf("without the override, the node fails only %q", failed)
			}
			w.install(override, late)
			if terminal := w.awaitSettled(validators...); terminal.Hash != last.Hash {
				t.Fatalf("mining ended at %+v, and the override named block %d", terminal, last.Height)
			}

			w.requireChangesRefused(first)
			load.finish(validators...)
		})
	}
}

// requireChangesRefused tries each way of changing a settled node's settings.
func (w *network) requireChangesRefused(n *node) {
	for _, command := range []string{"handoff override --threshold 0 --force", "handoff plan --at 1h"} {
		w.refused("settled", "%s --home %s", command, n.home)
	}
	w.refused("is older", "network install beacon.json --home %s", n.home)
	path := home.Home(n.home).NetworkFile()
	w.must(os.Rename(path, w.path("settled.json")))
	w.must(os.Link(w.path("beacon.json"), path))
	w.await("the engine refuses a file that was put there by hand", func() bool {
		return strings.Count(w.read(n.log()), "is older") == 1
	})
	if failed := failedChecks(w.readiness(n)); !slices.Contains(failed, "network file") {
		w.Errorf("with a refused file in its home, the node fails only %q", failed)
	}
	w.install("settled.json", n)
	w.awaitReady(n)
}

func TestANodeWithTheWrongThresholdIsNamedBeforeTheDayByItselfAndByItsPeers(t *testing.T) {
	w := newNetworkWith(t, "--manual-plans", 0.25, 0.25, 0.25, 0.25)
	right, wrong := w.nodes[:3], w.nodes[3]
	w.upgradeAll()
	w.startBeacon("--slot 1s", 1, 1, 1, 1)
	w.run("handoff plan --home %s --at 48h --out first-draft.json", right[0].home)
	w.run("handoff plan --home %s --at 24h --out day.json --sequence 9 --replaces first-draft.json", right[0].home)
	w.install("day.json", right...)
	w.install("first-draft.json", wrong)

	w.await("it names itself", func() bool {
		r := w.readiness(wrong)
		return slices.Equal(failedChecks(r), []string{"newest file", "peers agree", "stake agrees"}) && r.StakeSignalled == 0.25
	})
	if stdout, _, code := w.try("handoff status --home %s", wrong.home); code != 2 || !strings.Contains(stdout, "odd one out") {
		t.Errorf("its status gave exit code %d and\n%s", code, stdout)
	}
	address := ask[map[string]string](w.shell, "node address --home %s", wrong.home)["engine"]
	for _, n := range right {
		w.await("its peers name it, and it alone", func() bool {
			r := w.readiness(n)
			// Three quarters are short of the 80% that the runbook wants, and nothing else is wrong.
			return slices.Equal(failedChecks(r), []string{"stake agrees"}) &&
				r.StakeSignalled == 0.75 && r.Phase == rest.PhaseWork &&
				len(r.DifferingPeers) == 1 && strings.HasSuffix(address, "/p2p/"+r.DifferingPeers[0].ID)
		})
	}
	if stdout, _, code := w.try("handoff status --home %s", right[0].home); code != 2 || strings.Contains(stdout, "odd one out") {
		t.Errorf("a right node's status gave exit code %d and\n%s", code, stdout)
	}

	w.install("day.json", wrong)
	for _, n := range w.nodes {
		w.await("all agree again", func() bool {
			r := w.readiness(n)
			return r.Ready && r.StakeSignalled == 1 && len(r.DifferingPeers) == 0
		})
	}
}

func TestWithStakeMissingTheNetworkGoesBackToMiningAndALaterDayTakesTheStragglerToo(t *testing.T) {
	w := newNetwork(t, 0.4, 0.4, 0, 0, 0.2)
	validators, present, missing, straggler := w.nodes[:4], w.nodes[:2], w.nodes[2:4], w.nodes[4]
	first := present[0]
	all := w.nodes
	w.nodes = validators // The straggler's operator hears nothing of these steps.
	w.upgradeAll()
	w.draftBeacon("--slot 1s", 1, 1, 1, 1)
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
	w.nodes = all
	load := w.startLoad(first, present[1], straggler)

	w.run("handoff plan --home %s --at 10s --out day.json", first.home)
	for _, n := range missing {
		w.stop(n.supervisor, syscall.SIGTERM)
	}
	w.install("day.json", validators...)
	// The stalled round has one block, which is usually from before the day, and no other is made.
	w.awaitEach("has ended mining", func(h rest.Handoff) bool { return h.Phase == rest.PhaseHandoff }, present...)
	ended, err := first.Handoff(t.Context())
	w.must(err)
	w.awaitEach("has made no payloads in eight slots", func(h rest.Handoff) bool {
		return h.Phase == rest.PhaseHandoff && h.Sync.Syncing && h.Sync.Height <= h.Terminal.Height+1 &&
			h.Consensus != nil && h.Consensus.Slot > ended.Consensus.Slot+8
	}, present...)

	w.install(w.schedule("override --threshold 0 --force"), validators[1:]...)
	w.awaitEach("mines again", func(h rest.Handoff) bool { return h.Phase == rest.PhaseWork && h.Mining }, present...)
	stalled, err := first.Handoff(t.Context())
	w.must(err)
	for _, n := range missing {
		w.start(n)
	}
	// Readiness allows finality to be some slots old, so alone it can pass on what was final before the stall.
	w.awaitEach("finalizes again", func(h rest.Handoff) bool {
		return h.Consensus != nil && h.Consensus.FinalizedSlot > stalled.Consensus.Slot
	}, validators...)
	w.awaitReady(validators...)

	day := w.schedule("plan --at 10s")
	w.install(day, validators[1:]...)
	terminal := w.awaitSettled(validators...)
	w.awaitEach("is on a shadow chain", func(h rest.Handoff) bool { return h.Sync.Height > terminal.Height+1 }, straggler)
	w.install(day, straggler)
	w.awaitSettled(w.nodes...)
	load.finish(w.nodes...)
}

func TestValidatorsLeaveAndASignedFileKeepsPaymentsGoingUntilTheyReturn(t *testing.T) {
	w := newNetwork(t, 0.5, 0, 0.5)
	first, leaver := w.nodes[0], w.nodes[1]
	present := []*node{first, w.nodes[2]}
	w.upgradeAll()
	w.startBeacon("--slot 500ms", 1, 3)
	w.refused("hears a quorum", "handoff override --home %s --deserted", first.home)

	w.stop(leaver.supervisor, syscall.SIGTERM)
	w.awaitEach("has stopped serving", func(h rest.Handoff) bool {
		return h.Sync.Syncing && h.Consensus != nil && h.Consensus.Slot > h.Consensus.FinalizedSlot+20
	}, present...)
	w.install(w.schedule("override --deserted"), w.nodes[1:]...)
	w.awaitServing(present...)
	load := w.startLoad(present...)
	w.await("payments are being mined, and a load balancer would send more", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, first.URL+"/readyz", nil)
		w.must(err)
		ready, err := http.DefaultClient.Do(request)
		w.must(err)
		w.must(ready.Body.Close())
		account, _ := first.Account(t.Context(), payee, rest.ViewHead)
		return account.Balance > 5 && ready.StatusCode == http.StatusOK
	})

	w.start(leaver)
	w.awaitReady(w.nodes...)
	w.install(w.schedule("plan --at 5s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	load.finish(w.nodes...)
}
