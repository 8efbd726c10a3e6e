package engineapi

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Its validators would otherwise say that they are ready for rules that their engine cannot execute.
func TestConsensusRefusesAnOlderEngineButNotANewerOne(t *testing.T) {
	older, newer := Configuration{KnownVersion: ledger.Version1}, Configuration{KnownVersion: ledger.Version2}
	if Compare(newer, older) == nil || Compare(older, newer) != nil {
		t.Errorf("with an older engine: %v; with a newer: %v", Compare(newer, older), Compare(older, newer))
	}
}
