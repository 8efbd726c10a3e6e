package chain_test

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The file has a chain from mining to version 4, with every kind of step. Its headers commit to the outcomes and the rows.
// Never write it again: a program that refuses one of these blocks would part from a running network, so it needs a new version.
func TestVersion4IsFrozen(t *testing.T) {
	text, err := os.ReadFile("testdata/version-4.txt")
	check(t, err)
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(2))
	var block *ledger.Block
	for line := range strings.Lines(string(text)) {
		what, digits, _ := strings.Cut(strings.TrimSpace(line), ": ")
		encoded, err := hex.DecodeString(digits)
		check(t, err)
		block = new(ledger.Block)
		check(t, wire.Unmarshal(encoded, block))
		if err := node.Import(block); err != nil {
			t.Fatalf("%s: %v", what, err)
		} else if block.Header.Kind == ledger.KindStaked {
			node.MustFollow(block, block)
		}
	}
	if block == nil || block.Header.Version != ledger.Version4 {
		t.Fatal("the file does not reach version 4")
	}
	node.WantHead(block)
}
