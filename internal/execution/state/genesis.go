package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	// A genesis is generated, sorted and hashed a part at a time. A part is the accounts whose addresses
	// share the bytes that their keys keep.
	genesisPartDepth = 8 * keptBytes
	// genesisAccountsMax is how many to have in memory at once, in about 500 MB, unless one part is more.
	genesisAccountsMax = 1 << 22
)

// BuildGenesis writes the opening balances of a checked network file as an import
// that is complete: the caller reads its root, and finishes it together with block 0.
// Filler accounts come in address order, so each part goes straight into files,
// which clones can share.
func (s *Store) BuildGenesis(ctx context.Context, genesis *network.Genesis) (*Import, error) {
	s.spareMu.Lock()
	defer s.spareMu.Unlock()
	if err := s.clearSpare(); err != nil {
		return nil, err
	}
	im := &Import{store: s, slot: s.slot.other()}
	listed := s.listedAccounts(genesis)
	group, building := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), sharesMax, 1+int(genesisAccountsMax/(1+genesis.Filler.Count>>genesisPartDepth))))
	for shard := range rowstore.Shards {
		group.Go(func() error { return s.buildShard(building, s.slots[im.slot], shard, genesis.Filler, listed) })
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

func (s *Store) listedAccounts(genesis *network.Genesis) []Change {
	listed := []Change{{key: s.keyOf(ledger.StakingAccount), After: genesis.Staked()}}
	for _, account := range genesis.Accounts {
		listed = append(listed, Change{key: s.keyOf(account.Address), After: account.Balance})
	}
	slices.SortFunc(listed, func(a, b Change) int { return compareKeys(&a.key, &b.key) })
	return listed
}

func (s *Store) buildShard(ctx context.Context, to *rowstore.Store, shard int, filler network.Filler, listed []Change) error {
	const shardParts = 1 << (genesisPartDepth - rowstore.ShardBits)
	next, end := uint32(shard*shardParts), uint32((shard+1)*shardParts)
	var summaries summaryRows
	var fillers, all rows
	err := to.Load(kindAccount, shard, func() ([]byte, error) {
		for all = all[:0]; len(all) == 0 && next < end; next++ {
			at := nthSubtree(next, genesisPartDepth)
			last := at.last()
			fillers = s.appendFiller(fillers[:0], filler, at)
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

// appendFiller appends the filler accounts of a part. Their addresses begin as their keys do.
func (s *Store) appendFiller(out rows, filler network.Filler, part Subtree) rows {
	side := func(i int) int {
		address := filler.Address(uint64(i))
		return bytes.Compare(address[:keptBytes], part.Prefix[:keptBytes])
	}
	from := sort.Search(int(filler.Count), func(i int) bool { return side(i) >= 0 })
	keys := make([]Key, sort.Search(int(filler.Count), func(i int) bool { return side(i) > 0 })-from)
	for i := range keys {
		keys[i] = s.keyOf(filler.Address(uint64(from + i)))
	}
	slices.SortFunc(keys, func(a, b Key) int { return compareKeys(&a, &b) })
	out = slices.Grow(out, len(keys)*rowBytes)
	for _, key := range keys {
		out = out.append(key, filler.Balance)
	}
	return out
}
