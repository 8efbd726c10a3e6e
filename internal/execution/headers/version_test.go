package headers

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestOnlyAPayloadCanHaveNewRulesAndNeverOlderOrUnknownOnes(t *testing.T) {
	parent := ledger.Header{Kind: ledger.KindStaked, Version: ledger.Version2}
	child := ledger.Header{Kind: ledger.KindStaked, Height: 1, TimeMs: 1, Version: ledger.Version2}
	mined := ledger.Header{Difficulty: 1}
	if CheckAlone(&child, wire.Hash{}) != nil || CheckChild(&parent, &child, 1) != nil ||
		CheckAlone(&mined, wire.Hash{}) != nil {
		t.Fatal("a good header was refused")
	}
	if mined.Version = ledger.Version2; CheckAlone(&mined, wire.Hash{}) == nil {
		t.Error("a miner lowered the fee")
	}
	if child.Version = ledger.Version1; CheckChild(&parent, &child, 1) == nil {
		t.Error("the rules went back")
	}
	if child.Version = ledger.NewestVersion + 1; CheckAlone(&child, wire.Hash{}) == nil {
		t.Error("unknown rules passed")
	}
}
