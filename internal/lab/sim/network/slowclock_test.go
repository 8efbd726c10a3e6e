//go:build slow

package network

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

// The quorum does not need them, and links are quick. So each block has a final child before their clocks come to its turn.
func TestNodesWhoseClocksAreAsSlowAsIsAllowedServeHeads(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "slow-clocks"
seed = 1
run_until = "terminal+5s"
load = [{ rate = 20 }]
fault = [{ at = "start", action = "clock_skew", target = { stake = 0.2 }, by = "-1900ms" }]
[network]
nodes = 5
validators = 5
validator_nodes = 5
stake_skew = 0.0
miners = 2
accounts = 100
merchants = 10
link_delay = ["5ms", "20ms"]
work_block_time = "1s"
handoff_after = "5s"
`))
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	var unsure [5]int
	_, report, err := Play(t, Options{
		Scenario: played, OutDir: t.TempDir(), Progress: &said,
		Meanwhile: func(l *rehearse.Live) {
			awaitFinality(l)
			time.Sleep(20 * time.Second)
			for range 100 {
				for node := range unsure {
					if status := l.API.Status(context.Background(), node); status.Head.Hash == "" || status.Stale {
						unsure[node]++
					}
				}
				time.Sleep(300 * time.Millisecond)
			}
		},
	})
	if err != nil {
		t.Fatal(err, said.String())
	}
	for name, promise := range report.Promises {
		if promise.Broken > 0 {
			t.Errorf("%s: %s", name, strings.Join(promise.Violations, "\n"))
		}
	}
	if unsure != [5]int{} {
		t.Errorf("of 100 statuses each, the nodes gave %v with no head or a stale one", unsure)
	}
}
