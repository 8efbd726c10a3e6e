package votes

import (
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// SignedBy implements [beacon.Scheme]. Routers check only votes.
func (*node) SignedBy(bls.PublicKey, wire.Hash, bls.Signature) bool { return false }

// SignedByAll implements [beacon.Scheme], and charges the node for a real check.
func (n *node) SignedByAll(_ *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	n.cost.checks++
	n.spend(checkPrice + keyPrice*duration(signers.Count()))
	return signature == kernel.SignAll(signers, root)
}

func (n *node) add(signatures []bls.Signature) (bls.Signature, error) {
	n.spend(addPrice * duration(len(signatures)))
	return kernel.Add(signatures), nil
}
