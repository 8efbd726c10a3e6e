//go:build slow

package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func runningWorld(t *testing.T, seed uint64, hosts int) *world {
	return runningCast(t, seed, equalCast(hosts))
}

func runningWorldUnder(t *testing.T, version ledger.Version, seed uint64, hosts int) *world {
	c := equalCast(hosts)
	c.version = version
	return runningCast(t, seed, c)
}

func runningCast(t *testing.T, seed uint64, c cast) *world {
	w, err := newWorld(rand.New(rand.NewPCG(seed, 0)), c)
	if err != nil {
		t.Fatal(err)
	}
	w.startAll()
	w.runSlots(14)
	return w
}

func (w *world) startAll() {
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) runSlots(slots uint64) { w.runUntil(w.nowMs+slots*slotMs, nil) }

// boot restarts a node with an error in its clock. A wipe takes the chain data, and leaves the rest of the home.
func (n *node) boot(errorMs int64, wipe bool) {
	if n.crash(); wipe {
		n.disk, n.engine = replay(n.w.genesis, nil), newEngine(n)
	}
	n.errorOutlivesProcess, n.errorMs = true, errorMs
	n.start()
}

// wantFinality requires a new final block everywhere within three epochs.
func wantFinality(t *testing.T, w *world) {
	t.Helper()
	if err := w.awaitNewFinality(); err != nil {
		t.Fatal(err)
	}
}

func (w *world) awaitNewFinality() error {
	from := w.clock().SlotAt(w.nowMs)
	final := w.runUntil(w.nowMs+LivenessMs, func() bool {
		for _, n := range w.nodes {
			if n.up() && n.choice.Finalized.Slot <= from {
				return false
			}
		}
		return true
	})
	if w.audit.broken != nil {
		return w.audit.broken
	} else if !final {
		return errors.New("no new block was final in three epochs")
	}
	return nil
}

// Exactly two thirds are online, so a node that only abstained from the round in which it finalized would jam it.
func TestAWipeOfTheOneNodeThatSawANotarizationJamsNothing(t *testing.T) {
	for seed := range uint64(40) {
		w := runningWorld(t, seed, 6)
		w.nodes[4].crash()
		w.nodes[5].crash()
		w.runUntil(w.nowMs+w.between(4*slotMs, 8*slotMs), nil)
		w.oneWay = true // The first hears the others, and they do not hear it.
		for _, n := range w.nodes[1:] {
			n.side = 1
		}
		w.runSlots(12)
		if seed == 0 && !w.nodes[1].core.Status().Position.Less(w.nodes[0].core.Status().Position) {
			t.Fatal("it is not ahead of the others")
		}
		w.nodes[0].boot(0, true)
		w.reconnect()
		wantFinality(t, w)
	}
}

// misleadAll gives every node one wrong time for some slots, and then the right one.
func misleadAll(t *testing.T, slots uint64, mislead func(*node)) error {
	w := runningWorld(t, 1, 6)
	for _, n := range w.nodes {
		mislead(n)
	}
	w.runSlots(slots)
	w.putClocksRight()
	return w.awaitNewFinality()
}

func reboot(errorMs int64) func(*node) {
	return func(n *node) {
		n.crash()
		n.agreed.ThisBoot = false
		n.boot(errorMs, false)
	}
}

func TestOneFastTimeSourceDoesNotHaltTheChain(t *testing.T) {
	for name, mislead := range map[string]func(*node){
		"a reboot a second fast":    reboot(1000),
		"a reboot an hour fast":     reboot(hourMs),
		"a reboot a year fast":      reboot(yearMs),
		"a restart an hour fast":    func(n *node) { n.boot(hourMs, false) },
		"a jump of an hour":         func(n *node) { n.setClockError(hourMs) },
		"a jump of a minute":        func(n *node) { n.setClockError(60_000) },
		"a jump of thirty seconds":  func(n *node) { n.setClockError(30_000) },
		"a jump back by five hours": func(n *node) { n.setClockError(-5 * hourMs) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := misleadAll(t, 330, mislead); err != nil {
				t.Error(err)
			}
		})
	}
}

// The slow time lasts until it has passed the last block, so the chain goes on under it.
func TestAQuorumThatWasSetBackGoesOnByItselfWhenItsClocksArePutRight(t *testing.T) {
	for name, mislead := range map[string]func(*node){
		"a jump of thirty seconds": func(n *node) { n.setClockError(-30_000) },
		"a jump of five minutes":   func(n *node) { n.setClockError(-300_000) },
		"a restart a minute slow":  func(n *node) { n.boot(-60_000, false) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := misleadAll(t, 200, mislead); err != nil {
				t.Error(err)
			}
		})
	}
}

// rebootAll has every machine off for a while, and then boots it with one error in its clock.
func (w *world) rebootAll(offMs uint64, errorMs int64) {
	for _, n := range w.nodes {
		n.crash()
	}
	w.runUntil(w.nowMs+offMs, nil)
	for _, n := range w.nodes {
		reboot(errorMs)(n)
	}
}

func (w *world) stepAll(errorMs int64) {
	for _, n := range w.nodes {
		n.setClockError(errorMs)
	}
}

// Each clock begins behind the last block. It is set by a small step, or before it has passed that block.
func TestAQuorumThatRebootsBehindItsLastBlockGoesOnByItselfIfItsClocksAreSetSoon(t *testing.T) {
	for name, errorMs := range map[string]int64{"thirty seconds slow": -30_000, "five hours slow": -5 * hourMs} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t, 1, 6)
			w.runSlots(40)
			w.rebootAll(0, errorMs)
			w.runSlots(60)
			w.putClocksRight()
			wantFinality(t, w)
		})
	}
}

func TestAQuorumThatRebootedSlowFollowsNoJumpAhead(t *testing.T) {
	for name, story := range map[string]func(*world){
		"a step of a year":  func(w *world) { w.stepAll(yearMs) },
		"a second step":     func(w *world) { w.putClocksRight(); w.runSlots(20); w.stepAll(hourMs) },
		"a step hours late": func(w *world) { w.runSlots(hourMs / slotMs); w.stepAll(hourMs); w.runSlots(20); w.stepAll(-60_000) },
	} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t, 1, 3)
			w.runSlots(40)
			w.rebootAll(0, -60_000)
			w.runSlots(60)
			story(w)
			if w.runSlots(60); w.audit.broken != nil {
				t.Error(w.audit.broken)
			}
		})
	}
}

// Such a quorum knows that its clocks are slow, but not by how much, since nothing says how long the machines were off.
func TestAQuorumThatRebootedSlowDoesNotFollowAFirstStepThatIsWrong(t *testing.T) {
	play := func(errorMs int64) error {
		w := runningWorld(t, 1, 6)
		w.runSlots(40)
		w.rebootAll(0, errorMs)
		w.runSlots(60)
		w.stepAll(hourMs)
		w.runSlots(20)
		w.stepAll(errorMs)
		return w.awaitNewFinality()
	}
	for _, errorMs := range []int64{0, -60_000} {
		if err := play(errorMs); err != nil {
			t.Errorf("with clocks that began %d ms off: %v", errorMs, err)
		}
	}
}

// The chain goes on under the slow clocks, whether or not they begin behind the last block.
func TestAQuorumThatRebootsWithOneSlowClockGoesOnOnceThatIsRight(t *testing.T) {
	play := func(t *testing.T, offMs uint64, errorMs int64) *world {
		w := runningWorld(t, 1, 6)
		w.runSlots(40)
		w.rebootAll(offMs, errorMs)
		w.runSlots(60)
		w.putClocksRight()
		return w
	}
	wantFinality(t, play(t, 120_000, -30_000))
	for offMs, errorMs := range map[uint64]int64{120_000: -60_000, 0: -60_000, hourMs: -hourMs - 60_000} {
		t.Run(fmt.Sprintf("off for %d ms", offMs), func(t *testing.T) { wantFinality(t, play(t, offMs, errorMs)) })
	}
}

// To the nodes, each of these is a reboot on a fast clock.
func TestWithNoTimeServerABlackoutWaitsForOperators(t *testing.T) {
	for _, offMs := range []uint64{20_000, hourMs} {
		w := runningWorld(t, 1, 6)
		w.noTimeServers = true
		w.rebootAll(offMs, 0)
		wantWaitForOperators(t, w)
	}
}

func TestWithNoTimeServerARestartOrARebootOfHalfTheStakeNeedsNoOperator(t *testing.T) {
	w := runningWorld(t, 1, 6)
	w.noTimeServers = true
	for _, n := range w.nodes {
		n.crash()
	}
	w.runSlots(hourMs / slotMs)
	for _, n := range w.nodes[:3] {
		n.agreed.ThisBoot = false
	}
	for _, n := range w.nodes {
		n.start()
	}
	wantFinality(t, w)
}

// wantWaitForOperators requires a halt and nothing worse, which `validator resume` on over a third of the stake ends.
func wantWaitForOperators(t *testing.T, w *world) {
	t.Helper()
	if w.awaitNewFinality() == nil {
		t.Fatal("the quorum followed a clock that may be fast")
	}
	for _, n := range w.nodes[:len(w.nodes)/3+1] {
		n.crash()
		n.agreed, n.agreedSetMs = startup.AgreedClock{TimeMs: n.nowMs(), ThisBoot: true}, n.setMs()
		n.start()
	}
	wantFinality(t, w)
}

// rebootAfterJump has all clocks jump ten minutes ahead, and all machines reboot. If their clocks are still wrong, they are put right later.
func rebootAfterJump(t *testing.T, offMs uint64, stillFast bool) *world {
	const errorMs = 600_000
	w := runningWorld(t, 1, 6)
	w.stepAll(errorMs)
	if w.runSlots(20); stillFast {
		for range 2 {
			w.rebootAll(offMs, errorMs)
			w.runSlots(30)
		}
		w.putClocksRight()
	} else {
		w.rebootAll(offMs, 0)
	}
	return w
}

func TestARebootDoesNotHideAJumpThatAQuorumHasSeen(t *testing.T) {
	for name, c := range map[string]struct {
		offMs     uint64
		stillFast bool
	}{"still fast": {60_000, true}, "put right": {60_000, false}, "put right in a long blackout": {hourMs, false}} {
		t.Run(name, func(t *testing.T) { wantFinality(t, rebootAfterJump(t, c.offMs, c.stillFast)) })
	}
}

// The clocks are right, and show just what they would if they were still fast and the machines had been off for five minutes.
func TestAQuorumThatIsOffForAboutAsLongAsItsJumpGoesOnByItself(t *testing.T) {
	wantFinality(t, rebootAfterJump(t, 900_000, false))
}

func TestOneFastClockFinalizesNothing(t *testing.T) {
	for name, mislead := range map[string]func(*node){
		"a reboot an hour fast":     reboot(hourMs),
		"a reboot ten seconds fast": reboot(10_000),
		"a jump of thirty seconds":  func(n *node) { n.setClockError(30_000) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				w := runningWorld(t, seed, 10)
				for _, n := range w.nodes[seed%2:] { // A tenth stays up, or nobody does.
					mislead(n)
				}
				from := w.clock().SlotAt(w.nowMs)
				if w.runSlots(60); w.audit.broken != nil || w.nodes[1].choice.Finalized.Slot > from {
					t.Fatalf("seed %d finalized %s: %v", seed, w.nodes[1].choice.Finalized, w.audit.broken)
				}
				w.putClocksRight()
				wantFinality(t, w)
			}
		})
	}
}

// Each machine heeds a bad time source at its own next poll. Its error is small enough for the others' votes to seem merely late.
func TestClocksThatGoFastOneByOneFinalizeNothingAheadOfTime(t *testing.T) {
	for name, mislead := range map[string]func(*node){"reboots": reboot(12_000), "jumps": func(n *node) { n.setClockError(12_000) }} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t, 1, 4)
			for _, n := range w.nodes {
				mislead(n)
				w.runSlots(15)
			}
			if w.runSlots(15); w.audit.broken != nil {
				t.Fatal(w.audit.broken)
			}
			w.putClocksRight()
			wantFinality(t, w)
		})
	}
}

// Machines boot sooner than their routers, and with no route to a time service. The node that stayed up is reached two slots after the rest.
func TestAQuorumWhoseNetworkComesUpLateDoesNotFollowItsFastClock(t *testing.T) {
	for seed := range uint64(5) {
		w := runningWorld(t, seed, 10)
		w.noTimeServers = true
		for i, n := range w.nodes[1:] {
			n.side = i + 1
			reboot(hourMs)(n)
		}
		w.runSlots(30)
		for _, n := range w.nodes[1:] {
			n.side = 1
		}
		w.runSlots(2)
		w.nodes[0].side, w.noTimeServers = 1, false
		if w.runSlots(60); w.audit.broken != nil {
			t.Errorf("seed %d: %v", seed, w.audit.broken)
			continue
		}
		w.putClocksRight()
		wantFinality(t, w)
	}
}

// But for the time servers, the nodes get the very inputs that they would after an hour's blackout.
func TestASharedFastClockFinalizesNothingThoughNobodyStayedUp(t *testing.T) {
	if err := misleadAll(t, 20, reboot(hourMs)); err != nil {
		t.Error(err)
	}
}

func TestExactlyAQuorumReturnsByItselfFromAnHourOff(t *testing.T) {
	for name, rebooted := range map[string]bool{"restarted": false, "rebooted": true} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t, 1, 6)
			for _, n := range w.nodes {
				n.crash()
				n.agreed.ThisBoot = !rebooted
			}
			w.runSlots(hourMs / slotMs)
			for _, n := range w.nodes[:4] {
				n.start()
			}
			wantFinality(t, w)
		})
	}
}

// putBackAlone puts a machine back by half a minute, where it hears nobody, and returns the promise that it breaks.
func putBackAlone(t *testing.T, withClock bool) error {
	const ageSlots = 15
	w := runningWorld(t, 1, 3)
	n := w.nodes[0]
	n.conduct = forgetful
	n.boot(0, false)
	w.runSlots(10)
	taken := n.snapshot()
	w.runSlots(ageSlots)
	if n.side = 1; withClock {
		n.errorMs = -int64(w.nowMs - taken.atMs)
	}
	n.putBack(taken)
	if w.runSlots(ageSlots); w.audit.broken != nil {
		return w.audit.broken
	}
	return nil
}

func TestAMachineThatIsPutBackWithItsMemoryAndItsClockServesItsOldHead(t *testing.T) {
	if err := putBackAlone(t, false); err != nil {
		t.Fatal(err)
	}
	if putBackAlone(t, true) == nil {
		t.Error("it noticed that it had been put back; correct docs/security.md")
	}
}
