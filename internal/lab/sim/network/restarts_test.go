//go:build slow

package network

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
)

const fourValidators = `nodes = 4, validators = 4, validator_nodes = 4, miners = 2`

func servesHead(s observe.Status) bool  { return s.Head.Hash != "" }
func servesFinal(s observe.Status) bool { return s.Finalized.Hash != "" }

func namesNoFinal(s observe.Status) bool { return !s.Down && !servesFinal(s) }

// wantWithin fails unless each of the nodes comes to do something in time.
func wantWithin(t *testing.T, l *rehearse.Live, limit time.Duration, what string, does func(observe.Status) bool, nodes ...int) {
	t.Helper()
	began := time.Now()
	for _, node := range nodes {
		for ; !does(l.API.Status(context.Background(), node)); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > limit {
				t.Errorf("node %d does not %s within %v", node, what, limit)
				return
			}
		}
	}
	t.Logf("they %s after %v", what, time.Since(began))
}

// kill is [rehearse.Live.Kill] for several nodes at once.
func kill(l *rehearse.Live, part scenario.Part, nodes ...int) (restart func()) {
	var restarts []func()
	for _, node := range nodes {
		restarts = append(restarts, l.Kill(node, part))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

// What a new run of the engine waits for must not be something that only a leased engine can bring about.
func TestEnginesThatAllRestartInAStallAnswerAndEndIt(t *testing.T) {
	playStory(t, fourValidators+`, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
		awaitFinality(l)
		returnThird := kill(l, scenario.Both, 2)
		defer kill(l, scenario.Both, 3)()
		time.Sleep(3 * time.Second)
		known := []string{lastFinal(t, l, 0).Hash, lastFinal(t, l, 1).Hash}
		for range 2 { // Before the last notarization is too old to vouch for a head, and after.
			kill(l, scenario.Engine, 0, 1)()
			deadline := time.Now().Add(8 * time.Second)
			for node, before := range known {
				// A node that is off may have called a later block final, so this one is served only by its hash.
				wantWithin(t, l, time.Until(deadline), "serve what is final, without calling it the newest", func(now observe.Status) bool {
					_, view, err := l.API.Block(context.Background(), node, before)
					return err == nil && view == "finalized" && namesNoFinal(now)
				}, node)
			}
			time.Sleep(16 * time.Second)
			wantWithin(t, l, 0, "still call no block the newest", namesNoFinal, 0, 1)
		}

		before := l.API.Status(context.Background(), 0).Finalized.Height
		returnThird()
		for range 6 {
			time.Sleep(6 * time.Second)
			kill(l, scenario.Engine, 0, 1, 2)()
		}
		finalizedMore := func(s observe.Status) bool { return s.Finalized.Height > before+10 }
		wantWithin(t, l, 8*time.Second, "serve what became final between restarts", finalizedMore, 0, 1, 2)
		wantWithin(t, l, 8*time.Second, "serve a head", servesHead, 0, 1, 2)
	})
}

// No peer of theirs serves, so each waits its 10 s.
func TestAMinedChainWhoseEnginesAllRestartServesAgain(t *testing.T) {
	playStory(t, fourValidators+`, handoff_after = "50s"`, "terminal+1s", "", func(l *rehearse.Live) {
		time.Sleep(10 * time.Second)
		kill(l, scenario.Both, 0, 1, 2, 3)()
		wantWithin(t, l, 20*time.Second, "serve a head", servesHead, 0, 1, 2, 3)
	})
}

// With no chain data and no records anywhere, the nodes are as at a launch whose keys were copied in after the beacon genesis.
func TestALateLaunchWhoseKeysHaveNoRecordBeginsOnceHalfAreAdopted(t *testing.T) {
	playStory(t, fourValidators+`, handoff_after = "80s"`, "terminal+1s", "", func(l *rehearse.Live) {
		restart := kill(l, scenario.Consensus, 0, 1, 2, 3)
		for node := range 4 {
			for _, name := range []string{"consensus", "signing"} {
				must(t, os.RemoveAll(filepath.Join(string(l.Home(node)), name)))
			}
		}
		restart()
		if time.Sleep(25 * time.Second); servesHead(l.API.Status(context.Background(), 0)) {
			t.Error("it serves a head, though no key can know where it has been")
		}
		for node := range 2 {
			keys, err := keystore.List(l.Home(node).ValidatorDir())
			must(t, err)
			must(t, signing.Begin(l.Home(node), keys))
			kill(l, scenario.Consensus, node)()
		}
		wantWithin(t, l, 32*time.Second, "serve a head", servesHead, 0, 1, 2, 3)
		wantWithin(t, l, 200*time.Second, "serve what is final", servesFinal, 0, 1, 2, 3)
	})
}
