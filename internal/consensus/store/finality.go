package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// BlocksKept is the fewest finalized blocks that stay. They serve only peers and an engine that are a
	// little behind: anyone further back takes a checkpoint, and the ledger's history is the engine's.
	BlocksKept = 2048
	// turnsKept is the 25 minutes that those last at the slowest pace. At a quicker one, more stay.
	turnsKept = 3 * BlocksKept
	// pruneEvery keeps range deletions, which every later read has to step over, few.
	pruneEvery = 256
)

// Save writes what one step of the core asked for, all or nothing. It does not sync.
func (s *Store) Save(save core.Save) {
	if len(save.Blocks)+len(save.Abandoned)+len(save.Evidence)+len(save.Spent) == 0 && save.Safety == nil && save.Finality == nil {
		return
	}
	abandoned := make(map[wire.Hash]bool, len(save.Abandoned))
	for _, ref := range save.Abandoned {
		abandoned[ref.Hash] = true
	}
	s.writeBlocks(save.Blocks, func(batch *pebble.Batch) (err error) {
		for _, block := range save.Blocks {
			if hash := block.Header.Hash(); !abandoned[hash] {
				err = errors.Join(err, s.putBlock(batch, block))
				s.recent.Add(hash, block)
			}
		}
		for _, ref := range save.Abandoned {
			err = errors.Join(err, s.deleteBlock(batch, ref.Hash))
		}
		if save.Safety != nil {
			err = errors.Join(err, batch.Set(safetyKey, wire.MustMarshal(save.Safety), nil))
		}
		if save.Finality != nil {
			err = errors.Join(err, s.putCheckpoint(batch, save.Finality.Checkpoint), putEras(batch, save.Finality.Eras))
		}
		return errors.Join(err, putEvidence(batch, save))
	})
	for hash := range abandoned {
		s.forget(hash)
	}
	if save.Finality != nil {
		height := save.Finality.Checkpoint.Header.Height
		s.finalized.Store(height)
		if height > max(s.oldest+BlocksKept, s.weighedAt)+pruneEvery {
			s.pruneBehind(&save.Finality.Checkpoint.Header)
		}
	}
}

// pruneBehind drops the blocks that are both [BlocksKept] and [turnsKept] behind the finalized one.
func (s *Store) pruneBehind(finalized *beacon.Header) {
	s.weighedAt = finalized.Height
	for below := finalized.Height - BlocksKept; below > s.oldest; below -= min(below, pruneEvery) {
		if s.turnAt(below)+turnsKept <= finalized.Turn() {
			s.prune(below)
			return
		}
	}
}

// turnAt returns that of the finalized block at a height, or zero if none is held.
func (s *Store) turnAt(height uint64) beacon.Turn {
	for _, hash := range s.From(height) {
		if link := s.Link(hash); link != nil {
			return link.Header.Turn()
		}
	}
	return 0
}

// Restart makes a verified checkpoint the finalized block, and deletes the blocks that are not on a
// chain with it. The signing record, the era proofs and evidence stay.
//
// Its descendants must stay: one may be notarized, so that the chain can only go on from it, and
// every node that holds it may be given the same checkpoint.
func (s *Store) Restart(checkpoint core.Checkpoint, block *beacon.Block) {
	if hash := block.Header.Hash(); s.Link(hash) != nil {
		s.Save(core.Save{Finality: &core.Finality{Checkpoint: checkpoint}, Abandoned: s.rivalsOf(hash)})
		return
	}
	// A block is stored only under its parent, so without this one there is none of its descendants.
	s.write(func(batch *pebble.Batch) (err error) {
		for _, t := range []table{blocksTable, heightsTable, finalityTable, linksTable} {
			err = errors.Join(err, batch.DeleteRange([]byte{byte(t)}, []byte{byte(t) + 1}, nil))
		}
		return errors.Join(err, s.putBlock(batch, block), s.putCheckpoint(batch, checkpoint))
	})
	s.caching.Lock()
	s.links.Purge()
	s.recent.Purge()
	s.caching.Unlock()
	s.oldest = checkpoint.Header.Height
	s.finalized.Store(checkpoint.Header.Height)
}

// rivalsOf lists the unfinalized blocks that are neither ancestors nor descendants of one that is held.
func (s *Store) rivalsOf(block wire.Hash) (rivals []beacon.Ref) {
	finalized := s.FinalizedHeight()
	ancestors, descendants := map[wire.Hash]bool{}, map[wire.Hash]bool{block: true}
	for link := s.Link(block); link != nil && link.Header.Height > finalized; link = s.Link(link.Header.Parent) {
		ancestors[link.Header.Hash()] = true
	}
	for _, hash := range s.From(finalized + 1) {
		if header := &s.Link(hash).Header; descendants[header.Parent] {
			descendants[hash] = true
		} else if !ancestors[hash] {
			rivals = append(rivals, header.Ref())
		}
	}
	return rivals
}

func (s *Store) putCheckpoint(batch *pebble.Batch, checkpoint core.Checkpoint) error {
	height := checkpoint.Header.Height
	err := errors.Join(
		batch.Set(finalizedKey, binary.BigEndian.AppendUint64(nil, height), nil),
		batch.Set(finalityTable.key(height), wire.MustMarshal(checkpoint.Proof), nil),
		batch.Set(summaryKey, checkpoint.State.SummaryWithoutPayouts(), nil),
	)
	if root := checkpoint.State.PayoutsRoot(); root != s.payoutsRoot {
		s.payoutsRoot = root
		err = errors.Join(err, batch.Set(payoutsKey, checkpoint.State.Payouts(), nil))
	}
	if root := checkpoint.State.TablesRoot(); root != s.tablesRoot {
		s.tablesRoot = root
		err = errors.Join(err, batch.Set(tablesKey, checkpoint.State.Tables(), nil))
	}
	return err
}

// prune drops the blocks and proofs below a finalized height.
func (s *Store) prune(below uint64) {
	var hashes []wire.Hash
	s.write(func(batch *pebble.Batch) (err error) {
		for key := range s.rows(heightsTable, s.oldest, below, rising) {
			hash := hashOf(key)
			hashes, err = append(hashes, hash), errors.Join(err, batch.Delete(linksTable.named(hash[:]), nil))
		}
		for _, t := range []table{blocksTable, heightsTable, finalityTable} {
			err = errors.Join(err, batch.DeleteRange(t.key(s.oldest), t.key(below), nil))
		}
		return err
	})
	s.forget(hashes...)
	s.oldest = below
}

// FinalizedHeight returns the height of the newest finalized block, which may not be synced yet.
func (s *Store) FinalizedHeight() uint64 { return s.finalized.Load() }

// Checkpoint returns the newest finalized block, if there is one past genesis. It counts as a write.
func (s *Store) Checkpoint() (checkpoint core.Checkpoint, found bool) {
	height := s.FinalizedHeight()
	if height == 0 {
		return core.Checkpoint{}, false
	}
	state, err := registry.DecodeApart(s.read(summaryKey), s.read(payoutsKey), s.read(tablesKey))
	if err != nil {
		s.Corrupt(err)
	}
	proof := s.FinalityUpTo(height)
	if proof == nil || proof.Final().Height != height || proof.Final().StateRoot != state.Root() {
		s.Corrupt(fmt.Errorf("the proof and the registry of finalized height %d do not belong together", height))
	}
	s.tablesRoot, s.payoutsRoot = state.TablesRoot(), state.PayoutsRoot()
	return core.Checkpoint{Header: *proof.Final(), State: state, Proof: proof}, true
}

// Safety returns the last signing record, which is zero on an empty disk.
func (s *Store) Safety() core.Safety {
	if safety := decode[core.Safety](s, s.read(safetyKey)); safety != nil {
		return *safety
	}
	return core.Safety{}
}

// FinalityUpTo returns the proof that makes final the highest block not above a height, or nil.
func (s *Store) FinalityUpTo(height uint64) *beacon.FinalityProof {
	for _, value := range s.rows(finalityTable, 0, min(height, s.FinalizedHeight())+1, falling) {
		return decode[beacon.FinalityProof](s, value)
	}
	return nil
}

// AddEras keeps verified era proofs, which may run ahead of the finalized block.
func (s *Store) AddEras(proofs []beacon.EraProof) {
	s.write(func(batch *pebble.Batch) error { return putEras(batch, proofs) })
}

func putEras(batch *pebble.Batch, proofs []beacon.EraProof) (err error) {
	for i := range proofs {
		err = errors.Join(err, batch.Set(erasTable.key(uint64(proofs[i].Closing.Era())), wire.MustMarshal(&proofs[i]), nil))
	}
	return err
}

// FirstMissingEra returns the lowest era whose closing proof is not held.
func (s *Store) FirstMissingEra() (era beacon.Era) {
	for key := range s.rows(erasTable, 0, math.MaxUint64, rising) {
		if !bytes.Equal(key, erasTable.key(uint64(era))) {
			break
		}
		era++
	}
	return era
}

// Eras returns, in order, up to limit of the proofs held that close an era or a later one.
func (s *Store) Eras(from beacon.Era, limit int) (proofs []*beacon.EraProof) {
	for _, value := range s.rows(erasTable, uint64(from), math.MaxUint64, rising) {
		if proofs = append(proofs, decode[beacon.EraProof](s, value)); len(proofs) == limit {
			break
		}
	}
	return proofs
}
