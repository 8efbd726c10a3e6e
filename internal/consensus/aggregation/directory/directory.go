package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// holdMs is the least time between two records for one key, since each costs
// every node a signature check. One that comes sooner is fetched again later.
const holdMs = 5000

// Directory is the newest record for each member of a set. It is not safe for concurrent use.
type Directory struct {
	checker   beacon.Checker
	committee *beacon.Committee
	byKey     map[bls.PublicKey]*entry
}

type entry struct {
	record  Record
	root    wire.Hash
	addedMs uint64
	// prompt says that it was let in before the last one had been held for holdMs.
	prompt bool
}

// compare orders the claims on a key the same way on every node.
func (e *entry) compare(other *entry) int {
	return cmp.Or(cmp.Compare(e.record.Claim.Sequence, other.record.Claim.Sequence), bytes.Compare(e.root[:], other.root[:]))
}

// New returns a directory that holds those of the saved records that are still of use, unchecked.
func New(checker beacon.Checker, committee *beacon.Committee, saved []Record) *Directory {
	d := &Directory{checker: checker, committee: committee, byKey: make(map[bls.PublicKey]*entry)}
	for _, record := range saved {
		if d.allMembers(record.Claim.Keys) {
			d.Put(record)
		}
	}
	return d
}

// SetCommittee drops the records that name a departed key, which no newcomer
// could verify. Their hosts sign new ones.
func (d *Directory) SetCommittee(committee *beacon.Committee) {
	d.committee = committee
	for _, e := range d.entries() {
		if !d.allMembers(e.record.Claim.Keys) {
			for _, key := range e.record.Claim.Keys {
				if d.byKey[key] == e {
					delete(d.byKey, key)
				}
			}
		}
	}
}

// Add takes a record from a peer, and reports whether it was news. An error means that the peer lied.
func (d *Directory) Add(record Record, nowMs uint64) (added bool, err error) {
	keys := record.Claim.Keys
	for i := 1; i < len(keys); i++ {
		if CompareKeys(keys[i-1], keys[i]) >= 0 {
			return false, errors.New("a host record's keys are not in rising order")
		}
	}
	e := &entry{record: record, root: record.Claim.Root(d.checker.BeaconID), addedMs: nowMs}
	replaces := func(key bls.PublicKey) bool {
		held := d.byKey[key]
		if held == nil || e.compare(held) <= 0 {
			return held == nil
		}
		if nowMs-held.addedMs >= holdMs {
			return true
		}
		// A twin must hear the answer to its claim before it has signed much, so one answer skips the wait.
		answers := !held.prompt && record.Claim.Outbids != 0 && record.Claim.Outbids == held.record.Claim.Run.ID
		e.prompt = e.prompt || answers
		return answers
	}
	// A key that we do not know may belong to an era that we have not reached.
	if !slices.ContainsFunc(keys, replaces) || !d.allMembers(keys) {
		return false, nil
	}
	if err := record.verify(d.checker, d.committee, e.root); err != nil {
		return false, err
	}
	d.put(e)
	return true, nil
}

// Put takes a record that needs no check, such as our own.
func (d *Directory) Put(record Record) {
	d.put(&entry{record: record, root: record.Claim.Root(d.checker.BeaconID)})
}

func (d *Directory) put(e *entry) {
	for _, key := range e.record.Claim.Keys {
		if held := d.byKey[key]; held == nil || e.compare(held) > 0 {
			d.byKey[key] = e
		}
	}
}

// Lookup returns the newest claim on a key, or nil. The caller must not change it.
func (d *Directory) Lookup(key bls.PublicKey) *Claim {
	if e := d.byKey[key]; e != nil {
		return &e.record.Claim
	}
	return nil
}

// Records returns all that the directory holds, oldest first.
func (d *Directory) Records() []Record {
	var records []Record
	for _, e := range d.entries() {
		records = append(records, e.record)
	}
	return records
}

// Hosts returns each node's newest claim, with the keys that are now that node's, ordered by peer id.
func (d *Directory) Hosts() []Claim {
	byPeer := make(map[string]Claim)
	for _, e := range d.entries() {
		claim := e.record.Claim
		claim.Keys = byPeer[string(claim.Peer)].Keys
		for _, key := range e.record.Claim.Keys {
			if d.byKey[key] == e {
				claim.Keys = append(claim.Keys, key)
			}
		}
		byPeer[string(claim.Peer)] = claim
	}
	return slices.SortedFunc(maps.Values(byPeer), func(a, b Claim) int { return bytes.Compare(a.Peer, b.Peer) })
}

// Signalled returns the stake whose hosts last announced this digest of the handoff settings.
func (d *Directory) Signalled(signal wire.Hash) (stake ledger.Amount) {
	for _, member := range d.committee.Members {
		if claim := d.Lookup(member.Key); claim != nil && claim.Signal == signal {
			stake += member.Stake
		}
	}
	return stake
}

// Summary fingerprints a directory in half a kilobyte. The salt is drawn afresh
// each time, so records cannot be made up to cancel out and hide a difference.
type Summary struct {
	Era     beacon.Era
	Salt    uint64
	Buckets [64]uint64
}

// Summarize returns the summary under a salt.
func (d *Directory) Summarize(salt uint64) Summary {
	summary := Summary{Era: d.committee.Era, Salt: salt}
	saltBytes := binary.LittleEndian.AppendUint64(nil, salt)
	for e := range d.distinct() {
		salted := wire.Sum("larchmont/host-summary/v1", saltBytes, e.root[:])
		summary.Buckets[e.bucket()] ^= binary.LittleEndian.Uint64(salted[:])
	}
	return summary
}

// Differing returns our records in the buckets where a peer's summary is not ours.
// A peer in another era gets none, since it might be unable to check them and ask for ever.
func (d *Directory) Differing(theirs Summary) (records []Record) {
	ours := d.Summarize(theirs.Salt)
	if ours == theirs || ours.Era != theirs.Era {
		return nil
	}
	for _, e := range d.entries() {
		if ours.Buckets[e.bucket()] != theirs.Buckets[e.bucket()] {
			records = append(records, e.record)
		}
	}
	return records
}

// bucket goes by a key, so that a host's new record disturbs one bucket and not two.
func (e *entry) bucket() int {
	return int(e.record.Claim.Keys[0][bls.PublicKeySize-1]) % len(Summary{}.Buckets)
}

func (d *Directory) distinct() map[*entry]bool {
	distinct := make(map[*entry]bool, len(d.byKey))
	for _, e := range d.byKey {
		distinct[e] = true
	}
	return distinct
}

func (d *Directory) entries() []*entry {
	return slices.SortedFunc(maps.Keys(d.distinct()), (*entry).compare)
}

func (d *Directory) allMembers(keys []bls.PublicKey) bool {
	return !slices.ContainsFunc(keys, func(key bls.PublicKey) bool {
		_, member := d.committee.Index(key)
		return !member
	})
}

// CompareKeys is the order of the keys in a claim.
func CompareKeys(a, b bls.PublicKey) int { return bytes.Compare(a[:], b[:]) }
