package votes

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fakeSign multiplies a number drawn from the message by the sum of numbers drawn
// from the signers. Like BLS it is linear, and wrong for any other signers or message.
func fakeSign(signers beacon.Bitmap, root wire.Hash) (signature bls.Signature) {
	var secret uint64
	for i := range signers.All() {
		secret += mix(uint64(i))
	}
	binary.LittleEndian.PutUint64(signature[:], secret*(binary.LittleEndian.Uint64(root[:])|1))
	return signature
}

// mix is the output function of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// SignedBy implements [beacon.Scheme]. Routers check only votes.
func (*node) SignedBy(bls.PublicKey, wire.Hash, bls.Signature) bool { return false }

// SignedByAll implements [beacon.Scheme], and charges the node for a real check.
func (n *node) SignedByAll(_ *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	n.cost.checks++
	n.spend(checkPrice + keyPrice*duration(signers.Count()))
	return signature == fakeSign(signers, root)
}

func (n *node) add(signatures []bls.Signature) (sum bls.Signature, err error) {
	n.spend(addPrice * duration(len(signatures)))
	var total uint64
	for _, signature := range signatures {
		total += binary.LittleEndian.Uint64(signature[:])
	}
	binary.LittleEndian.PutUint64(sum[:], total)
	return sum, nil
}
