package record

import (
	"reflect"
	"testing"
)

func TestAFileKeepsEveryWayInWhichABlockDiffersFromWhatWasSent(t *testing.T) {
	sent := []Transfer{{ID: "a", Payer: "p", Payee: "q", Amount: 5, Fee: 1}, {ID: "b", Payer: "p", Payee: "r", Amount: 6}}
	altered := sent[1].included("applied")
	altered.Amount++
	blocks := []Block{{Hash: "empty"}, {Height: 1, Hash: "full", Transfers: []Included{
		sent[1].included("declined"), sent[0].included("applied"), altered, {ID: "stranger", Outcome: "applied"}, {},
	}}}
	dir := t.TempDir()
	if err := Write(dir, &Record{Setup: &Setup{}, Hosts: []Host{{}}, Transfers: sent, Blocks: blocks}); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(dir); err != nil || !reflect.DeepEqual(got.Blocks, blocks) {
		t.Errorf("got %+v and %v", got, err)
	}
}
