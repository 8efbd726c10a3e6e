package observe

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	fetchesAtOnce  = 8
	fetchTries     = 20
	fetchRetryWait = 500 * time.Millisecond
)

// Archive collects each block that an answer names, with its ancestors. It fetches
// them at once, because nodes soon forget orphans.
type Archive struct {
	// Spool, unless nil, takes the blocks' transfers. Set it before the first fetch.
	Spool *record.Spool

	client   *Client
	full     bool
	fetchers sync.WaitGroup
	turns    chan struct{}
	// closing is set once the run is over, so that a node that never catches up cannot hold up the record.
	closing atomic.Bool

	mu     sync.Mutex
	blocks map[string]*record.Block
	// sources lists the nodes that have named each block that is being fetched.
	sources map[string][]int
	// outlines holds what trees have shown of blocks, for those that no node will give whole.
	outlines map[string]*record.Block
}

// NewArchive returns an archive that keeps blocks whole if full, and otherwise
// only their headers, without their ancestors.
func NewArchive(client *Client, full bool) *Archive {
	return &Archive{
		client: client, full: full, turns: make(chan struct{}, fetchesAtOnce),
		blocks: map[string]*record.Block{}, sources: map[string][]int{}, outlines: map[string]*record.Block{},
	}
}

// Want fetches a block in the background from a node that named it.
func (a *Archive) Want(ctx context.Context, node int, hash string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sources, fetching := a.sources[hash]
	if hash == "" || a.blocks[hash] != nil || slices.Contains(sources, node) {
		return
	}
	a.sources[hash] = append(sources, node)
	if !fetching {
		a.fetchers.Go(func() { a.fetch(ctx, hash) })
	}
}

// fetch gives up after fetchTries failures in a row. A node that says syncing or busy has not failed.
func (a *Archive) fetch(ctx context.Context, hash string) {
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.sources, hash)
	}()
	for try, failures := 0, 0; failures < fetchTries && ctx.Err() == nil; try++ {
		a.mu.Lock()
		node := a.sources[hash][try%len(a.sources[hash])]
		a.mu.Unlock()

		a.turns <- struct{}{}
		block, _, err := a.client.Block(ctx, node, hash)
		<-a.turns
		if err == nil {
			a.keep(block)
			if a.full && block.Height > 0 {
				a.Want(ctx, node, block.ParentHash)
			}
			return
		}
		if failures++; errors.Is(err, errDeferred) && !a.closing.Load() {
			failures = 0
		}
		await.Sleep(ctx, fetchRetryWait)
	}
}

func (a *Archive) has(hash string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.blocks[hash] != nil
}

func (a *Archive) keep(block *record.Block) {
	if !a.full {
		block.Partial, block.Transfers, block.Withdrawals = true, nil, nil
	} else if a.Spool != nil && !a.has(block.Hash) {
		a.Spool.PutContents(block)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.blocks[block.Hash] == nil {
		a.blocks[block.Hash] = block
	}
}

// ReadTree notes a node's recent blocks. After the handoff, that is all that one on the old rules shows of its chain.
// It reports whether the node gave them, which one that is out of touch does not.
func (a *Archive) ReadTree(ctx context.Context, node int) (given bool) {
	var body struct {
		Blocks []struct {
			record.Block
			Transfers int  `json:"transfers"`
			OldRules  bool `json:"old_rules"`
		} `json:"blocks"`
	}
	reply := a.client.call(ctx, node, "/v1/tree", nil, patience, &body)
	if !Succeeded(reply) {
		return false // The next tree will have these blocks too.
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, shown := range body.Blocks {
		if block := shown.Block; a.outlines[block.Hash] == nil {
			block.Partial, block.ByUpgraded, block.SeenMs = true, !shown.OldRules, reply.AtMs
			a.outlines[block.Hash] = &block
		}
	}
	return true
}

// ReadChain reads a node's chain into its record, from genesis to the head that it
// has now. It reads downwards, so that a reorganisation cannot splice two chains.
func (a *Archive) ReadChain(ctx context.Context, n *record.Node) error {
	name, height := "head", uint64(0)
	var chain []record.Link
	finalized := 0
	for {
		block, view, err := a.client.Block(ctx, n.Index, name)
		if err != nil && name == "head" {
			name = "finalized?max_age=999999h" // A node that is behind still serves what is final, to one who accepts its age.
			continue
		}
		if err == nil && name == "head" {
			name = block.Hash // Asked for as the head, even a final block is labelled head.
			continue
		}
		if errors.Is(err, ErrNoHistory) && finalized > 0 {
			chain = append(chain, make([]record.Link, height)...)
			break
		}
		if err != nil {
			return err
		}
		if view == "finalized" && finalized == 0 {
			finalized = int(block.Height) + 1
		}
		chain = append(chain, record.Link{Hash: block.Hash, Digest: block.ContentDigest()})
		name, height = block.ParentHash, block.Height
		a.keep(block)
		if height == 0 {
			break
		}
		if finalized > 0 {
			name = strconv.FormatUint(height-1, 10)
		}
	}
	slices.Reverse(chain)
	n.Chain, n.FinalizedCount = chain, finalized
	return nil
}

// Blocks waits for the fetches under way, and returns the blocks by height.
func (a *Archive) Blocks() []record.Block {
	a.closing.Store(true)
	a.fetchers.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(a.outlines, a.blocks)
	var blocks []record.Block
	for block := range maps.Values(a.outlines) {
		blocks = append(blocks, *block)
	}
	slices.SortFunc(blocks, func(x, y record.Block) int {
		return cmp.Or(cmp.Compare(x.Height, y.Height), cmp.Compare(x.Hash, y.Hash))
	})
	return blocks
}
