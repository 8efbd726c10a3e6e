package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// An answer ends at answerBlocksMax blocks, or with the block that brings it to answerTransfers.
	answerBlocksMax = 256
	answerTransfers = 2048
	// answerBytesMax leaves room for the largest block, and for what may come before it.
	answerBytesMax  = 2 * ledger.BlockBytesMax
	requestBytesMax = 64
	pathBytesMax    = 4 << 10
)

// Config is what an Exchange needs. Only Logger may be left out.
type Config struct {
	Host  *p2p.Host
	Chain *chain.Chain
	// Peers lists the neighbours, with what each says of itself.
	Peers  func() []peers.Peer
	Logger *slog.Logger
}

// Exchange serves old history to other nodes, and asks them for it. Its services are apart from those of
// catching up, so that archives which rebuild for days cannot take the places of nodes that are behind.
type Exchange struct {
	Config
	blocks, paths *p2p.Service
	borrowings    *rate.Limiter
}

type blocksRequest struct{ Newest wire.Hash }

// blockList holds a block and its ancestors, newest first.
type blockList struct {
	Blocks []*ledger.Block `ssz-max:"256"`
}

// pathRequest asks how the block at Height is proved to the AncestorsRoot of the one at Under.
type pathRequest struct{ Height, Under uint64 }

type ancestorPath struct {
	Leaf wire.Hash
	Path []wire.Hash `ssz-max:"64"`
}

// New registers the services with a host that is not yet running.
func New(config Config) *Exchange {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	e := &Exchange{Config: config, borrowings: rate.NewLimiter(borrowingsPerSecond, borrowingsBurst)}
	e.blocks = config.Host.Serve(p2p.ServiceConfig{
		Name: "old-blocks/1", RequestBytesMax: requestBytesMax, ResponseBytesMax: answerBytesMax,
		ConcurrentMax: 8, Handle: e.serveBlocks,
	})
	e.paths = config.Host.Serve(p2p.ServiceConfig{
		Name: "ancestor-path/1", RequestBytesMax: requestBytesMax, ResponseBytesMax: pathBytesMax,
		ConcurrentMax: 8, Handle: e.servePath,
	})
	return e
}

func (e *Exchange) serveBlocks(_ context.Context, _ p2p.PeerID, encoded []byte) ([]byte, error) {
	var request blocksRequest
	if err := decode(encoded, &request); err != nil {
		return nil, err
	}
	var list blockList
	for hash, transfers := request.Newest, 0; len(list.Blocks) < answerBlocksMax && transfers < answerTransfers; {
		block := e.Chain.Block(hash)
		if block == nil {
			break
		}
		list.Blocks, hash = append(list.Blocks, block), block.Header.Parent
		transfers += block.Body.Weight() + len(block.Body.Withdrawals)
	}
	return wire.Marshal(&list)
}

func (e *Exchange) servePath(ctx context.Context, _ p2p.PeerID, encoded []byte) ([]byte, error) {
	var request pathRequest
	if err := decode(encoded, &request); err != nil {
		return nil, err
	}
	leaf, _, err := e.Chain.ProveAncestry(request.Height)
	if errors.Is(err, readiness.ErrSyncing) { // A refusal would say that we lack it.
		return nil, p2p.ErrBusy
	} else if err != nil {
		return nil, err
	}
	// A block that is not final here may be another fork's, and a path to that would pass for a refusal too.
	if !e.awaitFinal(ctx, request.Under) {
		return nil, p2p.ErrBusy
	}
	path, err := e.Chain.ProveAncestor(request.Height, request.Under)
	if errors.Is(err, blocktree.ErrNotFound) { // We have the path, but are behind the asker.
		return nil, p2p.ErrBusy
	} else if err != nil {
		return nil, err
	}
	return wire.Marshal(&ancestorPath{Leaf: leaf, Path: path})
}

// awaitFinal reports whether a height is final. If its block is here it waits a moment, since the asker may have heard first.
func (e *Exchange) awaitFinal(ctx context.Context, height uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		changed, at := e.Chain.Changed(), e.Chain.Status()
		if at.Finalized != nil && at.Finalized.Height >= height {
			return true
		} else if at.Tip.Height < height {
			return false
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// ask makes one request, and bans a host whose answer cannot be decoded.
func (e *Exchange) ask(ctx context.Context, service *p2p.Service, to p2p.PeerID, request, answer any) error {
	encoded, err := service.Request(ctx, to, wire.MustMarshal(request))
	if err != nil {
		return err
	}
	if err = decode(encoded, answer); err != nil {
		e.Host.Ban(to, err)
	}
	return err
}

func decode(encoded []byte, into any) error {
	if err := wire.Unmarshal(encoded, into); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	return nil
}

// peersWhere lists the peers that match, in random order but with those that this node chose first.
func (e *Exchange) peersWhere(matches func(*peers.Peer) bool) []p2p.PeerID {
	var chosen, callers []p2p.PeerID
	for _, p := range shuffled(e.Peers()) {
		switch {
		case !matches(&p):
		case p.Chosen:
			chosen = append(chosen, p.ID)
		default:
			callers = append(callers, p.ID)
		}
	}
	return slices.Concat(chosen, callers)
}

func shuffled[T any](items []T) []T {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func firstOf[T any](items []T, count int) []T { return items[:min(count, len(items))] }
