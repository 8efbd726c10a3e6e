package state

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// genesisPartAccounts is about how many are generated and hashed at a time.
const genesisPartAccounts = 1 << 14

// BuildGenesis writes the opening balances of a checked network file as an import
// that is complete: the caller reads its root, and finishes it together with block 0.
// Filler accounts come in address order, so they go straight into files,
// which clones can share.
func (s *Store) BuildGenesis(ctx context.Context, genesis *network.Genesis) (*Import, error) {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if err := s.clearSpare(); err != nil {
		return nil, err
	}
	im := &Import{store: s, slot: s.slot.other()}
	listed := listedAccounts(genesis)
	group, building := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), sharesMax))
	for shard := range rowstore.Shards {
		group.Go(func() error { return buildShard(building, s.slots[im.slot], shard, genesis.Filler, listed) })
	}
	if err := group.Wait(); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	var err error
	if im.tree, err = s.loadTree(im.slot); err != nil {
		return nil, err
	}
	im.root, im.accountsTotal = im.tree.root().Hash, im.tree.root().Accounts
	s.filling.Store(im)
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

func buildShard(ctx context.Context, to *rowstore.Store, shard int, filler network.Filler, listed []Change) error {
	// A part is never smaller than a bucket, so it has all the summaries that are stored.
	depth := uint16(min(max(bits.Len64(filler.Count/genesisPartAccounts), rowstore.ShardBits), bucketDepth-1))
	next, end := uint32(shard)<<(depth-rowstore.ShardBits), uint32(shard+1)<<(depth-rowstore.ShardBits)
	var summaries summaryRows
	var fillers, all rows
	err := to.Load(kindAccount, shard, func() ([]byte, error) {
		for all = all[:0]; len(all) == 0 && next < end; next++ {
			at := nthSubtree(next, depth)
			last := at.last()
			fillers = appendFiller(fillers[:0], filler, at.Prefix, last)
			all = fillers.patch(all, between(listed, &at.Prefix, &last), false)
			summarize(at, all, summaries.add)
		}
		return all, ctx.Err()
	})
	if err != nil {
		return err
	}
	return errors.Join(to.Load(kindBucket, shard, rowstore.StreamOf(summaries.buckets)), to.Load(kindPart, shard, rowstore.StreamOf(summaries.bands...)))
}

func appendFiller(out rows, filler network.Filler, first, last ledger.Address) rows {
	from := sort.Search(int(filler.Count), func(i int) bool { return compareAddresses(filler.Address(uint64(i)), first) >= 0 })
	to := sort.Search(int(filler.Count), func(i int) bool { return compareAddresses(filler.Address(uint64(i)), last) > 0 })
	for i := from; i < to; i++ {
		out = out.append(filler.Address(uint64(i)), filler.Balance)
	}
	return out
}
