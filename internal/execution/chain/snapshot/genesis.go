package snapshot

import (
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// genesisFile is the snapshot at block 0, as a state file.
type genesisFile struct {
	*state.File
	block ledger.Header
}

// chunk verifies what it reads, or a damaged file would get this node banned.
func (g *genesisFile) chunk(wanted state.Subtree) (*state.Chunk, error) {
	chunk, err := g.Chunk(wanted)
	if err != nil {
		return nil, err
	}
	return chunk, chunk.Verify(g.block.StateRoot)
}

// OfferGenesis starts an empty shelf with the accounts of block 0, which then go as any snapshot would.
func (s *Shelf) OfferGenesis(block *archive.Record, accounts *state.View) error {
	pinned, err := accounts.Pin()
	if err == nil {
		s.held.Store(&[]retained{{Record: block, accounts: pinned, offered: true}})
	}
	return err
}

// OfferGenesisFile offers the accounts of block 0 from a file, which stays the caller's to close.
func (s *Shelf) OfferGenesisFile(block ledger.Header, file *state.File) {
	s.genesis.Store(&genesisFile{File: file, block: block})
}

// GenesisFile returns that file, or nil.
func (s *Shelf) GenesisFile() *state.File {
	if g := s.genesis.Load(); g != nil {
		return g.File
	}
	return nil
}

// DropGenesisFile ends the offer of a file that has turned out to be damaged.
func (s *Shelf) DropGenesisFile() { s.genesis.Store(nil) }

// Chunks returns the way to read a snapshot that is on offer.
func (s *Shelf) Chunks(block wire.Hash) (func(state.Subtree) (*state.Chunk, error), error) {
	if g := s.genesis.Load(); g != nil && g.block.Hash() == block {
		return g.chunk, nil
	}
	accounts, err := s.Accounts(block)
	return accounts.Chunk, err
}
