package signing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The node's record has two pages that are written in turn. So it never grows, and a torn write leaves the record
// before it, which covers all that has left the node. A page is a checksum, a length and a [page].
const (
	pageBytes     = 4096
	pageHeadBytes = 8
)

// renewMarksEvery counts records, of which there are about two in a round.
const renewMarksEvery = 64

type page struct {
	// ID is drawn when the file is made, and the marks of the keys that it covers repeat it. It is zero if the file is lost.
	ID       uint64
	Sequence uint64
	BeaconID wire.Hash
	Safety   core.Safety
}

func (p page) encode() []byte {
	text, body := make([]byte, pageBytes), wire.MustMarshal(&p)
	if copy(text[pageHeadBytes:], body) < len(body) {
		panic("the signing record has outgrown its page")
	}
	binary.LittleEndian.PutUint32(text[4:], uint32(len(body)))
	binary.LittleEndian.PutUint32(text, crc32.ChecksumIEEE(text[4:]))
	return text
}

// renewed returns the text of a file that holds the page's record, and covers no key.
func (p page) renewed() []byte {
	p.ID, p.Sequence = rand.Uint64()|1, 1
	older := p.encode()
	p.Sequence++
	return append(p.encode(), older...)
}

// safetyOn is zero for another beacon chain, since nothing that was signed on one counts on another.
func (p page) safetyOn(beaconID beacon.ID) core.Safety {
	if p.BeaconID != wire.Hash(beaconID) {
		return core.Safety{}
	}
	return p.Safety
}

// readNewest returns the newer of the pages that are whole, or zero if the file is missing or blank.
// If the other page is damaged, that may have been the newer.
func readNewest(dir home.Home) (newest page, damaged bool, _ error) {
	return readPages(dir.SigningRecord())
}

func readPages(path string) (newest page, damaged bool, _ error) {
	held, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newest, false, err
	}
	pages := make([]byte, 2*pageBytes)
	copy(pages, held)
	for text := range slices.Chunk(pages, pageBytes) {
		var p page
		body, size := text[pageHeadBytes:], binary.LittleEndian.Uint32(text[4:])
		if binary.LittleEndian.Uint32(text) != crc32.ChecksumIEEE(text[4:]) || int(size) > len(body) || wire.Unmarshal(body[:size], &p) != nil {
			damaged = true
		} else if p.Sequence > newest.Sequence {
			newest = p
		}
	}
	if newest.ID == 0 && slices.Max(pages) != 0 {
		return newest, true, fmt.Errorf("the signing record %s is damaged; check the disk, and delete that file, "+
			"after which the keys count as copied in by hand", path)
	}
	return newest, damaged, nil
}

// readOrStart is [readNewest], but it starts a record where there is none.
func readOrStart(dir home.Home) (newest page, damaged bool, err error) {
	if newest, damaged, err = readNewest(dir); err != nil || newest.ID != 0 {
		return newest, damaged, err
	}
	if err := os.MkdirAll(dir.SigningDir(), 0o700); err != nil {
		return newest, false, err
	}
	// A node and a command may both get here, and must end up with one record. So only a blank file is replaced.
	if err = home.CreateFile(dir.SigningRecord(), page{}.renewed(), 0o600); errors.Is(err, fs.ErrExist) {
		if newest, _, err = readNewest(dir); err == nil && newest.ID == 0 {
			err = home.WriteFile(dir.SigningRecord(), page{}.renewed(), 0o600)
		}
	}
	if err != nil {
		return newest, false, err
	}
	return readNewest(dir)
}

// A Keeper holds a copy of the core's [core.Safety] outside the chain data. The copy is synced before a signature
// leaves and read at each start, so a wipe or a restore of the chain data forgets no signature.
// A nil Keeper keeps nothing.
type Keeper struct {
	dir      home.Home
	beaconID beacon.ID
	file     *os.File
	newest   page
	marker   marker
	// unrecorded are those of the node's keys that the record does not cover yet.
	keys, unrecorded []bls.PublicKey
	// writes counts the records of this run, and quorumHeard says that it has heard a quorum.
	writes      int
	quorumHeard bool
	marksAtRead *Marks
}

// OpenKeeper opens the record of a node that signs with these keys, or starts one. stored is the copy in its chain data.
func OpenKeeper(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey, stored core.Safety) (*Keeper, error) {
	newest, damaged, err := readOrStart(dir)
	if err == nil && newest.BeaconID != wire.Hash(beaconID) {
		newest, err = changeChains(dir, newest, beaconID)
	}
	// The store is synced first, so it holds what a torn write lost. If it is older, nothing says what the damaged page held.
	if err == nil && damaged && stored.Position.Less(newest.safetyOn(beaconID).Position) {
		if err = home.WriteFile(dir.SigningRecord(), newest.renewed(), 0o600); err == nil {
			newest, _, err = readNewest(dir)
		}
	}
	if err != nil {
		return nil, err
	}
	k := &Keeper{dir: dir, beaconID: beaconID, newest: newest, keys: keys}
	if k.file, err = os.OpenFile(dir.SigningRecord(), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	k.marker = newest.marker(dir) // Only now, since on an overlay the opening may have made the file anew.
	k.unrecorded = k.marker.uncovered(keys)
	// The next write replaces the other page, so this one must be durable, and so must the file's name.
	if err := errors.Join(k.file.Sync(), syncNames(dir)); err != nil {
		return nil, errors.Join(err, k.file.Close())
	}
	return k, nil
}

// Close closes the file.
func (k *Keeper) Close() error { return k.file.Close() }

// Kept returns the record that was last kept, and the keys of whose past it says nothing.
func (k *Keeper) Kept() (_ core.Safety, unrecorded []bls.PublicKey) {
	if k == nil {
		return core.Safety{}, nil
	}
	return k.newest.safetyOn(k.beaconID), k.unrecorded
}

// Keep makes a record durable. The store must have been synced first, since the record names blocks. From now on it
// covers all of the node's keys, but those that the core says are still unrecorded.
func (k *Keeper) Keep(safety core.Safety, unrecorded ...bls.PublicKey) error {
	if k == nil {
		return nil
	}
	next := page{ID: k.newest.ID, Sequence: k.newest.Sequence + 1, BeaconID: wire.Hash(k.beaconID), Safety: safety}
	_, err := k.file.WriteAt(next.encode(), int64(next.Sequence%2)*pageBytes)
	if err == nil {
		err = k.file.Sync()
	}
	if covered := bls.Without(k.unrecorded, unrecorded); err == nil && len(covered) > 0 {
		err = k.marker.cover(covered)
	}
	if err != nil {
		return fmt.Errorf("stopping rather than sign off the record; check the disk of %s and start the node again: %w", k.dir.SigningDir(), err)
	}
	// The files of keys that are signing here may be replaced or touched meanwhile. A failure only leaves them without a record.
	if k.writes%renewMarksEvery == 0 {
		_ = k.marker.cover(bls.Without(k.keys, unrecorded))
	}
	k.newest, k.unrecorded, k.writes = next, unrecorded, k.writes+1
	return nil
}

// Casting does nothing, since [Keeper.Keep] has covered the vote.
func (*Keeper) Casting(core.Sign) {}

// Twin returns the error with which the keys' holder stops. It has not voted, so the vote that was found is another's.
func (*Keeper) Twin(found core.FoundTwin) error {
	return &twin.Error{Keys: found.Keys, Proof: "it signed " + found.Vote.Statement.String()}
}

// KeysReadAfter gives the marks from just before the node's keys were read, so that [Keeper.HeardQuorum] ends no later one.
// A mark is made after its key's file. So a later one is of a key that the node has yet to notice, and not of one that is away.
func (k *Keeper) KeysReadAfter(marks *Marks) { k.marksAtRead = marks }

// HeardQuorum ends the record of any key that the node runs without, and which may be voting elsewhere. Until a quorum
// has been heard, its folder may only be late to be mounted after a blackout, and the chain waiting for it.
func (k *Keeper) HeardQuorum() error {
	if k == nil || k.quorumHeard {
		return nil
	}
	k.quorumHeard = true
	return k.marksAtRead.endAllBut(k.dir, k.keys)
}
