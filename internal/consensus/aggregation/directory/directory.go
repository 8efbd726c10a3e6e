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
	moves int
}

type entry struct {
	record   Record
	root, id wire.Hash
	keys     int // How many lead to it.
	// renewed is the id of the record that it renewed, which slower peers still offer.
	renewed wire.Hash
	// doubted says that its node has sealed a forgery, so that its renewals are checked at once.
	doubted bool
}

func (d *Directory) newEntry(record Record) *entry {
	root := record.Claim.Root(d.checker.BeaconID)
	return &entry{record: record, root: root, id: record.id(root)}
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
	if len(keys) == 0 {
		return false, nil
	}
	e := d.newEntry(record)
	if held := d.holding(e); held != nil {
		return held.takeCard(e)
	}
	d.checkRivalsOf(e, nowMs)
	won := d.won(e)
	now, due := d.nextTaking(&record.Claim, won, nowMs)
	// A key that we do not know may belong to an era that we have not reached.
	if !e.enough(len(won)) || !due || !d.allMembers(keys) {
		return false, nil
	}
	if admitted, err := d.admit(e); !admitted {
		return false, err
	}
	for _, key := range won {
		d.taken[key] = now
	}
	d.put(e)
	return true, nil
}

// nextTaking reports whether a claim that wins these keys may be let in now.
func (d *Directory) nextTaking(claim *Claim, won []bls.PublicKey, nowMs uint64) (_ taking, due bool) {
	for _, key := range won {
		last, found := d.taken[key]
		if !found || nowMs-last.atMs >= holdMs {
			return taking{atMs: nowMs}, true
		}
		// A twin must hear the answer to its claim before it has signed much, so one answer skips the wait.
		held := d.Lookup(key)
		if answers := held != nil && claim.Outbids != 0 && claim.Outbids == held.Run.ID; answers && !last.prompt {
			return taking{atMs: nowMs, prompt: true}, true
		}
	}
	return taking{}, false
}

// holding returns the entry that has the same record, if one does.
func (d *Directory) holding(e *entry) *entry {
	for _, key := range e.record.Claim.Keys {
		if held := d.byKey[key]; held != nil && held.id == e.id {
			return held
		}
	}
	return nil
}

// takeCard completes a record that came through a node of an earlier release, which drops cards.
func (e *entry) takeCard(from *entry) (taken bool, err error) {
	if e.record.isSealed() || !from.record.isSealed() {
		return false, nil
	}
	if err = from.record.verifyCard(e.id); err == nil {
		e.record.Card = from.record.Card
	}
	return err == nil, err
}

// Put takes a record that needs no check, such as our own.
func (d *Directory) Put(record Record) { d.put(d.newEntry(record)) }

func (d *Directory) put(e *entry) {
	won := d.won(e)
	if !e.enough(len(won)) {
		return
	}
	if d.renewedBy(e) == nil {
		d.moves++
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
	d.moves++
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

// Moves rises whenever [Directory.Hosts] may have other peers, keys or addresses than before.
func (d *Directory) Moves() int { return d.moves }

// Signalled returns the stake whose hosts last announced this digest of the handoff settings.
func (d *Directory) Signalled(signal wire.Hash) (stake ledger.Amount) {
	for _, member := range d.committee.Members {
		if claim := d.Lookup(member.Key); claim != nil && claim.Signal == signal {
			stake += member.Stake
		}
	}
	return stake
}

// An Answer is what a member's host last said for the roll call. It is zero if none is known.
type Answer struct {
	Signal           wire.Hash
	Release, Contact []byte
	// DatedMs is by the host's own clock. A host signs when it starts or its settings change, and as time goes by only in a stall.
	DatedMs uint64
}

// Roll is the answer of each member of a set, by its place.
type Roll struct {
	Committee *beacon.Committee
	Answers   []Answer
}

// Roll returns one that later changes to the directory leave alone.
func (d *Directory) Roll() Roll {
	roll := Roll{Committee: d.committee, Answers: make([]Answer, d.committee.Size())}
	for i, member := range d.committee.Members {
		if e := d.byKey[member.Key]; e != nil {
			roll.Answers[i] = Answer{
				Signal: e.record.Claim.Signal, Release: e.record.Card.Release, Contact: e.record.Card.Contact, DatedMs: e.record.Claim.Sequence,
			}
		}
	}
	return roll
}

// Summary fingerprints a directory. The salt is drawn afresh
// each time, so records cannot be made up to cancel out and hide a difference.
type Summary struct {
	Era     beacon.Era
	Salt    uint64
	Buckets [64]uint64
	// Doubted has a bit for each bucket from which only checked records are wanted.
	Doubted uint64
	// Cards says that a record with its card counts as differing from the same without.
	Cards bool
	// Held has a fingerprint of each record, in rising order, or of none.
	Held []uint32 `ssz-max:"8192"`
}

// Detail is how much a summary tells.
type Detail int

const (
	// Buckets is enough to show that two directories are equal, as they usually are.
	Buckets Detail = iota
	// EachRecord adds four bytes for each record. While many hosts are starting nearly every bucket differs, and the
	// answer to a summary without these would be most of the directory.
	EachRecord
	// WithoutCards is [Buckets] for a peer of an earlier release, which has none.
	WithoutCards
)

// Summarize returns the summary under a salt.
func (d *Directory) Summarize(salt uint64, detail Detail) Summary {
	summary := Summary{Era: d.committee.Era, Salt: salt, Cards: detail != WithoutCards}
	for e := range d.distinct() {
		inBucket, alone := summary.fingerprints(e)
		if summary.Buckets[e.record.bucket()] ^= inBucket; detail == EachRecord {
			summary.Held = append(summary.Held, alone)
		}
		if e.doubted {
			summary.Doubted |= 1 << e.record.bucket()
		}
	}
	slices.Sort(summary.Held)
	return summary
}

func (s *Summary) fingerprints(e *entry) (inBucket uint64, alone uint32) {
	name := &e.root
	if s.Cards && e.record.isSealed() {
		name = &e.id
	}
	salted := wire.Sum("larchmont/host-summary/v1", binary.LittleEndian.AppendUint64(nil, s.Salt), name[:])
	return binary.LittleEndian.Uint64(salted[:]), binary.LittleEndian.Uint32(salted[8:])
}

// Differing returns our records in the buckets where a peer's summary is not ours, but for those that it says it holds.
// A peer in another era gets none, since it might be unable to check them and ask for ever.
func (d *Directory) Differing(theirs Summary) (records []Record) {
	if theirs.Era != d.committee.Era {
		return nil
	}
	differences, unlisted := theirs.Buckets, []*entry(nil)
	for e := range d.distinct() {
		inBucket, alone := theirs.fingerprints(e)
		differences[e.record.bucket()] ^= inBucket
		if _, held := slices.BinarySearch(theirs.Held, alone); !held {
			unlisted = append(unlisted, e)
		}
	}
	unlisted = slices.DeleteFunc(unlisted, func(e *entry) bool { return differences[e.record.bucket()] == 0 })
	for _, e := range slices.SortedFunc(slices.Values(unlisted), (*entry).compare) {
		records = append(records, e.record)
	}
	return records
}

// bucket goes by a key, so that a host's new record disturbs one bucket and not two.
func (r *Record) bucket() int {
	return int(r.Claim.Keys[0][bls.PublicKeySize-1]) % len(Summary{}.Buckets)
}

// Doubts reports whether the summary's maker wants a record only once it is checked.
func (s *Summary) Doubts(record *Record) bool { return s.Doubted>>record.bucket()&1 == 1 }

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
