package state

import (
	"context"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Genesis is built in parts, and each becomes a table.
const (
	// genesisPartAccounts makes tables of 3 to 6 MB, so a compaction unshares little at a time.
	genesisPartAccounts = 1 << 17
	// genesisDepthMax makes larger ones from 12 GB on, so that all can be open at once.
	genesisDepthMax = 11
)

// BuildGenesis writes the opening balances of a checked network file as an import
// that is complete: the caller reads its root, and finishes it together with block 0.
// Filler accounts come in address order, so they go straight into the bottom level
// of the store, where clones can share them.
func (s *Store) BuildGenesis(ctx context.Context, genesis *network.Genesis) (*Import, error) {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if err := s.clearSpare(); err != nil {
		return nil, err
	}
	im := &Import{store: s, slot: s.slot.other()}
	listed := listedAccounts(genesis)
	depth := uint16(min(genesisDepthMax, bits.Len64((genesis.Filler.Count+uint64(len(listed)))/genesisPartAccounts)))

	group, building := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), shardsMax))
	for part := uint32(0); part < 1<<depth && building.Err() == nil; part++ {
		group.Go(func() error { return im.buildPart(nthSubtree(part, depth), genesis.Filler, listed) })
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if depth > 0 {
		// Otherwise each clone would do this for itself, and keep its own copy.
		if err := s.db.Compact(ctx, im.slot.key(kindBucket), im.slot.key(kindPart+1), true); err != nil {
			return nil, s.db.Explain(err)
		}
	}
	var err error
	if im.tree, err = s.loadTree(im.slot); err != nil {
		return nil, err
	}
	im.root, im.accountsTotal = im.tree.root().Hash, im.tree.root().Accounts
	s.filling = im
	return im, nil
}

func listedAccounts(genesis *network.Genesis) []Change {
	listed := []Change{{Address: ledger.StakingAccount, After: genesis.Staked()}}
	for _, account := range genesis.Accounts {
		listed = append(listed, Change{Address: account.Address, After: account.Balance})
	}
	slices.SortFunc(listed, func(a, b Change) int { return compareAddresses(a.Address, b.Address) })
	return listed
}

func (im *Import) buildPart(at Subtree, filler network.Filler, listed []Change) error {
	last := at.last()
	all := fillerRows(filler, at.Prefix, last)
	if listed = between(listed, &at.Prefix, &last); len(listed) > 0 {
		all = all.patch(make(rows, 0, len(all)+len(listed)*rowBytes), listed, false)
	}
	var summaries []summaryChange
	summarize(at, all, func(part Subtree, summary Summary) {
		summaries = append(summaries, summaryChange{at: part, after: summary})
	})
	batch := im.store.db.NewBatch()
	defer batch.Close()
	writer := &rowWriter{batch: batch, slot: im.slot}
	if err := errors.Join(im.write(writer, at, all, summaries), writer.err); err != nil {
		return err
	}
	return im.store.db.Explain(batch.Commit(pebble.NoSync))
}

func fillerRows(filler network.Filler, first, last ledger.Address) rows {
	from := sort.Search(int(filler.Count), func(i int) bool { return compareAddresses(filler.Address(uint64(i)), first) >= 0 })
	to := sort.Search(int(filler.Count), func(i int) bool { return compareAddresses(filler.Address(uint64(i)), last) > 0 })
	found := make(rows, 0, (to-from)*rowBytes)
	for i := from; i < to; i++ {
		found = found.append(filler.Address(uint64(i)), filler.Balance)
	}
	return found
}
