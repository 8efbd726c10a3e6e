//go:build cgo

package beacon_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each key here has its negation beside it, so the whole set sums to the identity, and many bitmaps share a signature.
// A node that subtracts keys and remembers checks must still answer as a client does, which only adds the signers' keys.
func TestANodesShortcutsAgreeWithThePlainCheckOnKeysThatCancel(t *testing.T) {
	const size, signBit = 4, 0x20
	var set beacon.Set
	var shares []bls.Signature
	root := wire.Sum("a statement")
	for i := range byte(size) {
		secret := bls.KeyFromSeed([32]byte{i / 2})
		key, share := secret.PublicKey(), secret.Sign(root[:])
		key[0], share[0] = key[0]^i%2*signBit, share[0]^i%2*signBit
		set.Members, shares = append(set.Members, beacon.Member{Key: key, Stake: 1}), append(shares, share)
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	keys, err := committee.Keys()
	if err != nil {
		t.Fatal(err)
	}
	scheme, passed := beacon.NewRememberingChecker(beacon.ID{}).Scheme, 0
	for signed := range byte(1 << size) {
		signature, err := bls.Aggregate(membersOf(shares, beacon.Bitmap{signed}))
		if err != nil {
			t.Fatal(err)
		}
		for named := range byte(1 << size) {
			want := bls.AggregateKeys(membersOf(keys, beacon.Bitmap{named})).Verify(root[:], signature)
			if got := scheme.SignedByAll(committee, beacon.Bitmap{named}, root, signature); got != want {
				t.Errorf("signed by %04b and said to be by %04b: verifies is %v", signed, named, got)
			} else if got {
				passed++
			}
		}
	}
	// Four sums have one bitmap and four have two. The four bitmaps that sum to the identity verify nothing.
	if want := 4*1*1 + 4*2*2; passed != want {
		t.Errorf("%d checks passed, want %d", passed, want)
	}
}

func membersOf[T any](all []T, bitmap beacon.Bitmap) (picked []T) {
	for i := range bitmap.All() {
		picked = append(picked, all[i])
	}
	return picked
}
