//go:build slow

package network

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// busyEngine is short of processor time while it is told so. It executes each payload just before the next
// is final, and every tenth much later. It also takes a while to store each head.
type busyEngine struct {
	engineapi.Engine

	busy *atomic.Bool
}

func (e busyEngine) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	if header, lag := &payloads[0].Header, 1400*time.Millisecond; e.busy.Load() {
		if header.Height%10 == 0 {
			lag += 1500 * time.Millisecond
		}
		await.Sleep(ctx, time.Until(time.UnixMilli(int64(header.TimeMs)).Add(lag)))
	}
	return e.Engine.NewPayloads(ctx, payloads)
}

func (e busyEngine) ForkChoiceUpdated(ctx context.Context, choice engineapi.ForkChoice) (engineapi.ForkChoiceStatus, error) {
	if e.busy.Load() {
		await.Sleep(ctx, 800*time.Millisecond)
	}
	return e.Engine.ForkChoiceUpdated(ctx, choice)
}

// No fault is recorded against the node, as none is against one that returned long ago. So the checker allows it 2 s.
func TestANodeWhoseEngineKeepsLaggingServesNoStaleHead(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "lagging"
seed = 1
run_until = "terminal+5s"
load = [{ rate = 10 }]
[network]
nodes = 5
validators = 4
validator_nodes = 4
miners = 2
accounts = 100
merchants = 10
link_delay = ["20ms", "600ms"]
work_block_time = "1s"
handoff_after = "5s"
`))
	if err != nil {
		t.Fatal(err)
	}
	var busy [5]atomic.Bool
	var said strings.Builder
	var served, refused int
	_, report, err := Play(t, Options{
		Scenario: played, OutDir: t.TempDir(), Progress: &said,
		WrapEngine: func(engine engineapi.Engine, node int) engineapi.Engine {
			return busyEngine{engine, &busy[node]}
		},
		Meanwhile: func(l *rehearse.Live) {
			awaitFinality(l)
			node := staked(l, false)[0]
			busy[node].Store(true)
			for until := time.Now().Add(90 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
				if l.API.Status(context.Background(), node).Syncing {
					refused++
				} else {
					served++
				}
			}
			busy[node].Store(false)
			time.Sleep(10 * time.Second)
		},
	})
	if err != nil {
		t.Fatal(err, said.String())
	}
	if labelled := report.Promises["labelled"]; labelled.Broken > 0 {
		t.Errorf("%d breaches: %s", labelled.Broken, strings.Join(labelled.Violations, "\n"))
	}
	if served < 100 || refused == 0 {
		t.Errorf("the node served %d heads and refused %d, so it was never just behind, or never far behind", served, refused)
	}
}

// Half of the stake goes, at several points of the slots' cycle. Until the rest say `here`, that looks like a cut.
func TestAsAStallBeginsANodeThatIsInTouchRefusesFinalizedReadsForSomeSeconds(t *testing.T) {
	playStory(t, `nodes = 4, validators = 4, validator_nodes = 4, miners = 2, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
		awaitFinality(l)
		const cycle = 8 * time.Second // Of the slots in which a `here` would be a waiver, and so may be left out.
		// The last block's slot began by the time of the kill, and `here` comes four slots after that at the latest.
		const heardBy = 9 * time.Second
		var refused atomic.Pointer[error]
		refused.Store(new(error))
		for i := range time.Duration(4) {
			time.Sleep(time.Until(time.Now().Truncate(cycle).Add(cycle + i*cycle/4)))
			restarts := []func(){l.Kill(2, "consensus"), l.Kill(3, "consensus")}
			var reads sync.WaitGroup
			for began := time.Now(); time.Since(began) < 14*time.Second; time.Sleep(250 * time.Millisecond) {
				after := time.Since(began)
				reads.Go(func() {
					read := l.API.Balance(context.Background(), 0, ledger.BurnAccount.String(), "finalized")
					if read.Code == "syncing" {
						refused.Store(new(fmt.Errorf("%v into stall %d a read was refused", after, i)))
					}
					if after >= 2500*time.Millisecond && read.Code != "syncing" && !read.Stale || after >= heardBy && !read.Stale {
						t.Errorf("%v into stall %d a read got %+v", after, i, read)
					}
				})
			}
			reads.Wait()
			for _, restart := range restarts {
				restart()
			}
			time.Sleep(25 * time.Second)
		}
		knownissue.Shows(t, *refused.Load())
	})
}
