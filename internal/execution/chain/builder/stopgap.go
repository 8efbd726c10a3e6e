package builder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stopgapDepthMax is how many blocks a stopgap may be from the canonical chain. An engine that is further
// behind than that is stuck, and its miner should not go on adding to blocks that nothing has checked.
const stopgapDepthMax = 8

var errTooDeep = errors.New("the parent is too far from the blocks that have been executed")

// Stopgap makes a work block without executing anything, and without waiting for the chain's writer. A miner
// hashes it while its engine executes the parent and builds a template. It is valid if the parent is.
//
// That is possible because an empty block leaves the balances as its parent claims to. The parent and its
// ancestors are stored, or else among waiting, with bodies that match their headers.
//
// If earlier is a template, and only empty blocks have followed its parent, the stopgap has its transfers. They
// meet the same balances as when they were executed, so they have the same outcomes.
func Stopgap(r *query.Reader, request Request, waiting []*ledger.Block, earlier *ledger.Block) (*ledger.Block, error) {
	m := r.Now()
	defer m.Close()
	find := func(hash wire.Hash) *ledger.Block {
		if i := slices.IndexFunc(waiting, func(b *ledger.Block) bool { return b.Header.Hash() == hash }); i >= 0 {
			return waiting[i]
		}
		return r.Stored(hash)
	}
	parent := find(request.Parent)
	if parent == nil || len(parent.Body.Outcomes) != len(parent.Body.Transfers) {
		return nil, fmt.Errorf("the body of block %s: %w", request.Parent.Short(), blocktree.ErrNotFound)
	}
	header, err := Draft(&m.Tree, &archive.Record{Hash: request.Parent, Header: parent.Header}, request, r.Genesis())
	if err != nil {
		return nil, err
	}
	var side []*ledger.Block // Newest first.
	for b := parent; m.HashAt(b.Header.Height) != b.Header.Hash(); {
		side = append(side, b)
		if m.HashAt(b.Header.Height-1) == b.Header.Parent {
			break
		}
		if b = find(b.Header.Parent); b == nil || len(side) == stopgapDepthMax {
			return nil, errTooDeep
		}
	}
	block := &ledger.Block{Header: header}
	slices.Reverse(side)
	if err := branch.PrescribeUnexecuted(&m.Tree, &m.Archive.Archive, parent, side, block); err != nil {
		return nil, err
	}
	block.CommitBody(nil)
	if earlier != nil && stillHolds(earlier, block, find) {
		h, from := &block.Header, &earlier.Header
		block.Body, h.BodyHash, h.StateRoot = earlier.Body, from.BodyHash, from.StateRoot
		h.TransferCount, h.Nonce, h.OutcomesRoot = from.TransferCount, from.Nonce, from.OutcomesRoot
	}
	return block, nil
}

// stillHolds reports whether a template's body, and the balances that it leaves, are right for an empty block's place.
func stillHolds(template, empty *ledger.Block, find func(wire.Hash) *ledger.Block) bool {
	for hash, depth := empty.Header.Parent, 0; hash != template.Header.Parent; depth++ {
		between := find(hash)
		if between == nil || len(between.Body.Transfers) > 0 || depth == stopgapDepthMax {
			return false
		}
		hash = between.Header.Parent
	}
	dead := func(t ledger.Transfer) bool { return !t.LiveAt(empty.Header.TimeMs) }
	// The queue names each deposit by its block's height, and an account's count has the day of its last entry.
	return template.Header.FeeAccount == empty.Header.FeeAccount && len(archive.RequestsIn(template)) == 0 &&
		ledger.DayOf(template.Header.TimeMs) == ledger.DayOf(empty.Header.TimeMs) && !slices.ContainsFunc(template.Body.Transfers, dead)
}
