package record

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func hostRecord(host int, terminalMs int64, block Block) *Record {
	return &Record{
		RunID: "run", Hosts: []Host{{Index: host, TerminalMs: terminalMs}}, Nodes: []Node{{Index: host}}, Blocks: []Block{block},
		Loads:  []Traffic{{Rate: 5, Arrivals: 10}},
		Faults: []Fault{{Action: "kill", Targets: []int{host}, FromMs: terminalMs, UntilMs: terminalMs + 5, Evidence: []Evidence{{Node: host}}}},
	}
}

func TestHostsMergeIntoOneRecord(t *testing.T) {
	full := Block{Hash: "a", SeenMs: 9, Transfers: []Included{{ID: "t", Amount: 1 << 63}}}
	parts := []*Record{hostRecord(1, 100, Block{Hash: "a", SeenMs: 4, Partial: true}), hostRecord(0, 200, full)}
	parts[1].Setup = &Setup{HostCount: 2}
	dir := t.TempDir()
	for i, part := range parts {
		sub := filepath.Join(dir, string(rune('a'+i)))
		if err := os.Mkdir(sub, 0o755); err != nil {
			t.Fatal(err)
		}
		if err := Write(sub, part); err != nil {
			t.Fatal(err)
		}
	}
	all, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	full.SeenMs = 4
	fault := Fault{Action: "kill", Targets: []int{0, 1}, FromMs: 100, UntilMs: 205, Evidence: []Evidence{{Node: 1}, {Node: 0}}}
	if !reflect.DeepEqual(all.Blocks, []Block{full}) || !reflect.DeepEqual(all.Faults, []Fault{fault}) {
		t.Errorf("blocks %+v, faults %+v", all.Blocks, all.Faults)
	}
	if all.TerminalMs() != 100 || all.Loads[0].Arrivals != 20 || all.Nodes[0].Index != 0 {
		t.Errorf("merged %+v", all)
	}
}

func TestRecordsThatDoNotBelongTogetherAreRefused(t *testing.T) {
	first, stranger := hostRecord(0, 1, Block{}), hostRecord(1, 1, Block{})
	first.Setup, stranger.RunID = &Setup{}, "another"
	for name, parts := range map[string][]*Record{"no host 0": {stranger}, "two runs": {first, stranger}, "a host twice": {first, first}} {
		if _, err := Merge(parts...); err == nil {
			t.Errorf("%s: merged", name)
		}
	}
}
