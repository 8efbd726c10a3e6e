package driver

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// showLife signs for the node's validators, and offers the sign to its own blocks and to its peers'.
// No sign of life is slashable, so none is logged or waits for the disk.
func (d *Driver) showLife(ctx context.Context, action core.ShowLife) {
	sign := &action.Sign
	var keys []bls.PublicKey
	for place := range sign.Signers.All() {
		keys = append(keys, action.List.Members[place].Key)
	}
	var err error
	if sign.Signature, err = d.config.Signer.Sign(ctx, custody.Life{Ready: sign.Ready, List: action.List}, keys...); err != nil {
		d.log.Debug("a sign of life was not signed", "why", err)
		return
	}
	d.world.Outbox.PublishSign(sign)
	_, _ = d.GossipedSign(ctx, sign) // It fails only if the era has ended meanwhile, and then the core asks again.
	d.log.Info("sent a sign of life", "era", sign.Era, "validators", len(keys),
		"ready_for_next_rules", sign.Ready)
}

// GossipedSign takes a sign of life, and reports whether to relay it. Errors are as for [Driver.Gossiped].
//
// Anyone can add good signs together into any number of new ones, so a signature is checked only if it
// would bring news. That is once for each validator in an era, at most.
func (d *Driver) GossipedSign(ctx context.Context, sign *beacon.SignOfLife) (relay bool, err error) {
	verifier, err := d.verifier()
	if err != nil || !d.View().Heard.Lacks(sign) {
		return false, err
	}
	verified, err := verifier.Sign(sign)
	if err != nil {
		return false, blame(err)
	}
	return query(ctx, d, func() bool { return d.step(verified).Relay })
}
