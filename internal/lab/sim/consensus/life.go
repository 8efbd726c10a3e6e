package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// present returns those of some keys that have not vanished.
func (w *world) present(keys []bls.PublicKey) []bls.PublicKey {
	if len(w.vanished) == 0 {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key bls.PublicKey) bool { return w.vanished[key] })
}

// showLife signs for a node's validators, and gossips the sign. An attacker sends one for each of its
// validators, to take up as much room in the blocks as it can.
func (n *node) showLife(a core.ShowLife) {
	w, all := n.w, a.List.Pick(n.w.present(n.keys))
	send := func(signers beacon.Bitmap) {
		life := a.Sign
		life.Signers, life.Signature = signers, kernel.SignAll(signers, life.Root(w.checker.BeaconID, a.List))
		w.counts["signs of life"]++
		n.after(0, func() { n.receiveSign(n, n, &life) })
	}
	if n.attacking() {
		for place := range all.All() {
			send(beacon.NewBitmap(a.List.Size(), place))
		}
	} else if all.Count() > 0 {
		send(all)
	}
}

func (n *node) receiveSign(from, author *node, life *beacon.SignOfLife) {
	if n.w.censors != nil && n.w.censors(n, author) {
		n.w.counts["signs of life censored"]++
		return
	}
	verified, err := n.core.Verifier().Sign(life)
	if n.verified(from, err) && (n.step(verified).Relay || n == author && from == n) {
		n.w.broadcast(n, 1, func(to *node) { to.receiveSign(n, author, life) })
	}
}
