package directory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Claim is what a host says of itself. It names keys and not places in a set, so it outlives eras.
type Claim struct {
	// Sequence orders the claims on one key. Hosts use the time, so it needs no disk.
	Sequence uint64
	Signal   wire.Hash       // The digest of the host's handoff settings.
	Peer     []byte          `ssz-max:"64"`
	Address  []byte          `ssz-max:"512"`
	Keys     []bls.PublicKey `ssz-max:"8192"` // In rising order.

	// Run is the run of the node that signed the claim. Outbids is the id of the run whose claim it displaced, if any.
	Run     Run
	Outbids uint64
}

// Run tells apart two nodes that have the same keys, even if one is a copy of the other.
type Run struct {
	ID      uint64 // Drawn afresh at each start, and never zero.
	SinceMs uint64 // When it began to vote, by its own clock.
}

// Older reports whether r has the better right to the keys. Both runs reach the same verdict, whatever their clocks.
func (r Run) Older(other Run) bool {
	return cmp.Or(cmp.Compare(r.SinceMs, other.SinceMs), cmp.Compare(r.ID, other.ID)) < 0
}

// Ousts reports whether the claim answers one of a run's own, and has the better right to the keys.
func (c *Claim) Ousts(run Run) bool { return c.Outbids == run.ID && c.Run.Older(run) }

// Root returns the bytes that are signed.
func (c *Claim) Root(beaconID beacon.ID) wire.Hash {
	return wire.Sum("larchmont/host-record/v1", beaconID[:], wire.MustMarshal(c))
}

// Record is a claim, signed by the sum of its keys and by its node.
type Record struct {
	Claim         Claim
	Signature     bls.Signature
	NodeSignature []byte `ssz-max:"128"`

	// Card is empty if the host, or a node that passed the record on, runs an earlier release. A remote signer is not shown it.
	Card Card `json:"-"`
	// Basis is empty if the holder of the record has checked Signature. If not, it is an earlier record that the holder has
	// checked; see renewal.go.
	Basis []Basis `ssz-max:"1" json:"-"`
}

// CardBytesMax is the most that a card's release, or its contact, can hold.
const CardBytesMax = 64

// Card is what a node adds to its record for the roll call. Its text is a stranger's, and may be any bytes.
type Card struct {
	Release []byte `ssz-max:"64"`
	Contact []byte `ssz-max:"64"`
	// Seal is the node's signature of the whole record, with both its other signatures, and of the text.
	Seal []byte `ssz-max:"128"`
}

// SameText reports whether two cards say the same.
func (c *Card) SameText(other *Card) bool {
	return bytes.Equal(c.Release, other.Release) && bytes.Equal(c.Contact, other.Contact)
}

// Sealed returns the record with a card, which has the text of the given one.
func (r Record) Sealed(beaconID beacon.ID, text Card, signAsNode func([]byte) []byte) Record {
	sealed := text.root(r.id(r.Claim.Root(beaconID)))
	r.Card = Card{Release: text.Release, Contact: text.Contact, Seal: signAsNode(sealed[:])}
	return r
}

func (r *Record) isSealed() bool { return len(r.Card.Seal) > 0 }

// id tells apart two records of one claim, whose root is given, if their signatures differ.
func (r *Record) id(root wire.Hash) wire.Hash {
	return wire.Sum("larchmont/host-record-id/v1", root[:], r.Signature[:], r.NodeSignature)
}

func (c *Card) root(recordID wire.Hash) wire.Hash {
	return wire.Sum("larchmont/host-card/v1", recordID[:], []byte{byte(len(c.Release))}, c.Release, c.Contact)
}

// verifyCard passes a record that has none.
func (r *Record) verifyCard(id wire.Hash) error {
	if !r.isSealed() && r.Card.SameText(&Card{}) {
		return nil
	}
	return r.verifyNode(r.Card.root(id), r.Card.Seal)
}

func (r *Record) verifyNode(root wire.Hash, signature []byte) error {
	node, err := peer.ID(r.Claim.Peer).ExtractPublicKey()
	if err != nil {
		return fmt.Errorf("a host record's peer id: %w", err)
	}
	if valid, err := node.Verify(root[:], signature); err != nil || !valid {
		return errors.New("a host record is not signed by its node")
	}
	return nil
}

// Sign makes a record. The signature is that of the claim's keys, together.
func Sign(beaconID beacon.ID, claim Claim, signature bls.Signature, signAsNode func([]byte) []byte) Record {
	root := claim.Root(beaconID)
	return Record{Claim: claim, Signature: signature, NodeSignature: signAsNode(root[:])}
}

// Verify checks both of a record's signatures.
func (r *Record) Verify(checker beacon.Checker, committee *beacon.Committee) error {
	if committee.Pick(r.Claim.Keys).Count() != len(r.Claim.Keys) {
		return errors.New("a host record names a key twice, or one that is not in the set")
	}
	return r.verify(checker, committee, r.Claim.Root(checker.BeaconID))
}

// verify needs every key to be a member: only those have proved possession, and
// an unproved key in the sum could cancel the others.
func (r *Record) verify(checker beacon.Checker, committee *beacon.Committee, root wire.Hash) error {
	if err := r.verifyNode(root, r.NodeSignature); err != nil {
		return err
	}
	if !checker.Scheme.SignedByAll(committee, committee.Pick(r.Claim.Keys), root, r.Signature) {
		return errors.New("a host record is not signed by its validators")
	}
	return nil
}

// YetToVote dates a run after every one that votes, and keeps the order among those that wait.
func (r Run) YetToVote() Run {
	r.SinceMs += 1 << 62
	return r
}
