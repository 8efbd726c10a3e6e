package catchup

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	headersMax = headers.SegmentMax
	blocksMax  = planner.LegBlocksMax
	// An answer ends with the block that brings its weight to answerTransfers.
	answerTransfers = planner.LegTransfersMax

	// chunksServedMax share the host's pace, and at the slowest still end before a request times out.
	chunksServedMax = 8

	// The chain's growth is measured over growthBlocks, at transferBytes for a transfer with a short memo.
	growthBlocks    = 16
	growthSpanMinMs = 8000
	transferBytes   = 200

	requestBytesMax = 128
	headersBytesMax = 512 * headersMax
	// Both leave room for the largest block, and for what may come with it.
	blocksBytesMax = 2 * ledger.BlockBytesMax
	pivotBytesMax  = 2 * ledger.BlockBytesMax
)

// A span is a block and its ancestors, Count in all. They are sent newest first.
type span = headers.Segment

type headerList struct {
	Headers []ledger.Header `ssz-max:"1024"`
}

type blockList struct {
	Blocks []*ledger.Block `ssz-max:"64"`
}

type pivotRequest struct {
	Block     wire.Hash
	QueueFrom uint32 // How many of its waiting deposits the caller has.
}

type chunkRequest struct {
	Block   wire.Hash
	Subtree state.Subtree
}

type services struct{ headers, blocks, pivots, chunks *p2p.Service }

type server struct {
	chain *chain.Chain
	// turn holds a token while no snapshot is being read.
	turn chan struct{}
}

func newServer(c *chain.Chain) *server {
	s := &server{chain: c, turn: make(chan struct{}, 1)}
	s.turn <- struct{}{}
	return s
}

func (s *server) register(host *p2p.Host) services {
	serve := func(config p2p.ServiceConfig) *p2p.Service {
		config.RequestBytesMax = requestBytesMax
		return host.Serve(config)
	}
	return services{
		headers: serve(p2p.ServiceConfig{
			Name: "headers/1", ResponseBytesMax: headersBytesMax, ConcurrentMax: 16, Handle: handler(s.headers),
		}),
		blocks: serve(p2p.ServiceConfig{
			Name: "blocks/1", ResponseBytesMax: blocksBytesMax, ConcurrentMax: 16, PerSecond: 30, Burst: 60, Patient: true,
			Handle: func(ctx context.Context, from p2p.PeerID, encoded []byte) ([]byte, error) {
				if origin, isPeer := host.Origin(from); isPeer {
					s.chain.Snapshots.Renew(origin)
				}
				return handler(s.blocks)(ctx, from, encoded)
			},
		}),
		pivots: serve(p2p.ServiceConfig{
			Name: "pivot/1", ResponseBytesMax: pivotBytesMax, ConcurrentMax: 8, PerSecond: 0.5, Burst: 4, Patient: true,
			Handle: handler(s.pivot),
		}),
		chunks: serve(p2p.ServiceConfig{
			Name: "chunk/1", ResponseBytesMax: state.ChunkBytesMax, ConcurrentMax: chunksServedMax, PerSecond: 64, Burst: 64, Patient: true,
			Handle: func(ctx context.Context, from p2p.PeerID, encoded []byte) ([]byte, error) {
				return handler(s.leasing(host, from))(ctx, from, encoded)
			},
		}),
	}
}

func handler[Request, Response any](answer func(context.Context, *Request) (*Response, error)) func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
	return func(ctx context.Context, _ p2p.PeerID, encoded []byte) ([]byte, error) {
		request, err := decode[Request](encoded)
		if err != nil {
			return nil, err
		}
		response, err := answer(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(response)
	}
}

func decode[T any](encoded []byte) (*T, error) {
	value := new(T)
	if err := wire.Unmarshal(encoded, value); err != nil {
		return nil, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	return value, nil
}

func (s *server) headers(_ context.Context, wanted *span) (*headerList, error) {
	list := new(headerList)
	for hash := wanted.Newest; len(list.Headers) < int(min(wanted.Count, headersMax)); {
		header := s.header(hash)
		if header == nil {
			break
		}
		list.Headers, hash = append(list.Headers, *header), header.Parent
	}
	return list, nil
}

func (s *server) blocks(_ context.Context, wanted *span) (*blockList, error) {
	list := new(blockList)
	transfers := 0
	for hash := wanted.Newest; len(list.Blocks) < int(min(wanted.Count, blocksMax)) && transfers < answerTransfers; {
		block := s.block(hash)
		if block == nil {
			break
		}
		list.Blocks, hash = append(list.Blocks, block), block.Header.Parent
		transfers += block.Body.Weight()
	}
	return list, nil
}

func (s *server) pivot(ctx context.Context, wanted *pivotRequest) (*snapshot.Pivot, error) {
	done, err := s.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	pivot, err := s.chain.Pivot(wanted.Block)
	if err == nil {
		pivot.KeepPage(wanted.QueueFrom)
	}
	return pivot, err
}

// leasing is chunk for a caller who, if it is a peer, has the snapshot kept for it. Identities are
// free, so all of one origin count as one reader.
func (s *server) leasing(host *p2p.Host, from p2p.PeerID) func(context.Context, *chunkRequest) (*state.Chunk, error) {
	return func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
		if origin, isPeer := host.Origin(from); isPeer {
			s.chain.Snapshots.Lease(wanted.Block, origin)
		}
		return s.chunk(ctx, wanted)
	}
}

func (s *server) chunk(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
	read, err := s.chain.Snapshots.Chunks(wanted.Block)
	if err != nil {
		return nil, err
	}
	done, err := s.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	return read(wanted.Subtree)
}

// takeTurn lets one read of a snapshot run at a time, and rests after each for as
// long as it took. A node that is short of CPU or disk thus serves less by itself.
func (s *server) takeTurn(ctx context.Context) (done func(), err error) {
	select {
	case <-s.turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	return func() { time.AfterFunc(time.Since(began), func() { s.turn <- struct{}{} }) }, nil
}

// growth is about how many bytes a second the chain has lately gained. A node serves that much on top of
// its setting, so that however busy the chain is, whoever fetches from this node alone gains on it.
func growth(c *chain.Chain) float64 {
	header, transfers := c.Head(), 0
	untilMs := max(header.TimeMs, c.Clock().NowMs())
	for range growthBlocks {
		parent, held := c.Header(header.Parent)
		if !held {
			break
		}
		header, transfers = parent, transfers+int(header.Weight())
	}
	// Miners choose the times, so the blocks are taken to have needed a few seconds at least.
	return float64(transfers*transferBytes) / (float64(max(untilMs-header.TimeMs, growthSpanMinMs)) / 1000)
}
