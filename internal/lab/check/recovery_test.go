package check

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func misses(rec *record.Record, promisesOnly bool, what string) bool {
	return strings.Contains(strings.Join(Run(rec, promisesOnly).Missed, "\n"), what)
}

func TestRecoveryCountsFromTheUndoingOfTheFault(t *testing.T) {
	rec := honest()
	rec.Setup.Expect.RecoveryMs = 4999
	if !misses(rec, true, "never returned") {
		t.Error("a run in which the quorum was never lost passed")
	}
	rec.Faults = []record.Fault{fault("kill", 20, 40, 0, 1)}
	rec.Faults[0].UndoneMs = timeOf(39) + 1
	// The first block proposed since is number 40.
	if got := Run(rec, false).RecoveryMs; got != slotMs+finalLagMs-1 || misses(rec, false, "recovery") {
		t.Errorf("recovery took %d ms", got)
	}
	if rec.Setup.Expect.RecoveryMs--; !misses(rec, false, "recovery") {
		t.Error("a slow recovery passed")
	}
}

// Each record is slower than its target: first by a little, and then past any doubt.
func TestABusyMachineExcusesOnlyALittleSlownessInRecovering(t *testing.T) {
	syncing := func(rec *record.Record, from, until, every int) {
		for i := from; i < until; i += every {
			s := &rec.Nodes[1].Statuses[i]
			s.View, s.LastAskedMs = record.View{Syncing: true}, s.FromMs+1000
		}
	}
	for name, slow := range map[string]func(*record.Record) (tookMs int64, targetMs *int64){
		"recovery": func(rec *record.Record) (int64, *int64) {
			rec.Faults = []record.Fault{fault("kill", 20, 40, 0, 1)}
			rec.Faults[0].UndoneMs = timeOf(22)
			return Run(rec, true).RecoveryMs, &rec.Setup.Expect.RecoveryMs
		},
		"catch_up_time": func(rec *record.Record) (int64, *int64) {
			rec.Faults = []record.Fault{fault("kill", 20, 25, 1)}
			syncing(rec, 20, 60, 1)
			return Run(rec, true).CatchUp.WorstMs, &rec.Setup.Expect.CatchUpTimeMs
		},
		"idle_syncing": func(rec *record.Record) (int64, *int64) {
			syncing(rec, 20, 90, 2)
			return Run(rec, true).IdleSyncingMs, &rec.Setup.Expect.IdleSyncingMs
		},
	} {
		rec := honest()
		tookMs, targetMs := slow(rec)
		if *targetMs = tookMs/3 + 1; misses(rec, true, name) || !misses(rec, false, name) {
			t.Errorf("%s of %d ms must miss a target of %d, but not on a busy machine", name, tookMs, *targetMs)
		}
		if *targetMs = tookMs/3 - 1; !misses(rec, true, name) || Run(rec, true).Passed() {
			t.Errorf("%s of %d ms passed on a busy machine, with a target of %d", name, tookMs, *targetMs)
		}
	}
}

func TestCalmWaitLeavesOutOnlyTheSlotsAfterAFaultBeginsOrEnds(t *testing.T) {
	for late, counts := range map[int]bool{10: true, 22: false, 35: true, 52: false, 65: true} {
		rec := honest()
		rec.Setup.Expect.CalmWaitMs, rec.Faults = 5000, []record.Fault{fault("kill", 20, 50, 3)}
		if misses(rec, false, "calm_wait") {
			t.Fatal("an honest record missed it")
		}
		if rec.Transfers[late].Answers[0].AtMs += 1001; misses(rec, false, "calm_wait") != counts {
			t.Errorf("whether a long wait in slot %d counts should be %t", late, counts)
		}
	}
}

func TestWorkRateCountsAMinerThatIsDownAndNotOneThatHasQuit(t *testing.T) {
	for action, want := range map[string]float64{"kill": 30.0 / 60, "stop_mining": 30.0 / 40} {
		rec := honest()
		rec.Setup.Nodes[0].HashesPerSecond, rec.Setup.Nodes[3].HashesPerSecond = 5, 5
		rec.Faults, rec.Setup.Expect.WorkRateShare = []record.Fault{fault(action, 1, 9, 3)}, 0.6
		if got := Run(rec, false).WorkRateShare; got != want || misses(rec, false, "work_rate_share") != (want < 0.6) {
			t.Errorf("under %s the share was %v, not %v", action, got, want)
		}
	}
}

func TestALoadIsHeldToItsOwnCeiling(t *testing.T) {
	rec := honest()
	rec.Loads = append(rec.Loads, rec.Loads[0])
	rec.Setup.Expect.LoadWaitP99Ms = []int64{3999, 9000}
	if !misses(rec, false, "load 0's wait_p99") || misses(rec, true, "load 0") || !misses(rec, true, "load 1 sent nothing") {
		t.Error(Run(rec, false).Missed)
	}
}

func TestANodeIsDownWhileItIsMended(t *testing.T) {
	rec := honest()
	rec.Faults = []record.Fault{fault("corrupt", 10, 11, 0), fault("kill", 20, 40, 1)}
	if !Run(rec, true).Passed() {
		t.Fatal("two thirds were up throughout")
	}
	rec.Faults[0].Mends = []record.Mend{{Node: 0, FromMs: timeOf(25), UntilMs: timeOf(35)}}
	if live := Run(rec, true).Promises["live"]; !strings.Contains(strings.Join(live.Violations, "\n"), "without a quorum") {
		t.Errorf("%+v", live)
	}
}

func TestSyncingIsExcusedByATroubleThatStrikesOthers(t *testing.T) {
	for name, trouble := range map[string]func(*record.Record){
		"the rest are cut off from it": func(r *record.Record) { r.Faults = []record.Fault{fault("partition", 1, 60, 0, 2)} },
		"nobody mines": func(r *record.Record) {
			r.Setup.Nodes[0].Miner, r.Hosts[0].TerminalMs = true, timeOf(60)
			r.Faults = []record.Fault{fault("stop_mining", 1, 58, 0)}
		},
		"it is on the old rules": func(r *record.Record) { r.Setup.Nodes[1].Legacy = true },
	} {
		rec := honest()
		for i := range 60 {
			rec.Nodes[1].Statuses[i].View = record.View{Syncing: true}
		}
		trouble(rec)
		var p Promise
		if index(rec).checkSyncingHasACause(&p); p.Broken > 0 {
			t.Errorf("%s: %v", name, p.Violations)
		}
	}
}

func TestSpellsOfSyncingAddUpUnlessAFaultOnANodeExplainsThem(t *testing.T) {
	for action, want := range map[string]bool{"strangers": true, "kill": false} {
		rec := honest()
		rec.Setup.Expect.IdleSyncingMs, rec.Faults = 5000, []record.Fault{fault(action, 20, 60, 0)}
		for i := 30; i < 60; i += 2 {
			s := &rec.Nodes[1].Statuses[i]
			s.View, s.LastAskedMs = record.View{Syncing: true}, s.FromMs+1000
		}
		if got := misses(rec, false, "idle_syncing"); got != want {
			t.Errorf("beside a fault %s, missed is %t", action, got)
		}
	}
}

// Node 1 says syncing for more than 3 epochs, up to slot 100, where the scenario allows 95 slots for catching up.
func TestTheTimeForCatchingUpExcusesOnlyAFaultsTargetUntilItIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		fault       record.Fault
		syncingFrom int
		excused     bool
	}{
		"it is catching up":             {fault("kill", 1, 10, 1), 1, true},
		"its time has run out":          {fault("kill", 1, 4, 1), 1, false},
		"it was back, and has relapsed": {fault("kill", 1, 10, 1), 20, false},
		"the fault struck others":       {fault("partition", 1, 10, 0, 2), 1, false},
	} {
		rec := honest()
		rec.Faults, rec.Setup.Expect.CatchUpTimeMs = []record.Fault{c.fault}, 95*slotMs
		for i := c.syncingFrom; i < 100; i++ {
			rec.Nodes[1].Statuses[i].View = record.View{Syncing: true}
		}
		var p Promise
		if index(rec).checkSyncingHasACause(&p); (p.Broken == 0) != c.excused {
			t.Errorf("%s: the violations are %q", name, p.Violations)
		}
	}
}
