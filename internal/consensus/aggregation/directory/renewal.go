package directory

import (
	"bytes"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A renewal is a record with the same peer, address and keys as the one before it. A host signs one at each start, when its
// settings change, and every few hours in a stall. Only a twin needs it, but nobody knows where a twin may be, so every node passes it on.
// Checking its validators' signature would cost each a pairing, which is over ten times the price of checking its node's.
//
// So a renewal is kept on its node's seal, unchecked, and goes on together with its basis: the last record of that host
// that the sender has checked. A sender answers only for the seal and the basis, so a host that seals a forgery gets
// nobody banned. The seal covers the validators' signature, so a stranger cannot spoil that on the way.
//
// The pairing is only put off, and is done as soon as its result could change anything:
//
//   - The record names one of the node's own keys ([Directory.CheckClaimsOn]). Twins thus act only on checked records.
//   - It stands in the way of another record ([Directory.checkRivalsOf]). A node's key alone thus keeps no key from moving.
//   - It is to go to a peer that takes only checked records ([Directory.Checked]).
//
// If it fails, the basis takes its place, and the host is doubted: its records are taken only from those who have checked them.

// Basis is a checked record, without the peer, address and keys that it shares with its renewal.
type Basis struct {
	Sequence      uint64
	Signal        wire.Hash
	Run           Run
	Outbids       uint64
	Signature     bls.Signature
	NodeSignature []byte `ssz-max:"128"`
}

func (r *Record) isChecked() bool { return len(r.Basis) == 0 }

// asBasis returns the basis for a renewal of r.
func (r *Record) asBasis() []Basis {
	if !r.isChecked() {
		return r.Basis
	}
	c := &r.Claim
	return []Basis{{c.Sequence, c.Signal, c.Run, c.Outbids, r.Signature, r.NodeSignature}}
}

// basis returns the whole record that an unchecked one rests on.
func (r *Record) basis() Record {
	b, claim := &r.Basis[0], r.Claim
	claim.Sequence, claim.Signal, claim.Run, claim.Outbids = b.Sequence, b.Signal, b.Run, b.Outbids
	return Record{Claim: claim, Signature: b.Signature, NodeSignature: b.NodeSignature}
}

// renewedBy returns the entry that has all of e's keys and no others, at the same peer and address, or else nil.
func (d *Directory) renewedBy(e *entry) *entry {
	claim := &e.record.Claim
	if len(claim.Keys) == 0 {
		return nil
	}
	held := d.byKey[claim.Keys[0]]
	if held == nil || held.keys != len(claim.Keys) {
		return nil
	}
	if old := &held.record.Claim; bytes.Equal(old.Peer, claim.Peer) && bytes.Equal(old.Address, claim.Address) && slices.Equal(old.Keys, claim.Keys) {
		return held
	}
	return nil
}

// admit checks what must be checked now of a peer's record. An error means that the peer lied.
func (d *Directory) admit(e *entry) (admitted bool, err error) {
	record, renewed := &e.record, d.renewedBy(e)
	if renewed != nil {
		e.renewed, e.doubted = renewed.id, renewed.doubted
	}
	proof := e
	switch {
	case renewed != nil && record.isSealed() && !e.doubted:
		record.Basis, proof = renewed.record.asBasis(), nil
	case record.isChecked():
	case !record.isSealed() || e.doubted:
		return false, nil
	default:
		// Its basis must win all its keys. Otherwise a node could seal its way back to keys that have left it.
		// If it is genuine, its sender will check it on fetching our record for those keys.
		if proof = d.newEntry(record.basis()); e.compare(proof) <= 0 || len(d.won(proof)) != len(record.Claim.Keys) {
			return false, nil
		}
	}
	if err = record.verifyCard(e.id); err == nil && proof != nil {
		err = proof.record.verify(d.checker, d.committee, proof.root)
	}
	return err == nil, err
}

// checkRivalsOf checks each unchecked record that e would fare better against if it were forged.
func (d *Directory) checkRivalsOf(e *entry, nowMs uint64) {
	var last *entry
	for _, key := range e.record.Claim.Keys {
		held := d.byKey[key]
		if held == nil || held == last || held.record.isChecked() {
			continue
		}
		last = held
		_, due := d.nextTaking(&e.record.Claim, held.record.Claim.Keys, nowMs)
		replaces := due && e.compare(held) > 0 && slices.Equal(e.record.Claim.Keys, held.record.Claim.Keys)
		outdated := e.id == held.renewed || e.compare(d.newEntry(held.record.basis())) <= 0
		if !replaces && !outdated {
			d.check(held)
		}
	}
}

// check reports whether an entry's record is genuine. If not, its basis takes its place.
func (d *Directory) check(e *entry) (genuine bool) {
	if e.record.isChecked() || e.record.verify(d.checker, d.committee, e.root) == nil {
		e.record.Basis = nil
		return true
	}
	basis := d.newEntry(e.record.basis())
	basis.keys, basis.doubted = e.keys, true
	*e = *basis
	for _, key := range e.record.Claim.Keys {
		delete(d.taken, key) // The forgery must not hold up the true record.
	}
	return false
}

// CheckClaimsOn leaves only checked records on these keys. It reports whether all were genuine.
func (d *Directory) CheckClaimsOn(keys []bls.PublicKey) (genuine bool) {
	genuine = true
	for _, key := range keys {
		if held := d.byKey[key]; held != nil && !d.check(held) {
			genuine = false
		}
	}
	return genuine
}

// Checked returns a record of the directory's once it is checked. It fails for a forgery, and for an unchecked one that is no longer held.
func (d *Directory) Checked(record Record) (_ Record, ok bool) {
	if record.isChecked() {
		return record, true
	}
	if held := d.holding(d.newEntry(record)); held != nil && d.check(held) {
		return held.record, true
	}
	return Record{}, false
}

// AsHeld returns a record that has just been added in the form in which it is to be passed on.
func (d *Directory) AsHeld(record Record) Record { return d.holding(d.newEntry(record)).record }
