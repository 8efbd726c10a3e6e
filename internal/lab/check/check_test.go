package check

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/larchmont-pay/larchmont/internal/lab/check/receipts"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	start      = 1_000_000
	slotMs     = 2000
	terminalAt = 3   // The height of the terminal block.
	lastHeight = 150 // Five minutes in.
	finalLagMs = 3000
)

func timeOf(height uint64) int64 { return start + int64(height)*slotMs }

func ref(view string, height uint64) record.BlockRef {
	return record.BlockRef{View: view, Height: height, Hash: fmt.Sprint("block-", height), TimeMs: timeOf(height)}
}

// honest writes the record of a small, flawless run: three upgraded nodes with equal stakes, a legacy
// node with a shadow block, and one transfer in each block.
func honest() *record.Record {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	address := func(key []byte) string {
		groups, _ := bech32.ConvertBits(key, 8, 5, true)
		text, _ := bech32.EncodeM("larch", groups)
		return text
	}
	payer, payee := address(key[32:]), address(make([]byte, 32))
	rec := &record.Record{
		Setup: &record.Setup{
			HostCount: 1, ChainID: strings.Repeat("11", 32), Threshold: 35, SlotMs: slotMs, EpochSlots: 16, StartMs: start,
			Genesis: record.Genesis{Supply: 10_000, Untouched: 1000, Balances: map[string]uint64{payer: 9000}},
			Nodes:   []record.NodeSetup{{Stake: 1, Validators: 1, FeeAccount: "maker"}, {Stake: 1, Validators: 1}, {Stake: 1, Validators: 1}, {Legacy: true, FeeAccount: "legacy"}},
		},
		Hosts: []record.Host{{TerminalMs: timeOf(terminalAt), HealedMs: timeOf(lastHeight), EndMs: timeOf(lastHeight + 5)}},
		Loads: []record.Traffic{{Rate: 0.5, FromMs: start, UntilMs: timeOf(lastHeight), Arrivals: lastHeight}},
	}
	var node record.Node
	for height := range uint64(lastHeight + 1) {
		block := record.Block{Height: height, Hash: ref("", height).Hash, ParentHash: ref("", height-1).Hash, TimeMs: timeOf(height), Kind: "work", TotalWork: 10 * (1 + min(height, terminalAt)), FeeAccount: "maker"}
		finalMs := timeOf(max(height, terminalAt+1)) + finalLagMs
		if height > 0 {
			t := record.Transfer{Kind: record.Ordinary, ArrivalMs: timeOf(height) - 1000, Payer: payer, Payee: payee, Amount: 10, Fee: 1, ExpiresAtMs: timeOf(height) + 119_000, Reference: fmt.Sprintf("%032x", height)}
			id := receipts.IDOf(unhex(rec.Setup.ChainID), receipts.SignedOf(&t).Terms())
			t.ID, t.Signature = hex.EncodeToString(id), hex.EncodeToString(ed25519.Sign(key, id))
			reply := record.Reply{AskedMs: t.ArrivalMs, AtMs: finalMs, HTTP: 200, Block: ref("finalized", height)}
			t.Answers = []record.Answer{{Reply: reply, Call: record.Submit, Status: "finalized", Final: true}}
			rec.Transfers = append(rec.Transfers, t)
			rec.Reads = append(rec.Reads, record.BalanceRead{Reply: reply, Address: payee, At: "finalized", Balance: 10 * height})
			block.Transfers = []record.Included{{ID: t.ID, Payer: payer, Payee: payee, Amount: 10, Fee: 1, Outcome: "applied"}}
		}
		view := record.View{Head: ref("head", height)}
		if height > terminalAt {
			block.Kind = "staked"
			node.Signatures = append(node.Signatures, record.Signature{Kind: "notarize", Round: height, Block: block.Hash}, record.Signature{Kind: "finalize", Round: height, Block: block.Hash})
		}
		if height > terminalAt+2 {
			view.Finalized, view.Terminal = ref("finalized", height-2), record.Terminal{Height: terminalAt, Hash: ref("", terminalAt).Hash, Settled: true}
		}
		rec.Blocks = append(rec.Blocks, block)
		node.Statuses = append(node.Statuses, record.Status{FromMs: timeOf(height), LastAskedMs: timeOf(height + 1), View: view})
		node.Chain = append(node.Chain, record.Link{Hash: block.Hash, Digest: block.ContentDigest()})
	}
	for i := range 3 {
		rec.Nodes = append(rec.Nodes, record.Node{Index: i, Statuses: slices.Clone(node.Statuses), Chain: slices.Clone(node.Chain), FinalizedCount: len(node.Chain), Signatures: slices.Clone(node.Signatures)})
	}
	rec.Blocks = append(rec.Blocks, record.Block{Height: terminalAt + 1, Hash: "shadow", ParentHash: ref("", terminalAt).Hash, Kind: "work", TotalWork: 50, FeeAccount: "legacy", TimeMs: timeOf(terminalAt + 1)})
	rec.Nodes = append(rec.Nodes, record.Node{Index: 3, Statuses: []record.Status{{FromMs: timeOf(5), LastAskedMs: timeOf(lastHeight), View: record.View{Legacy: true, Head: shadowHead}}}})
	return rec
}

var shadowHead = record.BlockRef{View: "head", Height: terminalAt + 1, Hash: "shadow", TimeMs: timeOf(terminalAt + 1)}

func TestAnHonestRecordPassesAndIsMeasured(t *testing.T) {
	report := Run(honest(), false)
	for name, promise := range report.Promises {
		if !promise.Held {
			t.Errorf("%s: %v", name, promise.Violations)
		}
	}
	if !report.Passed() || report.Wait != (Waits{4000, 4000, 4000}) || report.HandoffGapMs != slotMs+finalLagMs ||
		report.TerminalCandidates != 1 || report.ShadowBlocks != 1 || report.InFlight.Count != terminalAt {
		t.Errorf("%+v", report)
	}
}

func fault(action string, from, until uint64, targets ...int) record.Fault {
	return record.Fault{Action: action, Targets: targets, FromMs: timeOf(from), UntilMs: timeOf(until), Evidence: []record.Evidence{{Count: 1}}}
}

// expire makes the network drop transfer i, and call it expired at that time.
func expire(r *record.Record, i int, atMs int64) {
	r.Blocks[i+1].Transfers, r.Reads = nil, r.Reads[:i]
	r.Transfers[i].Answers = []record.Answer{{Reply: record.Reply{AtMs: atMs}, Call: record.Submit, Status: "rejected", Reason: "expired", Final: true}}
}

// stall holds back all finality from height 30 on for a while, with every node up.
func stall(r *record.Record, spanMs int64) {
	during := func(atMs int64) bool { return atMs > timeOf(30) && atMs < timeOf(30)+spanMs }
	for i := range r.Transfers {
		if during(r.Transfers[i].Answers[0].AtMs) {
			r.Transfers[i].Answers[0].AtMs, r.Reads[i].AtMs = timeOf(30)+spanMs, timeOf(30)+spanMs
		}
	}
	for _, node := range r.Nodes[:3] {
		for i, s := range node.Statuses {
			if during(s.FromMs) {
				node.Statuses[i].Finalized = ref("finalized", 28)
			}
		}
	}
}

func TestEachDoctoredRecordBreaksItsPromise(t *testing.T) {
	for name, doctor := range map[string]func(r *record.Record){
		"final: not on the finalized chain": func(r *record.Record) { r.Nodes[1].Statuses[20].Finalized.Hash = "rival" },
		"final: differs from another":       func(r *record.Record) { r.Nodes[2].Chain[9].Digest = "other" },
		"final: does not hold it":           func(r *record.Record) { r.Transfers[9].Answers[0].Block = ref("finalized", 5) },
		"final: fell":                       func(r *record.Record) { r.Nodes[0].Statuses[30].Finalized = ref("finalized", 8) },

		"final: has lost its oldest blocks": func(r *record.Record) {
			for _, node := range r.Nodes[:3] {
				clear(node.Chain[:50])
			}
		},
		"final: could not prove": func(r *record.Record) {
			r.Faults, r.Hosts[0].NoReceiptFrom = []record.Fault{fault("pause", 20, 21, 1)}, []int{1}
		},
		"final: block 9999": func(r *record.Record) {
			reply := record.Reply{HTTP: 200, AskedMs: timeOf(lastHeight + 1), AtMs: timeOf(lastHeight + 1), Block: ref("finalized", 9999)}
			reply.Block.TimeMs = reply.AtMs
			r.Reads = append(r.Reads, record.BalanceRead{At: "finalized", Reply: reply})
		},

		"one_terminal: does not cross": func(r *record.Record) { r.Setup.Threshold = 25 },
		"one_terminal: settled on":     func(r *record.Record) { r.Nodes[1].Statuses[9].Terminal.Hash = "rival" },
		"one_terminal: served shadow":  func(r *record.Record) { r.Nodes[0].Statuses[4].Head = shadowHead },
		"one_terminal: mined shadow":   func(r *record.Record) { r.Blocks[len(r.Blocks)-1].FeeAccount = "maker" },
		"one_terminal: never settled":  func(r *record.Record) { r.Nodes[2].Statuses = r.Nodes[2].Statuses[:4] },

		"once: is in blocks": func(r *record.Record) {
			r.Blocks[9].Transfers = append(r.Blocks[9].Transfers, r.Blocks[2].Transfers...)
		},
		"once: no client signed":     func(r *record.Record) { r.Transfers[7].Signature = r.Transfers[8].Signature },
		"once: which no client":      func(r *record.Record) { r.Blocks[9].Transfers[0].Amount++ },
		"once: outside its lifetime": func(r *record.Record) { r.Blocks[lastHeight].TimeMs += 200_000 },
		"once: and rejected expired": func(r *record.Record) {
			r.Transfers[7].Answers = append(r.Transfers[7].Answers, record.Answer{Status: "rejected", Reason: "expired", Final: true})
		},

		"conserved: the replay has":   func(r *record.Record) { r.Reads[40].Balance++ },
		"conserved: replay disagrees": func(r *record.Record) { r.Blocks[lastHeight].Transfers[0].Outcome = "declined" },
		"conserved: the supply is":    func(r *record.Record) { r.Setup.Genesis.Supply++ },
		"conserved: overdraws":        func(r *record.Record) { r.Blocks[9].Withdrawals = []record.Withdrawal{{Payee: "thief", Amount: 1}} },

		"outcome: never had an outcome": func(r *record.Record) { r.Transfers[7].Answers = nil },
		"outcome: had not passed it":    func(r *record.Record) { expire(r, 7, timeOf(20)) },
		"outcome: despite its flaw":     func(r *record.Record) { r.Transfers[7].Kind, r.Transfers[7].Flaw = record.Invalid, record.WrongChain },

		"live: had no outcome by":   func(r *record.Record) { r.Transfers[20].Answers[0].AtMs += 130_000 },
		"live: two minutes to live": func(r *record.Record) { expire(r, 20, timeOf(80)) },
		"live: without a quorum":    func(r *record.Record) { r.Faults = []record.Fault{fault("kill", 20, 40, 0, 1)} },
		"live: without a quorum si": func(r *record.Record) {
			r.Faults = []record.Fault{fault("partition", 20, 40, 0), fault("pause", 10, 30, 1)}
		},
		"live: nothing became final": func(r *record.Record) { stall(r, 114_000) },
		"live: within 3 epochs": func(r *record.Record) {
			for i := range 60 {
				r.Blocks[i].Kind = "work"
			}
		},

		"labelled: read \"head\"":  func(r *record.Record) { r.Reads[9].Block.View = "head" },
		"labelled: as head at":     func(r *record.Record) { r.Nodes[1].Statuses[40].Head = ref("head", 37) },
		"labelled: not caught up":  func(r *record.Record) { r.Nodes[1].FinalizedCount = 50 },
		"labelled: with final tru": func(r *record.Record) { r.Transfers[7].Answers[0].Status = "included" },

		"labelled: (invented) at": func(r *record.Record) {
			read := &r.Reads[20]
			read.At, read.Block.View, read.Block.Hash = "head", "head", "invented"
		},
		"labelled: (unknown) at": func(r *record.Record) { r.Nodes[1].Statuses[40].Head.Hash = "unknown" },
		"labelled: not its own":  func(r *record.Record) { r.Nodes[1].Statuses[40].Head.Height++ },
		"labelled: said syncing for": func(r *record.Record) {
			for i := range 60 {
				r.Nodes[1].Statuses[i].View = record.View{Syncing: true}
			}
		},
		"labelled: with a quorum and no fault": func(r *record.Record) {
			r.Faults = []record.Fault{fault("strangers", 0, 140, 0, 1, 2)}
			for i := range 60 {
				r.Nodes[1].Statuses[i].View = record.View{Syncing: true}
			}
		},
		"labelled: served mined block 1 ": func(r *record.Record) {
			for i := range r.Blocks {
				r.Blocks[i].Kind, r.Blocks[i].SeenMs = "work", r.Blocks[i].TimeMs
			}
			r.Nodes[1].Statuses[130].Head = ref("head", 1)
		},
		"labelled: served block 30": func(r *record.Record) {
			r.Faults = []record.Fault{fault("partition", 20, 140, 3), fault("equivocate", 20, 140, 0)}
			r.Nodes[1].Statuses[130].Head = ref("head", 30)
		},

		"no_double_vote: never silenced": func(r *record.Record) {
			r.Faults, r.Nodes[1].Signatures = []record.Fault{fault("slow_engine", 20, 21, 1)}, nil
		},
		"no_double_vote: under two thirds": func(r *record.Record) {
			r.Faults, r.Nodes[0].Signatures, r.Nodes[1].Signatures = []record.Fault{fault("flood", 20, 21, 0, 1)}, nil, nil
		},
		"no_double_vote: conflicts": func(r *record.Record) {
			r.Nodes[1].Signatures = append(r.Nodes[1].Signatures, record.Signature{Kind: "notarize", Round: 9, Block: "rival"})
		},
		"no_double_vote: two blocks": func(r *record.Record) {
			r.Nodes[1].Signatures = []record.Signature{{Kind: "block", Slot: 9, Block: "a"}, {Kind: "block", Slot: 9, Block: "b"}}
		},
		"no_double_vote: nothing to check": func(r *record.Record) { r.Nodes = nil },
	} {
		rec := honest()
		doctor(rec)
		promise, want, _ := strings.Cut(name, ": ")
		for _, report := range []*Report{Run(rec, true), Run(spooled(t, *rec, t.TempDir()), true)} {
			if got := report.Promises[promise]; report.Passed() || got.Held || !strings.Contains(strings.Join(got.Violations, "\n"), want) {
				t.Errorf("%s: got %v", name, got.Violations)
			}
		}
	}
}

func TestWhatThePromisesAllowIsNotHeldAgainstARun(t *testing.T) {
	rec := honest()
	rec.Faults = []record.Fault{fault("kill", 20, 40, 0)} // Exactly 2/3 remains.
	rec.Nodes[1].Statuses[40].Head = ref("head", 38)      // At the very edge of what is fresh.
	rec.Nodes[1].Signatures = []record.Signature{{Kind: "notarize", Round: 9, Block: "a"}, {Kind: "notarize", Round: 9, Block: "b"}}
	rec.Setup.Expect.WaitP99Ms = 1
	if report := Run(rec, true); !report.Passed() {
		t.Errorf("%+v", report)
	}
	if Run(rec, false).Passed() {
		t.Error("a missed expectation passed")
	}
}

func TestACutBetweenEnginesAloneLeavesTheQuorum(t *testing.T) {
	rec := honest()
	rec.Faults = []record.Fault{fault("partition", 20, lastHeight, 0), fault("partition", 20, lastHeight, 1)}
	rec.Faults[0].Part, rec.Faults[1].Part = "engine", "engine"
	if report := Run(rec, true); !report.Passed() {
		t.Errorf("finality was held against it: %+v", report.Promises["live"])
	}
	if rec.Transfers[25].Answers[0].AtMs += 130_000; Run(rec, true).Promises["live"].Held {
		t.Error("a wait of over two minutes was excused")
	}
}

func TestARunThatWasNotTheScenarioIsVoid(t *testing.T) {
	for want, doctor := range map[string]func(r *record.Record){
		"fell short":   func(r *record.Record) { r.Loads[0].Arrivals /= 2 },
		"never bit":    func(r *record.Record) { r.Faults = []record.Fault{{Action: "flood"}} },
		"1 of 2 hosts": func(r *record.Record) { r.Setup.HostCount = 2 },
		"spread in 225 to 525": func(r *record.Record) {
			r.Setup.GossipDelayMs, r.Nodes[0].BlockDelays = [2]int64{300, 800}, []uint64{4: 94, 10: 6}
		},
		"far under": func(r *record.Record) {
			r.Setup.GossipDelayMs, r.Nodes[0].BlockDelays = [2]int64{300, 800}, []uint64{5, 5}
		},
	} {
		rec := honest()
		doctor(rec)
		if report := Run(rec, true); report.Passed() || !strings.Contains(strings.Join(report.Problems, "\n"), want) {
			t.Errorf("%s: got %v", want, report.Problems)
		}
	}
}

func TestASilenceThatNeverEndsIsMeasured(t *testing.T) {
	rec := honest()
	for i := 99; i < lastHeight; i++ {
		rec.Transfers[i].Answers = nil
	}
	if got, want := Run(rec, true).LongestSilenceMs, timeOf(lastHeight)-timeOf(99)-finalLagMs; got != want {
		t.Errorf("got %d ms, want %d", got, want)
	}
}

func TestABacklogIsClearedWhenTheSlowestNodeCallsItFinal(t *testing.T) {
	rec := honest()
	rec.Transfers, rec.Loads[0].UntilMs = rec.Transfers[:30], timeOf(20)
	rec.Nodes[1].Statuses[32].FromMs += 500
	if got, want := Run(rec, true).Loads[0].Backlog, (Backlog{Count: 10, ClearedMs: 12*slotMs + 500}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnInterruptedRunGetsNoVerdict(t *testing.T) {
	rec := honest()
	rec.Hosts[0].Problems, rec.Nodes[0].ChainError = []string{record.Interrupted}, "context canceled"
	if report := Run(rec, true); report.Passed() || report.Verdict != "interrupted" || len(report.Promises) > 0 {
		t.Errorf("the verdict is %q, on %d promises", report.Verdict, len(report.Promises))
	}
}

func TestOverloadMustComeAndStayWithinItsBounds(t *testing.T) {
	rec := honest()
	rec.Setup.Expect = record.Expect{RSSMB: 600, BusyAnswers: 2, LongestSilenceMs: slotMs}
	rec.Nodes[0].Costs = []record.Cost{{AtMs: timeOf(1), RSSMB: 601}, {AtMs: timeOf(2), RSSMB: 100}}
	rec.Transfers[0].Answers = append(rec.Transfers[0].Answers, record.Answer{Reply: record.Reply{HTTP: 429, Code: "busy"}})
	missed := strings.Join(Run(rec, false).Missed, "\n")
	for _, want := range []string{"rss_mb was 601", "busy_answers was 1", "longest_silence was"} {
		if !strings.Contains(missed, want) {
			t.Errorf("%q is not among:\n%s", want, missed)
		}
	}
}

func TestAChainThatEveryNodeHasPrunedIsCheckedByTheBlocksThatWereFetchedAsTheyCame(t *testing.T) {
	rec := honest()
	for i := range rec.Nodes {
		rec.Nodes[i].Chain = slices.Clone(rec.Nodes[i].Chain)
		rec.Setup.Nodes[i].Prunes = true
		clear(rec.Nodes[i].Chain[:min(50, rec.Nodes[i].FinalizedCount)])
	}
	if report := Run(rec, false); !report.Passed() {
		t.Errorf("final: %v", report.Promises["final"].Violations)
	}
}

func TestANodeThatTookASnapshotOwesNoOlderHistory(t *testing.T) {
	rec := honest()
	if rec.Setup.Expect.Snapshots = 1; !misses(rec, true, "snapshots") {
		t.Error("a run that was to have a snapshot passed with none")
	}
	rec.Nodes[1].TookSnapshot, rec.Hosts[0].NoReceiptFrom = true, []int{1}
	clear(rec.Nodes[1].Chain[:50])
	if report := Run(rec, false); !report.Passed() {
		t.Errorf("final: %v", report.Promises["final"].Violations)
	}
}

func TestANodeOnTheOldRulesMayEndSyncingOnlyIfItIsInTouch(t *testing.T) {
	for _, inTouch := range []bool{true, false} {
		rec := honest()
		legacy := &rec.Nodes[3]
		endMs := legacy.Statuses[0].LastAskedMs
		legacy.Statuses = append(legacy.Statuses, record.Status{FromMs: endMs, LastAskedMs: endMs, View: record.View{Legacy: true, Syncing: true}})
		legacy.GaveTree = inTouch
		var p Promise
		if index(rec).checkLabelled(&p); (len(p.Violations) == 0) != inTouch {
			t.Errorf("in touch: %t; %q", inTouch, p.Violations)
		}
	}
}

func TestANodeOnTheOldRulesMayEndSyncingOnlyBecauseOfTheHandoff(t *testing.T) {
	excused := func(cause string, handedOff bool) bool {
		rec := honest()
		legacy := &rec.Nodes[3]
		endMs := legacy.Statuses[0].LastAskedMs
		legacy.Statuses = append(legacy.Statuses, record.Status{FromMs: endMs, LastAskedMs: endMs, View: record.View{Legacy: true, Syncing: true}})
		legacy.GaveTree, legacy.LastCause = true, cause
		r := index(rec)
		if !handedOff {
			r.terminalMs = 0
		}
		var p Promise
		r.checkLabelled(&p)
		return !strings.Contains(strings.Join(p.Violations, ""), "node 3 had not caught up")
	}
	for cause, want := range map[string]bool{"plan": true, "mining": true, "behind": false, "peers": false, "clock": false, "unknown": false} {
		if after, before := excused(cause, true), excused(cause, false); after != want || before {
			t.Errorf("%s is an excuse after the handoff: %t; with no handoff: %t", cause, after, before)
		}
	}
}
