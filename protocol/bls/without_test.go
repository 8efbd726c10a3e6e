package bls

import (
	"encoding/hex"
	"testing"
)

// A staker can prove possession of a key, its negation and its multiples. Sums of those meet every special case of the
// curve's addition: a point added to itself, to its negation, and to the identity.
func TestTakingKeysFromASumEqualsAddingTheRest(t *testing.T) {
	generator, err := hex.DecodeString("97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb")
	if err != nil {
		t.Fatal(err)
	}
	var keys []*ParsedKey
	for _, sign := range []byte{0, 0x20} {
		compressed := PublicKey(generator)
		compressed[0] ^= sign
		key, err := compressed.Parse()
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, key, AggregateKeys([]*ParsedKey{key, key}), AggregateKeys([]*ParsedKey{key, key, key}))
	}
	sum := func(bits int) *ParsedKey {
		var picked []*ParsedKey
		for i, key := range keys {
			if bits>>i&1 == 1 {
				picked = append(picked, key)
			}
		}
		return AggregateKeys(picked)
	}
	for all := range 1 << len(keys) {
		for some := range all + 1 {
			if some&^all == 0 && *sum(all).Without(sum(some)) != *sum(all &^ some) {
				t.Errorf("keys %06b without %06b are not the rest", all, some)
			}
		}
	}
}
