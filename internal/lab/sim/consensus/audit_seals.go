package consensus

import (
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// noteSeal is told when an engine has proved what a payload and its ancestors read.
func (a *audit) noteSeal(n *node, payload wire.Hash) {
	if n.conduct.attacks() {
		return
	}
	if a.sealed == nil {
		a.sealed = map[wire.Hash]bool{}
	}
	for header := a.w.ledger.headers[payload]; header != nil && !a.sealed[payload]; header = a.w.ledger.headers[payload] {
		a.sealed[payload], payload = true, header.Parent
	}
}

// sealedBefore checks that an honest engine has sealed a payload before it is final (rule 7, "Finalizing").
func (a *audit) sealedBefore(n *node, final wire.Hash) {
	if !final.IsZero() && !a.sealed[final] {
		a.fail("validated", "%s calls payload %s final, which no honest engine has sealed", n.name, final.Short())
	}
}
