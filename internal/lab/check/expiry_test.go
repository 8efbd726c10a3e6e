package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// Transfer 7 expires between blocks 67 and 68.
const passingHeight = 68

// expiredUnwatched is a run in which node 0 calls a transfer expired just as nodes 0 and 1 have signed to finalize the
// block after its expiry. The lab sees that block as final only 3.5 s later. Each block is in the second turn of its slot.
func expiredUnwatched() *record.Record {
	rec, atMs := honest(), timeOf(passingHeight)+500
	rec.Setup.Network = fmt.Appendf(nil, `{"handoff":{"beacon":{"time_ms":%d}}}`, start-slotMs/turnsPerSlot)
	expire(rec, 7, atMs)
	rec.Transfers[passingHeight-1].Answers[0].AtMs += slotMs
	rec.Nodes[0].Statuses = slices.Delete(rec.Nodes[0].Statuses, passingHeight, passingHeight+2)
	for i := range 2 {
		rec.Nodes[i].Signatures = []record.Signature{{TimeMs: atMs, Kind: "finalize", Slot: passingHeight, Block: "passing"}}
	}
	rec.Nodes[2].Signatures = []record.Signature{{Kind: "block", Slot: passingHeight, TurnInSlot: 1, Block: "passing"}}
	return rec
}

func TestAnExpiryIsJudgedByWhenItsBlockBecameFinal(t *testing.T) {
	const early = "finalized time had not passed it"
	for name, c := range map[string]struct {
		doctor func(r *record.Record)
		want   string
	}{
		"the lab polled late":     {func(*record.Record) {}, ""},
		"a millisecond too early": {func(r *record.Record) { r.Transfers[7].Answers[0].AtMs-- }, early},
		"one vote came later":     {func(r *record.Record) { r.Nodes[1].Signatures[0].TimeMs++ }, early},
		"one vote only notarizes": {func(r *record.Record) { r.Nodes[1].Signatures[0].Kind = "notarize" }, early},
		"one vote is for a rival": {func(r *record.Record) { r.Nodes[1].Signatures[0].Block = "rival" }, early},
		"one node voted twice": {func(r *record.Record) {
			r.Nodes[0].Signatures, r.Nodes[1].Signatures = append(r.Nodes[0].Signatures, r.Nodes[1].Signatures...), nil
		}, early},
		"a voter's clock was skewed":    {func(r *record.Record) { r.Faults = []record.Fault{fault("clock_skew", 20, 90, 1)} }, early},
		"the voters lack the stake":     {func(r *record.Record) { r.Setup.Nodes[2].Stake++ }, early},
		"the block is a turn earlier":   {func(r *record.Record) { r.Nodes[2].Signatures[0].TurnInSlot = 0 }, early},
		"the block only reaches it":     {func(r *record.Record) { r.Transfers[7].ExpiresAtMs = timeOf(passingHeight) }, early},
		"no final block ever passes it": {func(r *record.Record) { r.Transfers[7].ExpiresAtMs = timeOf(lastHeight) }, early},
		"the block has no payload": {func(r *record.Record) {
			for i := range passingHeight + 1 {
				r.Blocks[i].Kind = "work"
			}
		}, early},
		"a block holds it": {func(r *record.Record) { r.Blocks[8] = honest().Blocks[8] }, "it was included"},
		"the node had not heard": {func(r *record.Record) {
			r.Nodes[0].Statuses[passingHeight].Finalized = ref("finalized", passingHeight-1)
		}, "its own finalized block"},
		"the node had not gathered the votes, and the lab asked at once": {func(r *record.Record) {
			r.Nodes[0].Statuses[passingHeight-1].LastAskedMs = r.Transfers[7].Answers[0].AtMs + 1
		}, "its own finalized block"},
		"no logs, but seen within a slot": {func(r *record.Record) {
			r.Nodes[1].Signatures, r.Transfers[7].Answers[0].AtMs = nil, timeOf(passingHeight+1)
		}, ""},
		"no logs, and seen after a slot": {func(r *record.Record) {
			r.Nodes[1].Signatures, r.Transfers[7].Answers[0].AtMs = nil, timeOf(passingHeight+1)-1
		}, early},
	} {
		rec := expiredUnwatched()
		c.doctor(rec)
		var p Promise
		index(rec).checkExpiries(&p)
		if got := strings.Join(p.Violations, "\n"); p.Checked != 1 || (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: checked %d, and got %q; want %q", name, p.Checked, got, c.want)
		}
	}
}
