package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestOnlyMoreStakeThanMayBeHostileMakesARefusalSerious(t *testing.T) {
	var set beacon.Set
	for i := range 10 {
		set.Members = append(set.Members, beacon.Member{Key: bls.PublicKey{byte(i)}, Stake: 1})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	type votes = map[wire.Hash]beacon.Bitmap
	by := func(members ...int) beacon.Bitmap { return beacon.NewBitmap(10, members...) }
	open, good, bad := beacon.Position{Round: 7}, wire.Hash{1}, wire.Hash{2}
	refused := []core.Refusal{{Block: bad, Position: open}}
	for story, c := range map[string]struct {
		refusals                []core.Refusal
		votes                   votes
		refused, split, serious bool
	}{
		"stake is absent":                   {votes: votes{good: by(0, 1, 2, 3, 4, 5)}},
		"an earlier round's invalid block":  {refusals: []core.Refusal{{Block: bad}}},
		"one proposer's invalid block":      {refusals: refused, refused: true},
		"its backers, while more is absent": {refusals: refused, votes: votes{good: by(0, 1, 2), bad: by(7, 8, 9)}, refused: true},
		"over a third backs it":             {refusals: refused, votes: votes{bad: by(6, 7, 8, 9)}, refused: true, serious: true},
		"a quorum has moved on with it":     {refusals: []core.Refusal{{Block: bad, Certified: true}}, refused: true, serious: true},
		"the others refuse our block":       {votes: votes{good: by(0, 1, 2, 3, 4, 5), bad: by(6, 7, 8, 9)}, split: true, serious: true},
		"the same voters changed blocks":    {votes: votes{good: by(0, 1, 2, 3, 4, 5), bad: by(0, 1, 2, 3)}},
	} {
		d := disputeOf(committee, open, c.refusals, c.votes)
		if (d != nil) != (c.refused || c.serious) || d != nil && (d.Refused != nil != c.refused || d.Split != c.split || d.Serious != c.serious) {
			t.Errorf("%s: %+v", story, d)
		}
	}
}
