package network

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// SignersMax bounds the keys that a file names.
	SignersMax = 16
	// SignaturesMax leaves room for both sets of signers, in a revision that replaces one with another.
	SignaturesMax = 2 * SignersMax

	earlierPlansMax = 1024
)

// ErrUnsigned means that too few of the right keys have signed a revision.
var ErrUnsigned = errors.New("the network file is not signed")

// Signers are the keys that may change the network file, and how many of them must agree.
// They are Ed25519 keys, written as addresses are.
type Signers struct {
	Needed int              `json:"needed"`
	Keys   []ledger.Address `json:"keys"`
}

// Signature is one signer's consent to a revision.
type Signature struct {
	Key       ledger.Address   `json:"key"`
	Signature ledger.Signature `json:"signature"`
}

// Notice is all that is needed to check a revision's signatures. It is small, so a node can tell that a
// revision is real before it fetches one, even if its program is too old to read it.
type Notice struct {
	Sequence   uint64
	Content    wire.Hash   // Of the revision's JSON, without the signatures.
	Bytes      uint64      // The length of that JSON.
	Signatures []Signature `ssz-max:"32"`
}

// Name is how people and folders refer to a revision: its number, and the start of its hash.
func (n *Notice) Name() string { return fmt.Sprintf("%d-%x", n.Sequence, n.Content[:12]) }

func (n *Notice) signedRoot(chainID wire.Hash) wire.Hash {
	numbers := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.Sequence), n.Bytes)
	return wire.Sum("larchmont/network-signature/v1", chainID[:], n.Content[:], numbers)
}

// Count returns how many of the keys have signed. It verifies at most one signature for each.
func (s Signers) Count(chainID wire.Hash, notice *Notice) (signed int) {
	root := notice.signedRoot(chainID)
	for _, key := range s.Keys {
		i := slices.IndexFunc(notice.Signatures, func(s Signature) bool { return s.Key == key })
		if i >= 0 && ed25519.Verify(key[:], root[:], notice.Signatures[i].Signature[:]) {
			signed++
		}
	}
	return signed
}

// Verify returns [ErrUnsigned] unless enough of the keys have signed.
func (s Signers) Verify(chainID wire.Hash, notice *Notice) error {
	if s.Needed < 1 {
		return fmt.Errorf("%w: no keys are named that could sign it", ErrUnsigned)
	}
	if signed := s.Count(chainID, notice); signed < s.Needed {
		return fmt.Errorf("%w: it needs %d of %d keys, and has %d", ErrUnsigned, s.Needed, len(s.Keys), signed)
	}
	return nil
}

// Sign adds a key's signature to the file as it stands, in place of any that the key made before.
func (f *File) Sign(key ed25519.PrivateKey) {
	revision, address := f.Revision(), ledger.AddressOf(key)
	root := revision.notice.signedRoot(revision.chainID)
	others := slices.DeleteFunc(slices.Clone(f.Signatures), func(s Signature) bool { return s.Key == address })
	f.Signatures = append(others, Signature{Key: address, Signature: ledger.Signature(ed25519.Sign(key, root[:]))})
}

// Next returns the start of the revision that follows f: a copy with the next number and no signatures,
// which lists f and its plan among the earlier ones. Its handoff section may be changed without changing that of f.
func (f *File) Next() *File {
	next := *f
	next.Sequence, next.Signatures = f.Sequence+1, nil
	if f.Handoff != nil {
		next.Handoff = new(*f.Handoff)
	}
	next.AddEarlierPlan(f.Handoff.Plan())
	if f.Format == Format2 { // The name takes a hash of the whole genesis.
		next.AddAncestors(f.Revision().Name())
	}
	return &next
}

// AddEarlierPlan lists a plan, unless it is listed already or never ends mining.
func (f *File) AddEarlierPlan(plan Plan) {
	if plan != (Plan{}) && !slices.Contains(f.EarlierPlans, plan) {
		f.EarlierPlans = append(slices.Clip(f.EarlierPlans), plan)
	}
}

func (f *File) checkSigning() error {
	keys := f.Signers.Keys
	switch {
	case len(keys) > SignersMax || len(f.Signatures) > SignaturesMax:
		return fmt.Errorf("at most %d signers and %d signatures can be listed", SignersMax, SignaturesMax)
	case f.Signers.Needed < min(1, len(keys)) || f.Signers.Needed > len(keys):
		return fmt.Errorf("signers.needed must be from 1 to the number of keys, %d", len(keys))
	case len(f.EarlierPlans) > earlierPlansMax:
		return fmt.Errorf("at most %d earlier plans can be listed", earlierPlansMax)
	}
	for i, key := range keys {
		if key.Reserved() || slices.Contains(keys[:i], key) {
			return fmt.Errorf("signer %s must be listed once, and not be a reserved account", key)
		}
	}
	return nil
}
