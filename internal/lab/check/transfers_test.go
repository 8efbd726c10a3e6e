package check

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// spooled returns a copy of a record whose transfers are in a spool in dir, a few to a frame, and last first.
func spooled(t *testing.T, rec record.Record, dir string) *record.Record {
	t.Helper()
	spool, err := record.NewSpool(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	for some := range slices.Chunk(rec.Transfers, 7) {
		rec.Spooled = append(rec.Spooled, spool.PutTransfers(some))
	}
	slices.Reverse(rec.Spooled)
	if rec.Transfers = nil; spool.Close() != nil {
		t.Fatal("the spool was not written")
	}
	return &rec
}

func TestASpooledRecordHasTheSameReportUntilItsSpoolIsDamaged(t *testing.T) {
	dir := t.TempDir()
	rec := spooled(t, *honest(), dir)
	got, want := Run(rec, false), Run(honest(), false)
	if !got.Passed() || !reflect.DeepEqual(got.Promises, want.Promises) || !reflect.DeepEqual(got.Figures, want.Figures) {
		t.Errorf("got %+v, want %+v", got.Figures, want.Figures)
	}
	if err := os.Truncate(filepath.Join(dir, "spool-0.json.zst"), rec.Spooled[0].Offset+9); err != nil {
		t.Fatal(err)
	}
	if problems := Run(rec, false).Problems; !strings.Contains(strings.Join(problems, ""), "part of the record is missing") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestAnAnswerThatRepeatsALaterOneStillDatesItsBlock(t *testing.T) {
	rec := honest()
	early := rec.Transfers[29].Answers[0]
	early.AtMs = timeOf(30) + 1
	rec.Transfers[29].Answers = append(rec.Transfers[29].Answers, early)
	if got := index(rec).finalSeenMs[30]; got != early.AtMs {
		t.Errorf("block 30 was first called final at %d, not %d", early.AtMs, got)
	}
}

func TestALegacyNodeMayRefuseATransferOnlyIfFaultsMayHaveTakenItsUpgradedPeers(t *testing.T) {
	for name, c := range map[string]struct {
		fault   record.Fault
		excused bool
	}{
		"no fault":            {},
		"one peer is down":    {fault: fault("kill", 50, 70, 0)},
		"strangers":           {fault: fault("strangers", 50, 70, 3)},
		"a cut long ago":      {fault: fault("partition", 20, 30, 3)},
		"it will upgrade":     {fault: fault("upgrade", 70, 71, 3)},
		"a peer has upgraded": {fault: fault("upgrade", 10, 11, 0)},
		"it has upgraded":     {fault("upgrade", 10, 11, 3), true},
		"it is cut off":       {fault("partition", 50, 70, 3), true},
		"its peers are gone":  {fault("partition", 50, 70, 0, 1, 2), true},
	} {
		rec := honest()
		refusal := record.Reply{Node: 3, AskedMs: timeOf(60), AtMs: timeOf(60), HTTP: 503, Code: "syncing"}
		rec.Faults, rec.Transfers[60].ViaLegacy = []record.Fault{c.fault}, true
		rec.Transfers[60].Answers = slices.Insert(rec.Transfers[60].Answers, 0, record.Answer{Reply: refusal, Call: record.Submit})
		if live := Run(rec, true).Promises["live"]; live.Held != c.excused {
			t.Errorf("%s: %q", name, live.Violations)
		}
	}
}

func TestEachKindOfMerchantIsReportedApart(t *testing.T) {
	rec := honest()
	rude := &rec.Transfers[20]
	rude.Impatient, rude.Answers = true, append(rude.Answers, record.Answer{Call: record.Submit})
	rude.Answers[0].AtMs += 500
	report := Run(rec, false)
	if report.Impatient != (Merchants{1, 2, Waits{4500, 4500, 4500}}) || report.Patient != (Merchants{149, 149, Waits{4000, 4000, 4000}}) || report.Wait.Max != 4500 {
		t.Errorf("impatient %+v, patient %+v, all %+v", report.Impatient, report.Patient, report.Wait)
	}
}

func TestWhatIsCarriedCountsOnlyBlocksThatBecameFinalInTheSpan(t *testing.T) {
	rec := honest()
	for i := range rec.Blocks {
		rec.Blocks[i].Transfers = slices.Repeat(rec.Blocks[i].Transfers, 100)
	}
	stall(rec, 40_000)
	if r := index(rec); r.carriedPerS(timeOf(10), timeOf(20)) != 50 || r.carriedPerS(timeOf(32), timeOf(48)) != 0 {
		t.Errorf("it carried %v a second, and %v in a stall", r.carriedPerS(timeOf(10), timeOf(20)), r.carriedPerS(timeOf(32), timeOf(48)))
	}
}
