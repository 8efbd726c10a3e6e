//go:build e2e

package operators

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

func TestWithTwoSlowEnginesAmongFiveStatusAtAHealthyNodeNamesBoth(t *testing.T) {
	w := &network{shell: newShell(t)}
	_, manifest := w.startDevnet("--nodes=5", "--legacy=0", "--validators=5", "--handoff-after=10s")
	healthy, slow := &node{Node: client.Node{URL: manifest.Nodes[0].URL}, home: w.path("devnet", "node-0")}, []int{3, 4}
	w.awaitSettled(healthy)
	var want []string
	for _, i := range slow {
		keys, err := keystore.List(home.Home(w.path("devnet", fmt.Sprint("node-", i))).ValidatorDir())
		w.must(err)
		want = append(want, keys[0].String())
	}
	signal := func(signal syscall.Signal, lasts time.Duration) {
		for _, i := range slow {
			w.must(syscall.Kill(manifest.Nodes[i].EnginePID, signal))
		}
		time.Sleep(lasts)
	}
	defer signal(syscall.SIGCONT, 0)

	// The two engines run for half a second in every three.
	var text string
	began := time.Now()
	w.await("status and the metrics name the two, and no other, and show the stage that waits for them", func() bool {
		signal(syscall.SIGCONT, 500*time.Millisecond)
		signal(syscall.SIGSTOP, 2250*time.Millisecond)
		text, _, _ = w.try("status --home %s", healthy.home)
		state, err := healthy.Handoff(t.Context())
		w.must(err)
		metrics := w.metrics(healthy)
		return strings.Contains(text, "late       2 of 5 validators") && !slices.ContainsFunc(want, func(key string) bool {
			return !strings.Contains(text, key[:16]) || !strings.Contains(metrics, fmt.Sprintf(`{lag="late",validator=%q} 1`, key))
		}) && slices.ContainsFunc(state.Consensus.Latency.Stages, func(wait rest.StageWait) bool {
			return wait.Stage == "notarization" && wait.MaxMs > 1000
		})
	})
	t.Logf("after %v:\n%s", time.Since(began), text)

	signal(syscall.SIGCONT, 0)
	w.must(syscall.Kill(*manifest.Nodes[slow[0]].ConsensusPID, syscall.SIGKILL))
	w.awaitEach("names the dead one as absent", func(h rest.Handoff) bool {
		absent := h.Consensus.Latency.Absent.Keys
		return len(absent) == 1 && fmt.Sprintf("%x", []byte(absent[0])) == want[0]
	}, healthy)
}

func TestANodeThatNobodyCanDialSaysSo(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5)
	w.bootFlags += fmt.Sprintf(" --engine.p2p.advertise %s --consensus.p2p.advertise %s", harness.FreePort(), harness.FreePort())
	hidden := w.newNode(0)
	w.start(hidden)
	w.upgradeAll()
	w.startBeacon("", 1, 1, 1)
	w.awaitEach("finds that neither part can be dialled", func(h rest.Handoff) bool { return len(h.Unreachable) == 2 }, hidden)
	for _, n := range w.nodes {
		text, _, _ := w.try("status --home %s", n.home)
		for _, part := range home.Parts() {
			if strings.Contains(text, "nobody can dial this node's "+string(part)) != (n == hidden) {
				t.Errorf("%s says:\n%s", n.home, text)
			}
		}
	}
}
