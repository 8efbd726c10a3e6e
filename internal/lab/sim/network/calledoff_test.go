//go:build slow

package network

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// eraSlots is short only to save time. A real era in which no stake moves lasts 4,096.
const eraSlots = 16

// miningEndsSlot is the first in which a block can have a payload.
const miningEndsSlot = eraSlots + 8

// A closingDay is four nodes with a quarter of the stake each. The first finalization of their handoff closes an era, so
// only the era's boundary becomes final, and that has no payload. The quorum is lost before the next era's first vote.
type closingDay struct {
	*rehearse.Live

	t      *testing.T
	newest *network.File
}

func TestAHandoffWhoseFirstFinalizationClosesAnEraStandsThoughItIsCalledOff(t *testing.T) {
	for name, story := range map[string]struct{ callOff, restart bool }{
		"validators restart":                     {callOff: true, restart: true},
		"the quorum needs one that missed it":    {callOff: true},
		"it is not called off, and they restart": {restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			playClosingDay(t, story.callOff, func(d *closingDay, returnNode2, returnNode3 func()) {
				if story.callOff { // The runbook's "Going back to mining".
					d.install(0)
					time.Sleep(5 * time.Second)
				}
				online := []int{0, 1, 3}
				if story.restart {
					d.Kill(0, scenario.Consensus)()
					d.Kill(1, scenario.Consensus)()
					returnNode2()
					online = append(online, 2)
				}
				returnNode3()
				d.requireSettled(online)
			})
		})
	}
}

// playClosingDay tries seeds until the day has come about, since the order of proposers decides that.
func playClosingDay(t *testing.T, callOff bool, then func(d *closingDay, returnNode2, returnNode3 func())) {
	for seed, reached := 0, false; !reached; seed++ {
		played, err := scenario.Parse(fmt.Appendf(nil, `
name = "closing-day"
seed = %d
run_until = "start+1s"
network = { nodes = 4, validators = 4, validator_nodes = 4, miners = 2, accounts = 100, merchants = 10, link_delay = ["20ms", "60ms"], work_block_time = "2s", handoff_after = "50m" }
load = [{ rate = 0.5 }]
`, seed))
		if err != nil || seed == 20 {
			t.Fatalf("the day has not come about in %d seeds: %v", seed, err)
		}
		played.Network.EraSlots = eraSlots
		meanwhile := func(live *rehearse.Live) {
			d := &closingDay{Live: live, t: t, newest: live.File}
			returnNode2, returnNode3 := d.closeEraAtTheHandoff()
			defer returnNode2()
			defer returnNode3()
			if final := d.finalizedSlot(0); final >= eraSlots && final < eraSlots+8 && d.closedOnTheHandoff(callOff) {
				reached = true
				t.Logf("it came about with seed %d", seed)
				then(d, returnNode2, returnNode3)
			}
			live.File.Handoff.Threshold = 1 // Or the run's end would wait for the first file's.
		}
		if _, _, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Meanwhile: meanwhile}); err != nil {
			t.Fatal(err)
		}
	}
}

func (d *closingDay) closeEraAtTheHandoff() (returnNode2, returnNode3 func()) {
	atSlot := func(slot uint64) {
		time.Sleep(time.Until(time.UnixMilli(int64(d.File.Beacon().TimeMs + slot*d.File.Beacon().SlotMs))))
	}
	// Nodes 3 and 2 are off. Meanwhile the era reaches its boundary, and then mining ends.
	atSlot(eraSlots - 4)
	returnNode3 = d.Kill(3, scenario.Consensus)
	atSlot(eraSlots) // The stalled round's block is then the boundary. After its restart, node 2 first finalizes two rounds later.
	heal := d.Kill(2, scenario.Consensus)
	atSlot(miningEndsSlot)
	var handoff rest.Handoff
	if err := d.API.Get(context.Background(), 0, "/v1/handoff", &handoff); err != nil {
		d.t.Error(err)
	}
	d.install(handoff.Work.TotalWork)
	atSlot(eraSlots + 14)

	// Node 2 is back for one finalization.
	heal()
	for end := time.Now().Add(time.Minute); d.finalizedSlot(2) < eraSlots && time.Now().Before(end); {
		time.Sleep(5 * time.Millisecond)
	}
	heal = d.Links.Impose(&link.Rule{Targets: map[int]bool{2: true}, Layers: link.Consensus})
	time.Sleep(10 * time.Second)
	return sync.OnceFunc(heal), sync.OnceFunc(returnNode3)
}

// install gives every node a new file, as `handoff override` and `network install` do.
func (d *closingDay) install(threshold ledger.Work) {
	next := d.newest.Next()
	next.Handoff = new(*next.Handoff)
	next.Handoff.Threshold = threshold
	next.Sign(d.Plan.NetworkKey())
	for node := range 4 {
		if err := home.WriteNetwork(d.Home(node).NetworkFile(), next); err != nil {
			d.t.Error(err)
		}
	}
	d.newest = next
}

func (d *closingDay) finalizedSlot(node int) uint64 {
	var duties admin.Duties
	_ = d.Admin.Get(context.Background(), node, "/v1/duties", &duties)
	return uint64(duties.FinalizedSlot)
}

// closedOnTheHandoff judges the round that closed the era. It must follow the end of mining, if the handoff is to be called off.
// A killed node runs on for up to a fifth of a slot, in which node 2 may finalize the boundary itself.
// The era then closes with no transition block, and the newer file rightly calls the handoff off.
func (d *closingDay) closedOnTheHandoff(callOff bool) bool {
	for node := range 4 {
		text, _ := os.ReadFile(d.Home(node).SignatureLog())
		for line := range bytes.Lines(text) {
			var s record.Signature
			if json.Unmarshal(line, &s) == nil && s.Era == 0 && s.Kind == "finalize" && s.Slot >= miningEndsSlot {
				return true
			}
		}
	}
	return !callOff
}

// requireSettled waits until some nodes all serve, and have settled on one terminal block.
func (d *closingDay) requireSettled(nodes []int) {
	began, terminals := time.Now(), map[rest.Terminal]bool{}
	for _, node := range nodes {
		for ; ; time.Sleep(time.Second) {
			var status rest.Status
			err := d.API.Get(context.Background(), node, "/v1/status", &status)
			if err == nil && !status.Syncing && status.Terminal != nil && status.Terminal.Settled {
				terminals[*status.Terminal] = true
				break
			}
			if time.Since(began) > 96*time.Second {
				d.t.Errorf("after 96 s node %d is in phase %s, and syncing: %t (%v)", node, status.Phase, status.Syncing, err)
				return
			}
		}
	}
	if d.t.Logf("they settled after %v", time.Since(began)); len(terminals) > 1 {
		d.t.Errorf("they settled on %v", terminals)
	}
}
