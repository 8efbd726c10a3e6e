//go:build e2e

package operators

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// newFollowingNetwork has five nodes with two validators each, on the old rules, for which 15 s stand for a day's notice.
// It goes as far as writing beacon.json.
func newFollowingNetwork(t *testing.T, beaconFlags string, flagsOf map[int]string) *network {
	w := newNetwork(t)
	for i := range 5 {
		w.nodeFlags = fmt.Sprintf("--plan-notice 15s --consensus.contact operator-%d@example.org %s", i, flagsOf[i])
		w.start(w.newNode(0.2))
	}
	w.awaitServing(w.nodes...)
	w.draftBeacon("--slot 1s "+beaconFlags, 2, 2, 2, 2, 2)
	return w
}

func (w *network) awaitRollCall(what string, n *node, holds func(rest.RollCall) bool) (call rest.RollCall) {
	w.Helper()
	w.await("the roll call shows "+what, func() bool {
		call = ask[rest.RollCall](w.shell, "handoff roll-call --home %s", n.home)
		return call.Validators == 10 && holds(call)
	})
	return call
}

func (w *network) awaitInstalled(file string, nodes ...*node) {
	w.Helper()
	name := w.nameOf(file)
	w.awaitEach("has installed "+name, func(h rest.Handoff) bool { return h.NetworkFile.Installed == name }, nodes...)
}

func (w *network) awaitNotFollowed(file, why string, nodes ...*node) {
	w.Helper()
	name := w.nameOf(file)
	w.awaitEach("leaves "+name+" to its operator", func(h rest.Handoff) bool {
		return h.NetworkFile.Newer == name && strings.Contains(h.NetworkFile.Advice, why)
	}, nodes...)
}

func TestUnderLoadAnOperatorsWholeHandoffIsOneInstall(t *testing.T) {
	w := newFollowingNetwork(t, "", nil)
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
	load, others := w.startLoad(w.nodes...), w.nodes[1:]
	for _, change := range []string{"plan --at 1h", "override --threshold 0", "plan --at 2h"} {
		w.awaitInstalled(w.schedule(change), others...)
	}
	w.stop(others[0].supervisor, syscall.SIGTERM) // It must start on the file that it wrote itself.
	w.start(others[0])
	w.awaitReady(w.nodes...)
	w.awaitInstalled(w.schedule("plan --at 45s"), others...)
	w.awaitSettled(w.nodes...)
	load.finish(w.nodes...)
}

func TestTheRollCallCountsWhoHasInstalledAChangeOfSigners(t *testing.T) {
	w := newFollowingNetwork(t, "", nil)
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
	w.run("network signers beacon.json --out signers.json --signer %s", w.run("keys new next.key"))
	w.run("network sign signers.json --key next.key --previous beacon.json")
	w.install("signers.json", w.nodes[:2]...)
	name := w.nameOf("signers.json")
	w.awaitRollCall("the two who have the file", w.nodes[4], func(c rest.RollCall) bool {
		return c.WantedFile == name && 5*c.ReadyStake == 2*c.TotalStake && len(c.ByFile) == 2 && c.ByFile[0].Name == w.nameOf("beacon.json")
	})
}

// The thief has the signers' key, and a node on which to install what it signs.
func TestNoNodeFollowsAFileThatCouldUndoAPayment(t *testing.T) {
	w := newFollowingNetwork(t, "", nil)
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
	honest := w.nodes[1:]
	w.awaitNotFollowed(w.schedule(fmt.Sprint("override --force --threshold ", 2*hashesPerSecond+w.depositWork())), "too little notice", honest...)
	w.awaitInstalled(w.schedule("override --threshold 0 --force"), honest...) // That undoes nothing.
	harmless := w.nameOf(home.Home(w.nodes[0].home).NetworkFile())
	w.awaitReady(w.nodes...)
	head, err := w.nodes[0].Block(t.Context(), "head")
	w.must(err)
	w.awaitNotFollowed(w.schedule("override --force --terminal "+head.Hash.String()), "pins a block", honest...)
	w.awaitNotFollowed(w.schedule("override --threshold 0 --force"), "pins a block", honest...)
	w.awaitEach("serves the mined chain", func(h rest.Handoff) bool {
		return h.NetworkFile.Installed == harmless && h.Phase == rest.PhaseWork && !h.Sync.Syncing
	}, honest...)
}

// depositWork is the total work of the block up to which beacon.json counts deposits.
func (w *network) depositWork() ledger.Work {
	file, err := home.ReadNetwork(w.path("beacon.json"))
	w.must(err)
	block, err := w.nodes[0].Block(w.Context(), file.Beacon().DepositBlock.Height)
	w.must(err)
	return block.TotalWork
}

func TestTheRollCallNamesThoseWhoLackAPlanBeforeTheStartAndInTheStall(t *testing.T) {
	w := newFollowingNetwork(t, "--start-in 40s", map[int]string{3: "--manual-plans", 4: "--manual-plans --consensus.hide-release"})
	first, asleep := w.nodes[0], w.nodes[3:]
	w.install("beacon.json", w.nodes[:4]...)
	call := w.awaitRollCall("the one who lacks the genesis", first, func(c rest.RollCall) bool { return 5*c.ReadyStake == 4*c.TotalStake })
	if call.VotesHeard || len(call.Laggards) != 1 || call.Laggards[0].File != "" || call.Laggards[0].Owner != w.owner {
		t.Errorf("before the start: %+v", call)
	}
	w.install("beacon.json", w.nodes[4])
	w.awaitReady(w.nodes...)

	day := w.schedule("plan --at 40s")
	w.awaitEach("has stopped mining", func(h rest.Handoff) bool { return h.Phase == rest.PhaseHandoff }, w.nodes[:3]...)
	w.awaitEach("calls no payment included past that block", func(h rest.Handoff) bool {
		return h.Sync.Syncing && h.Sync.Cause == "plan" && h.Threshold == nil
	}, asleep...)
	for _, n := range []*node{first, asleep[0]} {
		call = w.awaitRollCall("who lacks the plan", n, func(c rest.RollCall) bool { return 5*c.ReadyStake == 3*c.TotalStake })
		if call.WantedFile != w.nameOf(day) || len(call.ByFile) != 2 || call.ByFile[1].Name != w.nameOf("beacon.json") || len(call.ByRelease) != 2 {
			t.Errorf("in the stall: %+v", call)
		}
	}
	text := w.run("handoff roll-call --home %s", first.home)
	if !strings.Contains(text, "operator-3@example.org") || !strings.Contains(text, "operator-4@") || strings.Contains(text, "operator-2@") {
		t.Error("it must name the two who are asleep, and no other")
	}
	if status, _, _ := w.try("status --home %s", first.home); !strings.Contains(status, "40.0% of the stake is absent or lacks file") {
		t.Errorf("the status is %s", status)
	}
	w.install(day, asleep[0])
	w.awaitSettled(w.nodes...)
}
