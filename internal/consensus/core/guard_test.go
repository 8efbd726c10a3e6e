package core

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func notarizationOf(statement beacon.Statement) *beacon.Vote {
	statement.Kind = beacon.Notarize
	return &beacon.Vote{Statement: statement}
}

func TestASignersRecordAdmitsNothingSlashableWhateverIsAsked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var record Safety
		var signed []beacon.Statement
		turns := map[beacon.Turn]bool{}
		for range 200 {
			statement := beacon.Statement{
				Kind:     rapid.SampledFrom([]beacon.Kind{beacon.Notarize, beacon.Notarize, beacon.Finalize}).Draw(t, "kind"),
				Position: record.Position, Slot: beacon.Slot(rapid.IntRange(0, 20).Draw(t, "slot")),
				Block: wire.Hash{1, rapid.ByteRange(0, 11).Draw(t, "block")},
			}
			if rapid.IntRange(0, 9).Draw(t, "elsewhere") == 9 {
				statement.Position = beacon.Position{Era: beacon.Era(rapid.IntRange(0, 1).Draw(t, "era")), Round: beacon.Round(rapid.IntRange(0, 9).Draw(t, "round"))}
			}
			if next, err := record.WithVote(statement, notarizationOf(statement), Imported{}); err == nil {
				for _, earlier := range signed {
					if statement.Conflicts(earlier) {
						t.Fatalf("it admitted %s after %s", statement, earlier)
					}
				}
				record, signed = next, append(signed, statement)
			}
			turn := beacon.Turn(rapid.IntRange(0, 300).Draw(t, "turn"))
			if next, err := record.WithBlock(turn, Imported{}); err == nil {
				if turns[turn] {
					t.Fatalf("it admitted two blocks in turn %d", turn)
				}
				record, turns[turn] = next, true
			}
			wire.MustMarshal(&record) // It panics if a list has outgrown its limit.
		}
		if len(signed) == 0 || len(turns) == 0 {
			t.Fatal("it admitted nothing")
		}
	})
}

func TestOneBlockUnderManySlotsDoesNotMakeASignerForgetItsRival(t *testing.T) {
	record, _ := Safety{}.WithVote(beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{1}}, nil, Imported{})
	rival := beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{2}}
	for rival.Slot = range beacon.Slot(2 * notarizedMax) {
		record, _ = record.WithVote(rival, nil, Imported{})
	}
	rival.Kind = beacon.Finalize
	if _, err := record.WithVote(rival, notarizationOf(rival), Imported{}); err == nil {
		t.Error("it finalized one of two blocks that it had notarized")
	}
}

func TestASignerFinalizesOnlyWithTheNotarizationAndKeepsToAnImportedRecord(t *testing.T) {
	finalize := beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Round: 5}, Block: wire.Hash{1}}
	for _, certificate := range []*beacon.Vote{nil, notarizationOf(beacon.Statement{Position: finalize.Position, Block: wire.Hash{2}})} {
		if _, err := (Safety{}).WithVote(finalize, certificate, Imported{}); err == nil {
			t.Errorf("it took %v for the notarization", certificate)
		}
	}
	record, err := Safety{}.WithVote(finalize, notarizationOf(finalize), Imported{})
	if err != nil || record.Position.Round != 6 || len(record.Highest) != 1 {
		t.Errorf("the record is %+v: %v", record, err)
	}
	imported := Safety{Position: finalize.Position, Proposed: []TurnRange{{First: 3, Last: 4}}}.Export()
	_, voteErr := Safety{}.WithVote(finalize, notarizationOf(finalize), imported)
	if _, blockErr := (Safety{}).WithBlock(4, imported); voteErr == nil || blockErr == nil {
		t.Errorf("it must refuse what the exporter may have signed: %v, %v", voteErr, blockErr)
	}
}
