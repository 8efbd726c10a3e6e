package beacon

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnySetCanBeSentAsADifferenceFromAnyOther(t *testing.T) {
	member := rapid.Custom(func(t *rapid.T) Member {
		return Member{Key: [48]byte{rapid.ByteMax(15).Draw(t, "key")}, Stake: ledger.Amount(rapid.ByteMax(1).Draw(t, "stake"))}
	})
	members := rapid.SliceOfNDistinct(member, 1, 12, func(m Member) byte { return m.Key[0] })
	rapid.Check(t, func(t *rapid.T) {
		old := &Set{Era: 4, Members: members.Draw(t, "old")}
		want := &EraProof{Next: Set{Era: 5, AnchorSlot: 7, Seed: wire.Hash{8}, Members: members.Draw(t, "next")}}
		if got, err := want.ChangeFrom(old).Apply(old); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestADifferenceListsOnlyThoseWhoChanged(t *testing.T) {
	old := &Set{Members: make([]Member, 100)}
	for i := range old.Members {
		old.Members[i].Key[0] = byte(i)
	}
	next := slices.Insert(slices.Delete(slices.Clone(old.Members), 10, 12), 50, Member{Stake: 1})
	if change := (&EraProof{Next: Set{Members: next}}).ChangeFrom(old); change.Left.Count() != 2 || len(change.Joined) != 1 {
		t.Errorf("%d left and %d joined", change.Left.Count(), len(change.Joined))
	}
}
