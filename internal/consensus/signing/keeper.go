package signing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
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

type page struct {
	Sequence uint64 // From 1, so the second page is written first.
	BeaconID wire.Hash
	Safety   core.Safety
}

// safetyOn is zero for another beacon chain, since nothing that was signed on one counts on another.
func (p page) safetyOn(beaconID beacon.ID) core.Safety {
	if p.BeaconID != wire.Hash(beaconID) {
		return core.Safety{}
	}
	return p.Safety
}

// readNewest returns the newer of the pages that are whole, or zero if none has been written.
func readNewest(dir home.Home) (newest page, _ error) {
	held, err := os.ReadFile(dir.SigningRecord())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newest, err
	}
	pages := make([]byte, 2*pageBytes)
	copy(pages, held)
	for text := range slices.Chunk(pages, pageBytes) {
		var p page
		body, size := text[pageHeadBytes:], binary.LittleEndian.Uint32(text[4:])
		if binary.LittleEndian.Uint32(text) == crc32.ChecksumIEEE(text[4:]) && int(size) <= len(body) &&
			wire.Unmarshal(body[:size], &p) == nil && p.Sequence > newest.Sequence {
			newest = p
		}
	}
	if newest.Sequence == 0 && slices.Max(pages[:pageBytes]) != 0 {
		return newest, fmt.Errorf("the signing record %s is damaged; check the disk, and delete all of %s, "+
			"after which the keys count as copied in by hand", dir.SigningRecord(), dir.SigningDir())
	}
	return newest, nil
}

// A Keeper holds a copy of the core's [core.Safety] outside the chain data. The copy is synced before a signature
// leaves and read at each start, so a wipe or a restore of the chain data forgets no signature.
// A nil Keeper keeps nothing.
type Keeper struct {
	dir      home.Home
	beaconID beacon.ID
	file     *os.File
	newest   page
	// unrecorded are the node's keys that have no record yet.
	unrecorded []bls.PublicKey
}

// OpenKeeper opens the record of a node that signs with these keys, or starts one.
func OpenKeeper(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey) (_ *Keeper, err error) {
	k := &Keeper{dir: dir, beaconID: beaconID, unrecorded: Unrecorded(dir, keys)}
	if k.newest, err = readNewest(dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir.SigningDir(), 0o700); err != nil {
		return nil, err
	}
	if k.file, err = os.OpenFile(dir.SigningRecord(), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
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

// Keep makes a record durable. The store must have been synced first, since the record names blocks. The core saves
// one only once it is past all that any of its keys may have signed, so from now on this covers them all.
func (k *Keeper) Keep(safety core.Safety) error {
	if k == nil {
		return nil
	}
	next := page{Sequence: k.newest.Sequence + 1, BeaconID: wire.Hash(k.beaconID), Safety: safety}
	text, body := make([]byte, pageBytes), wire.MustMarshal(&next)
	if copy(text[pageHeadBytes:], body) < len(body) {
		panic("the signing record has outgrown its page")
	}
	binary.LittleEndian.PutUint32(text[4:], uint32(len(body)))
	binary.LittleEndian.PutUint32(text, crc32.ChecksumIEEE(text[4:]))
	_, err := k.file.WriteAt(text, int64(next.Sequence%2)*pageBytes)
	if err == nil {
		err = k.file.Sync()
	}
	if err == nil && len(k.unrecorded) > 0 {
		err = Begin(k.dir, k.unrecorded)
	}
	if err != nil {
		return fmt.Errorf("stopping rather than sign off the record; check the disk of %s and start the node again: %w", k.dir.SigningDir(), err)
	}
	k.newest, k.unrecorded = next, nil
	return nil
}
