package record

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"
)

func TestAFileKeepsEveryWayInWhichABlockDiffersFromWhatWasSent(t *testing.T) {
	answer := Answer{Reply: Reply{HTTP: 429, Code: "busy", RetryAfterS: 1, Block: BlockRef{Hash: "full"}}, Call: Submit, Final: true}
	sent := []Transfer{{ID: "a", Payer: "p", Payee: "q", Amount: 5, Fee: 1, Answers: []Answer{answer, {}}}, {ID: "b", Payer: "p", Payee: "r", Amount: 1 << 63}}
	few := []Included{
		{"b", "p", "r", 1 << 63, 0, "declined", nil}, {"a", "p", "q", 5, 1, "applied", nil}, {"b", "p", "r", 7, 0, "applied", nil},
		{ID: "c", Steps: []Step{{Kind: "capture", From: "p", To: "q", Amount: 1, DeadlineMs: 9, Hold: "aa", Held: 1 << 63}}}, {ID: "stran\nger", Outcome: "applied"}, {},
	}
	contents := [][]Included{nil, few, slices.Repeat(few, spooledTransfersMin)}

	dir := t.TempDir()
	spool, err := NewSpool(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	written := &Record{Setup: &Setup{}, Hosts: []Host{{}}, Transfers: sent, Spooled: []Extent{spool.PutTransfers(sent)}}
	for height, transfers := range contents {
		block := Block{Height: uint64(height), Hash: string(rune('a' + height)), Transfers: transfers}
		spool.PutContents(&block)
		written.Blocks = append(written.Blocks, block)
	}
	moved := t.TempDir() + "/gathered"
	if err := errors.Join(spool.Close(), Write(dir, written), os.Rename(dir, moved)); err != nil {
		t.Fatal(err)
	}

	got, err := Load(moved)
	if err != nil {
		t.Fatal(err)
	}
	for height, want := range contents {
		if held, err := got.Blocks[height].Contents(); err != nil || !reflect.DeepEqual(held, want) || got.Blocks[height].Size() != len(want) {
			t.Errorf("block %d holds %+v: %v", height, held, err)
		}
	}
	if err := got.Unspool(); err != nil || !reflect.DeepEqual(got.Transfers, slices.Concat(sent, sent)) {
		t.Errorf("the transfers are %+v: %v", got.Transfers, err)
	}
	if got.Blocks[2].Transfers != nil {
		t.Error("a large block was loaded into memory")
	}
}
