package aggregation

import (
	"context"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// signer names those of a host's validators that are in one set, and sign its votes together. It is immutable.
type signer struct {
	committee *beacon.Committee
	keys      []bls.PublicKey // In rising order.
	members   beacon.Bitmap
}

func newSigner(keys []bls.PublicKey, committee *beacon.Committee) *signer {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key bls.PublicKey) bool {
		_, member := committee.Index(key)
		return !member
	})
	slices.SortFunc(keys, directory.CompareKeys)
	return &signer{committee: committee, keys: keys, members: committee.Pick(keys)}
}

// without returns a signer for the same set that leaves some keys out.
func (s *signer) without(keys []bls.PublicKey) *signer {
	if len(keys) == 0 {
		return s
	}
	left := bls.Without(s.keys, keys)
	return newSigner(left, s.committee)
}

// ballot is a vote that is yet to be signed.
type ballot struct {
	statement beacon.Statement
	except    []bls.PublicKey
}

// signVotes runs beside the router, which must not wait for a remote signer. It keeps the votes in order, since such a
// signer refuses any that is older than its last.
func (c *Collector) signVotes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-c.ballots:
			c.signVote(ctx, b)
		}
	}
}

func (c *Collector) signVote(ctx context.Context, b ballot) {
	by := c.standing.Load().without(b.except)
	if len(by.keys) == 0 || b.statement.Position.Era != by.committee.Era || c.config.Signer.Standby() {
		return
	}
	signature, err := c.config.Signer.Sign(ctx, b.statement, by.keys...)
	if err != nil {
		c.log.Info("a vote was not signed", "vote", b.statement, "why", err)
		return
	}
	c.order(func(l *loop) {
		if l.signer.committee.Era == by.committee.Era {
			l.router.Cast(beacon.Vote{Statement: b.statement, Signers: by.members, Signature: signature})
		}
	})
}
