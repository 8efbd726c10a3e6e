package beacon

import "testing"

func TestAQuorumIsCountedByStakeAndNotByHeads(t *testing.T) {
	committee := committeeOf(t, 1, 1, 1, 97)
	many, rich := NewBitmap(4, 0, 1, 2), NewBitmap(4, 3)
	if committee.IsQuorum(many) || committee.Blocks(many) {
		t.Error("three members with 3% of the stake have a say")
	}
	if !committee.IsQuorum(rich) || !committee.Blocks(rich) {
		t.Error("one member with 97% of the stake has none")
	}
}
