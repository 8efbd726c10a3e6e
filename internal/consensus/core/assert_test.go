package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestASignatureThatACrashCouldForgetStopsTheNode(t *testing.T) {
	position := beacon.Position{Round: 3}
	vote := func(kind beacon.Kind, block byte) Action {
		return Sign{Statement: beacon.Statement{Kind: kind, Position: position, Slot: 9, Block: wire.Hash{block}}}
	}
	record := &Safety{Position: position, Notarized: []beacon.Ref{{Slot: 9, Hash: wire.Hash{1}}}}
	synced := Save{Safety: record, Sync: true}
	for name, c := range map[string]struct {
		save   Save
		action Action
		stops  bool
	}{
		"a recorded notarize":            {synced, vote(beacon.Notarize, 1), false},
		"a recorded block":               {synced, Publish{}, false},
		"a here vote":                    {Save{}, vote(beacon.Here, 0), false},
		"no record":                      {Save{Sync: true}, vote(beacon.Notarize, 1), true},
		"no sync":                        {Save{Safety: record}, vote(beacon.Notarize, 1), true},
		"another block":                  {synced, vote(beacon.Notarize, 2), true},
		"a finalize in the node's round": {synced, vote(beacon.Finalize, 1), true},
		"an unrecorded block":            {Save{}, Publish{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if failure := recover(); (failure != nil) != c.stops {
					t.Errorf("got %v, want a stop: %v", failure, c.stops)
				}
			}()
			(&Output{Save: c.save, Then: []Action{c.action}}).assertRecorded()
		})
	}
}

func TestAVoteCheckedElsewhereCountsOnlyIfCheckedForOurChainAndSet(t *testing.T) {
	b := newBench(t)
	verifier, vote := b.core.Verifier(), *certificate(notarize(b.genesis))
	ours := verifier.Newest()
	otherSet := ours.Set
	otherSet.AnchorSlot++
	theirs, err := beacon.NewCommittee(otherSet)
	if err != nil {
		t.Fatal(err)
	}
	takes := func(id beacon.ID, committee *beacon.Committee) bool {
		checked, err := beacon.Checker{BeaconID: id, Scheme: zeroScheme{}}.Checked(committee, vote)
		if err != nil {
			t.Fatal(err)
		}
		_, err = verifier.CheckedVote(checked)
		return err == nil
	}
	if !takes(beacon.ID{}, ours) || takes(beacon.ID{1}, ours) || takes(beacon.ID{}, theirs) {
		t.Error("want only the vote that was checked for our chain and our set to be taken")
	}
	if _, err := verifier.CheckedVote(beacon.CheckedVote{}); err == nil {
		t.Error("a vote that nobody checked was taken")
	}
}
