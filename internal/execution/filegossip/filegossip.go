// Package filegossip passes signed network files from engine to engine, so that every operator hears of a new
// one within seconds. Engines on the old rules take part too. It only keeps files, and never installs one.
//
// An engine sends its peers the notices of its newest files. A notice is small and carries the signatures, so the
// receiver checks it before it fetches anything, and then fetches no more bytes than were signed for. A stranger
// without a real notice can therefore cost one check of signatures for each message, and nothing else. The signers' keys
// may be stolen, so a real notice is bounded too, and its file is checked before it is hashed or kept.
package filegossip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	noticesMax           = revisions.AnnouncedMax
	announcementBytesMax = 64 << 10
	partBytesMax         = 256 << 10
	// fetchingBytesMax bounds the files that are in memory at once, however many peers offer them.
	fetchingBytesMax = 2 * revisions.FileBytesMax
	// repeatEvery makes up for a lost message or a failed fetch, and reaches a node that has since taken new keys.
	repeatEvery = 30 * time.Second
	// giveWayFor is the least that an offer waits while another is being fetched. It then goes ahead if there is
	// room in memory, so a peer that stalls delays the file by no more than thrice this.
	giveWayFor = time.Second
)

type announcement struct {
	Notices []network.Notice `ssz-max:"16"` // Oldest first.
}

type partRequest struct {
	Sequence uint64
	Content  wire.Hash
	Offset   uint32
}

// Gossip is one engine's part in it.
type Gossip struct {
	host          *p2p.Host
	store         *revisions.Store
	log           *slog.Logger
	announcements *p2p.Stream
	parts         *p2p.Service
	own           atomic.Pointer[[]byte] // Our announcement.
	fetching      atomic.Int32
	memory        *semaphore.Weighted // In bytes.
	life          context.Context     // Ends when Run returns.
	stop          context.CancelFunc
}

// New registers the protocols with a host that is not yet running. The store must have an installed revision.
func New(host *p2p.Host, store *revisions.Store, log *slog.Logger) *Gossip {
	g := &Gossip{host: host, store: store, log: log, memory: semaphore.NewWeighted(fetchingBytesMax)}
	g.life, g.stop = context.WithCancel(context.Background())
	g.announcements = host.Stream(p2p.StreamConfig{
		Name: "network-notices/1", MessageBytesMax: announcementBytesMax, QueueBytesMax: announcementBytesMax,
		PerSecond: 1, Burst: 8, Handle: g.receive,
	})
	g.parts = host.Serve(p2p.ServiceConfig{
		Name: "network-files/1", RequestBytesMax: wire.MustSize(&partRequest{}), ResponseBytesMax: partBytesMax,
		PerSecond: 10, Burst: 100, ConcurrentMax: 16, Handle: g.serve,
	})
	g.compose()
	host.WatchPeers(func(id p2p.PeerID, joined bool) {
		if joined {
			g.announcements.Send(id, *g.own.Load())
		}
	})
	return g
}

// Run announces each change to the store, until ctx ends.
func (g *Gossip) Run(ctx context.Context) {
	defer g.stop()
	for {
		changed := g.store.Changed()
		message := g.compose()
		for _, id := range g.host.Peers() {
			g.announcements.Send(id, message)
		}
		if !await.Signal(ctx, changed, repeatEvery) {
			return
		}
	}
}

func (g *Gossip) compose() []byte {
	message := wire.MustMarshal(&announcement{g.store.Notices(noticesMax)})
	g.own.Store(&message)
	return message
}

func (g *Gossip) serve(_ context.Context, _ p2p.PeerID, message []byte) ([]byte, error) {
	var request partRequest
	if err := wire.Unmarshal(message, &request); err != nil {
		return nil, err
	}
	name := (&network.Notice{Sequence: request.Sequence, Content: request.Content}).Name()
	return g.store.ReadPart(name, int64(request.Offset), partBytesMax)
}

// receive fetches what is new in an announcement. It holds up only that sender's later announcements.
func (g *Gossip) receive(from p2p.PeerID, message []byte) error {
	var heard announcement
	if err := wire.Unmarshal(message, &heard); err != nil {
		return err
	}
	for _, notice := range heard.Notices {
		installed := g.store.Installed()
		// An honest peer may hold other keys than ours, and passing over their files costs no verification.
		if g.store.Has(notice.Name()) || !claimsEnough(installed.Signers(), &notice) {
			continue
		}
		if err := installed.Signers().Verify(installed.ChainID(), &notice); err != nil {
			g.log.Debug("a network file's notice is false", "peer", from, "file", notice.Name(), "why", err)
			break
		}
		// A file that is refused must not hide the later ones, among which may be the true signers' answer to it.
		if err := g.obtain(from, &notice); err != nil {
			g.store.NoteUnread(&notice)
			g.log.Debug("did not get a network file", "peer", from, "file", notice.Name(), "why", err)
		}
	}
	return nil
}

func claimsEnough(signers network.Signers, notice *network.Notice) bool {
	claimed := 0
	for _, key := range signers.Keys {
		if slices.ContainsFunc(notice.Signatures, func(s network.Signature) bool { return s.Key == key }) {
			claimed++
		}
	}
	return claimed >= signers.Needed
}

// obtain fetches and keeps the revision of a verified notice. All of a node's peers offer it at about the same time.
func (g *Gossip) obtain(from p2p.PeerID, notice *network.Notice) error {
	if err := g.store.CheckRoom(notice); err != nil {
		return err
	}
	defer g.fetching.Add(-1)
	if g.fetching.Add(1) > 1 && !await.Sleep(g.life, giveWayFor+rand.N(2*giveWayFor)) { //nolint:gosec // It only spreads the waits.
		return nil
	}
	if g.memory.Acquire(g.life, int64(notice.Bytes)) != nil {
		return nil //nolint:nilerr // The engine is stopping.
	}
	defer g.memory.Release(int64(notice.Bytes))
	if g.store.Has(notice.Name()) {
		return nil
	}
	data, err := g.fetch(from, notice)
	if err != nil {
		return err
	}
	revision, err := network.ParseRevision(data)
	if err != nil {
		return err // It may be for a newer program, so the peer is not blamed.
	}
	if revision.Name() != notice.Name() {
		return fmt.Errorf("it sent file %s", revision.Name())
	}
	return g.store.Keep(revision)
}

func (g *Gossip) fetch(from p2p.PeerID, notice *network.Notice) (data []byte, _ error) {
	for uint64(len(data)) <= notice.Bytes+revisions.SignaturesBytesMax {
		request := partRequest{Sequence: notice.Sequence, Content: notice.Content, Offset: uint32(len(data))}
		// A request has its own time limit, and ends when the host closes.
		part, err := g.parts.Request(context.Background(), from, wire.MustMarshal(&request))
		if data = append(data, part...); err != nil || len(part) < partBytesMax {
			return data, err
		}
	}
	return nil, errors.New("it sent more than was signed for")
}
