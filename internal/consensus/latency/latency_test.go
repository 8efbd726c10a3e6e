package latency

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const members = 1500

var discard = slog.New(slog.DiscardHandler)

// Members below lateFrom are absent, and those from there up to promptFrom are late in every other round.
const lateFrom, promptFrom = 100, 600

func newCommittee(t testing.TB, era beacon.Era) *beacon.Committee {
	set := beacon.Set{Era: era}
	for i := range members {
		set.Members = append(set.Members, beacon.Member{Key: bls.PublicKey{byte(i >> 8), byte(i)}, Stake: ledger.Amount(1_000_000 + i)})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	return committee
}

// votes is signed by the members from first on.
func votes(kind beacon.Kind, round, slot, first int) beacon.Vote {
	vote := beacon.Vote{Signers: beacon.NewBitmap(members)}
	vote.Statement = beacon.Statement{Kind: kind, Position: beacon.Position{Round: beacon.Round(round)}, Slot: beacon.Slot(slot)}
	for i := first; i < members; i++ {
		vote.Signers.Add(i)
	}
	return vote
}

func playRound(a *Attendance, committee *beacon.Committee, round int) {
	a.Count(votes(beacon.Notarize, round, round, []int{lateFrom, promptFrom}[round%2]), committee, true)
	a.Count(votes(beacon.Notarize, round, round, lateFrom), committee, false)
}

func lagsOf(a *Attendance) (report rest.Latency) {
	a.Lags().Describe(&report)
	return report
}

func TestTheLateAreNamedThoughEveryCertificateHoldsThem(t *testing.T) {
	a, committee := new(Attendance), newCommittee(t, 0)
	for round := range samplesMax {
		playRound(a, committee, round)
	}
	report := lagsOf(a)
	if report.Late.Validators != promptFrom-lateFrom || report.Absent.Validators != lateFrom ||
		len(report.Late.Keys) != namedMax || bls.PublicKey(report.Late.Keys[0]) != committee.Members[promptFrom-1].Key {
		t.Errorf("%+v", report)
	}
	for i, want := range map[int]string{0: rest.LagAbsent, lateFrom: rest.LagLate, promptFrom: ""} {
		if got := a.Lags().Of(committee.Members[i].Key); got != want {
			t.Errorf("member %d is %q, and not %q", i, got, want)
		}
	}
	for round := samplesMax; round < 2*samplesMax; round++ {
		a.Count(votes(beacon.Notarize, round, round, 0), committee, true)
	}
	if report := lagsOf(a); report.Late.Validators+report.Absent.Validators > 0 {
		t.Errorf("once all are prompt: %+v", report)
	}
}

func TestNeitherCertificatesNorThinSamplesMakeThePromptLookLate(t *testing.T) {
	a, committee := new(Attendance), newCommittee(t, 0)
	for round := range 3 * samplesMax {
		a.Count(votes(beacon.Notarize, round, round, members/3), committee, false)
		if round >= samplesMax {
			a.Count(votes(beacon.Notarize, round, round, members/2), committee, true)
			a.Count(votes(beacon.Notarize, round, round, 0), committee, true)
		}
		if report := lagsOf(a); report.Late.Validators+report.Absent.Validators > 0 {
			t.Fatalf("round %d: %+v", round, report)
		}
	}
}

func TestAStallNamesThoseWhoAreThereAndDoNotNotarizeUntilTheEraEnds(t *testing.T) {
	a, committee := new(Attendance), newCommittee(t, 0)
	a.Count(votes(beacon.Notarize, 7, 10, promptFrom), committee, true)
	for slot := 14; slot < 100; slot++ {
		a.Count(votes(beacon.Here, 7, slot, 0), committee, true)
	}
	if report := lagsOf(a); report.Late.Validators != promptFrom || report.Absent.Validators != 0 {
		t.Errorf("%+v", report)
	}
	next := votes(beacon.Notarize, 0, 101, 0)
	next.Statement.Position.Era = 1
	if a.Count(next, newCommittee(t, 1), true); lagsOf(a).Late.Validators != 0 {
		t.Error("places in one era's set were taken for the next's")
	}
}

func TestTheStagesAddUpHoweverTheyOverlap(t *testing.T) {
	slots := beacon.Clock{GenesisMs: 1e6, SlotMs: 2000}
	const never = 1 << 20
	for name, c := range map[string]struct {
		heard, whole, executed, notarized, final int
		want                                     []uint64
	}{
		"in order":              {100, 130, 150, 500, 900, []uint64{2000, 100, 30, 20, 350, 400, 900}},
		"it comes early":        {-50, -50, 20, 500, 900, []uint64{2000, 0, 0, 20, 480, 400, 900}},
		"the others go first":   {100, 130, 700, 500, 900, []uint64{2000, 100, 30, 570, 0, 200, 900}},
		"final before executed": {100, 130, never, 500, 900, []uint64{2000, 100, 30, 770, 0, 0, 900}},
		"a slow clock":          {-900, -800, -700, -600, -500, []uint64{2000, 0, 0, 0, 0, 0, 0}},
	} {
		s := NewStages(slots, slots.StartMs(2), nil, discard)
		for slot := range beacon.Slot(3 * blocksMax) {
			header := beacon.Header{Slot: slot, Payload: wire.Hash{1}, Rank: beacon.FirstRank + beacon.Rank(slot%2)}
			at := func(ms int) uint64 { return uint64(int(slots.StartMs(slot)) + ms) }
			s.Heard(at(c.heard), &header, false)
			s.Heard(at(c.whole), &header, true)
			s.Asked(at(c.whole), header.Hash())
			s.Ended(at(c.notarized), header.Hash(), Notarization)
			if c.executed != never {
				s.Ended(at(c.executed), header.Hash(), Execution)
			}
			s.Finalized(at(c.final), []beacon.Ref{header.Ref()})
		}
		var report rest.Latency
		s.Describe(&report)
		if report.Blocks != blocksMax || report.BackupBlocks != blocksMax/2 ||
			!slices.EqualFunc(report.Stages, c.want, func(w rest.StageWait, ms uint64) bool { return w.MedianMs == ms && w.MaxMs == ms }) {
			t.Errorf("%s: %+v, and not %v", name, report, c.want)
		}
	}
}

func TestOnlyABusyEngineIsBlamedForABlocksWait(t *testing.T) {
	slots := beacon.Clock{GenesisMs: 1e6, SlotMs: 2000}
	for name, c := range map[string]struct {
		busy, asked        bool
		arrival, execution uint64
	}{
		"it is asked late":                    {false, true, 700, 20},
		"it is final before it is asked":      {false, false, 900, 0},
		"it is asked late, behind others":     {true, true, 100, 620},
		"it is final while others hold it up": {true, false, 100, 800},
	} {
		s := NewStages(slots, 0, nil, discard)
		for slot := range beacon.Slot(4) {
			header, dateMs := beacon.Header{Slot: slot, Payload: wire.Hash{1}}, slots.StartMs(slot)
			if c.busy {
				s.Asked(dateMs, wire.Hash{2})
			}
			s.Heard(dateMs+100, &header, true)
			if c.asked {
				s.Asked(dateMs+700, header.Hash())
				s.Ended(dateMs+720, header.Hash(), Execution)
			}
			s.Finalized(dateMs+900, []beacon.Ref{header.Ref()})
		}
		var report rest.Latency
		if s.Describe(&report); report.Stages[Arrival].MaxMs != c.arrival || report.Stages[Execution].MaxMs != c.execution {
			t.Errorf("%s: %+v", name, report.Stages)
		}
	}
}

// BenchmarkABlock is all that one block and one report cost among 1,500 validators, of whom 600 lag.
func BenchmarkABlock(b *testing.B) {
	a, s, committee := new(Attendance), NewStages(beacon.Clock{GenesisMs: 1, SlotMs: 2000}, 0, nil, discard), newCommittee(b, 0)
	for round := 0; b.Loop(); round++ {
		header, nowMs := beacon.Header{Slot: beacon.Slot(round)}, uint64(round*2000+rand.N(500))
		s.Heard(nowMs, &header, false)
		s.Heard(nowMs, &header, true)
		playRound(a, committee, round)
		s.Finalized(nowMs+500, []beacon.Ref{header.Ref()})
		s.Describe(new(lagsOf(a)))
	}
}

func TestOnlyASlowBlockIsLoggedWithItsRankAndStages(t *testing.T) {
	slots := beacon.Clock{GenesisMs: 1000, SlotMs: 2000}
	for name, c := range map[string]struct {
		rank                 beacon.Rank
		slot                 beacon.Slot
		notarizedMs, finalMs uint64
		want                 string
	}{
		"an ordinary block":    {1, 2, 1500, 3000, ""},
		"an idle network's":    {1, 4, 1500, 3000, ""},
		"a late backup's":      {4, 3, 1500, 3000, "rank=4 date_ms=7000 heard=300 interval=4000 arrival=300 transfers=200 execution=100 notarization=900"},
		"one slow to notarize": {1, 2, 2100, 3000, "notarization=1500 finalization=900 total=3000"},
		"one slow to finalize": {1, 2, 1500, 3600, "finalization=2100"},
	} {
		var log strings.Builder
		s := NewStages(slots, 0, nil, slog.New(slog.NewTextHandler(&log, nil)))
		parent, block := beacon.Header{Slot: 1, Rank: 1}, beacon.Header{Slot: c.slot, Rank: c.rank, Payload: wire.Hash{1}}
		s.Heard(slots.StartMs(1), &parent, true)
		s.Finalized(slots.StartMs(2), []beacon.Ref{{Hash: parent.Hash()}})
		dateMs := slots.StartMs(c.slot)
		s.Heard(dateMs+300, &block, false)
		s.Ended(dateMs+500, block.Hash(), Transfers)
		s.Asked(dateMs+500, block.Hash())
		s.Ended(dateMs+600, block.Hash(), Execution)
		s.Ended(dateMs+c.notarizedMs, block.Hash(), Notarization)
		s.Finalized(dateMs+c.finalMs, []beacon.Ref{{Hash: block.Hash()}})
		if got := log.String(); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: logged %q, want %q", name, got, c.want)
		}
	}
}
