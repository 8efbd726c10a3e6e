package cli

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestARepeatThatCannotReadAFileHasNotFailed(t *testing.T) {
	id := strings.Repeat("1", 64)
	for _, file := range []string{"network.json", "owner.key"} {
		node, words := enterTill(t)
		t.Setenv("LARCHMONT_NETWORK", "network.json")
		writeFile(t, "wages.csv", ledger.Address{1}.String()+",5\n")
		node.expect(unanswered)
		run(t, words.Replace("INVOICE"))
		for _, spoil := range []func(){func() { writeFile(t, file, "{") }, func() { _ = os.Remove(file) }} {
			spoil()
			for _, line := range []string{
				"INVOICE", "refund --key owner.key " + id, "count --key owner.key", "payroll wages.csv --name a --unit minor --key owner.key",
				"hold open --key owner.key --amount 5 --deadline 1h --save hold.json --to " + ledger.Address{1}.String(), "hold release lost.json --key owner.key",
			} {
				if said, exit := run(t, words.Replace(line)); exit != exitNotKnown {
					t.Errorf("without %s, %s exited %d: %s", file, line, exit, said)
				}
			}
			if said, exit := run(t, words.Replace("INVOICE --payments none --save none.json")); exit != exitFailed {
				t.Errorf("without %s, a first run exited %d: %s", file, exit, said)
			}
		}
	}
}

func TestARepeatThatCannotReadItsCheckpointHasNotFailed(t *testing.T) {
	var vectors struct{ Network json.RawMessage }
	noErrors(t, readJSON("../../protocol/receipt/testdata/receipts.json", &vectors))
	_, words := enterTill(t)
	writeFile(t, "network.json", string(vectors.Network))
	writeFile(t, "checkpoint.json", "{")
	succeed(t, words.Replace("PLAIN OFFLINE --save a"))
	leaveOpen(t, "pay --save a --network network.json --trust-node=false --checkpoint checkpoint.json", "checkpoint")
	refuse(t, "pay --save a --node nowhere", "not a node's URL")
}

func TestAPaidReferenceThatCannotBeCopiedToItsFileHasNotFailed(t *testing.T) {
	_, words := enterTill(t)
	succeed(t, words.Replace("INVOICE"))
	if err := os.Symlink("unmounted", "disk"); err != nil {
		t.Fatal(err)
	}
	leaveOpen(t, words.Replace("INVOICE --save disk/a"), "disk/a")
}

// leaveOpen is [refuse] for exit code 3.
func leaveOpen(t *testing.T, line, why string) {
	t.Helper()
	if output, code := run(t, line); code != exitNotKnown || !strings.Contains(output, why) {
		t.Errorf("%s: want %q, got exit code %d: %s", line, why, code, output)
	}
}
