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

// DropsForMs is how long a node may drop a key's newest record.
const DropsForMs = holdMs

// Directory is the newest record for each member of a set. It is not safe for concurrent use.
//
// A record is kept only while newer ones leave it at least half of its keys. Otherwise a host could sign thousands, each
// with one key fewer than the last, and every node would hold them all. Whose a key is follows from the records that are
// kept, and not from the order in which they came, so directories with the same summary give the same answers.
type Directory struct {
	checker   beacon.Checker
	committee *beacon.Committee
	byKey     map[bls.PublicKey]*entry
	// taken outlasts the record, or two could push each other out without pause.
	taken map[bls.PublicKey]taking
}

type entry struct {
	record Record
	root   wire.Hash
	keys   int // How many lead to it.
}

// taking is when a peer's record last took a key.
type taking struct {
	atMs uint64
	// prompt says that it was let in before the last one had been held for holdMs.
	prompt bool
}

// enough reports whether a record may be kept for so many of its keys.
func (e *entry) enough(keys int) bool { return 2*keys >= len(e.record.Claim.Keys) }

// compare orders the claims on a key the same way on every node.
func (e *entry) compare(other *entry) int {
	return cmp.Or(cmp.Compare(e.record.Claim.Sequence, other.record.Claim.Sequence), bytes.Compare(e.root[:], other.root[:]))
}

// New returns a directory that holds those of the saved records that are still of use, unchecked.
func New(checker beacon.Checker, committee *beacon.Committee, saved []Record) *Directory {
	d := &Directory{checker: checker, committee: committee, byKey: map[bls.PublicKey]*entry{}, taken: map[bls.PublicKey]taking{}}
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
	clear(d.taken)
	d.reassign(slices.DeleteFunc(d.entries(), func(e *entry) bool { return !d.allMembers(e.record.Claim.Keys) }))
}

// Add takes a record from a peer, and reports whether it was news. An error means that the peer lied.
func (d *Directory) Add(record Record, nowMs uint64) (added bool, err error) {
	keys := record.Claim.Keys
	for i := 1; i < len(keys); i++ {
		if CompareKeys(keys[i-1], keys[i]) >= 0 {
			return false, errors.New("a host record's keys are not in rising order")
		}
	}
	e, now := &entry{record: record, root: record.Claim.Root(d.checker.BeaconID)}, taking{atMs: nowMs}
	due := func(key bls.PublicKey) bool {
		last, found := d.taken[key]
		if !found || nowMs-last.atMs >= holdMs {
			return true
		}
		// A twin must hear the answer to its claim before it has signed much, so one answer skips the wait.
		held := d.Lookup(key)
		now.prompt = !last.prompt && held != nil && record.Claim.Outbids != 0 && record.Claim.Outbids == held.Run.ID
		return now.prompt
	}
	won := d.won(e)
	// A key that we do not know may belong to an era that we have not reached.
	if !e.enough(len(won)) || !slices.ContainsFunc(won, due) || !d.allMembers(keys) {
		return false, nil
	}
	if err := record.verify(d.checker, d.committee, e.root); err != nil {
		return false, err
	}
	for _, key := range won {
		d.taken[key] = now
	}
	d.put(e)
	return true, nil
}

// Put takes a record that needs no check, such as our own.
func (d *Directory) Put(record Record) {
	d.put(&entry{record: record, root: record.Claim.Root(d.checker.BeaconID)})
}

func (d *Directory) put(e *entry) {
	won := d.won(e)
	if !e.enough(len(won)) {
		return
	}
	var losers []*entry
	for _, key := range won {
		if held := d.byKey[key]; held != nil {
			held.keys--
			losers = append(losers, held)
		}
		d.byKey[key] = e
	}
	e.keys = len(won)
	if slices.ContainsFunc(losers, func(held *entry) bool { return held.keys > 0 && !held.enough(held.keys) }) {
		d.reassign(d.entries())
	}
}

// won returns those of an entry's keys that no newer one has.
func (d *Directory) won(e *entry) []bls.PublicKey {
	return slices.DeleteFunc(slices.Clone(e.record.Claim.Keys), func(key bls.PublicKey) bool {
		held := d.byKey[key]
		return held != nil && e.compare(held) <= 0
	})
}

// reassign begins again with some entries, given oldest first. The keys of one that is dropped go to the next that names them.
func (d *Directory) reassign(entries []*entry) {
	clear(d.byKey)
	for _, e := range slices.Backward(entries) {
		d.put(e)
	}
}

// Lookup returns the newest claim on a key, or nil. The caller must not change it.
func (d *Directory) Lookup(key bls.PublicKey) *Claim {
	if e := d.byKey[key]; e != nil {
		return &e.record.Claim
	}
	return nil
}

// RecordOf returns the record whose claim [Directory.Lookup] has found for a key.
func (d *Directory) RecordOf(key bls.PublicKey) Record { return d.byKey[key].record }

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
