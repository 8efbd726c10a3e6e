package peers

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// announceAfter gives gossip a head start, so that peers seldom fetch a
	// block that is already on its way.
	announceAfter = 250 * time.Millisecond
	// Under pressure gossip needs a longer one, and a status to every peer costs as much as a block's gossip.
	announcePressedAfter = 2 * time.Second
	// After the handoff a status only guides those who are catching up.
	announceSettledEvery = 4 * time.Second
	// repeatEvery makes up for a status lost with its stream.
	repeatEvery = 10 * time.Second
	// mismatchLogEvery keeps the day of an override from flooding the log.
	mismatchLogEvery = time.Minute
)

// Config is what a Set needs.
type Config struct {
	Host  *p2p.Host
	Chain *chain.Chain
	// Short fills the blocks that come without their transfers. It is on the same host.
	Short  *compactblock.Exchange
	Logger *slog.Logger
	// UnderPressure reports whether the node is short of processor time. It may be nil.
	UnderPressure func() bool
	Mines         bool
}

// Peer is a neighbour that has said where it stands.
type Peer struct {
	// Remote is filled in by [Set.All].
	p2p.Remote
	Status
	// Orphan is the last block that this node lacked, and needed, to take one that the peer gossiped: that
	// block's parent, or the block itself. The peer may not have executed it.
	Orphan ledger.Ref
}

// Names reports whether the peer has said that it holds a block.
func (p *Peer) Names(block wire.Hash) bool {
	return p.LastWork.Hash == block || p.Orphan.Hash == block || slices.Contains(p.Terminals, block)
}

// Census counts peers by their handoff settings.
type Census struct {
	Agreeing, Legacy int
	// Differing peers are upgraded, with other settings than ours.
	Differing []Peer
	// ChosenAgreeing and ChosenDiffering count only the peers that this node chose.
	ChosenAgreeing, ChosenDiffering int
}

// Set is an engine's neighbours. It is safe for concurrent use.
type Set struct {
	Route *Route

	host     *p2p.Host
	chain    *chain.Chain
	log      *slog.Logger
	statuses *p2p.Stream
	blocks   *p2p.Topic
	exchange *compactblock.Exchange
	changed  chan struct{}
	arrivals arrivals

	underPressure func() bool
	mines         bool

	mu    sync.Mutex // Guards the fields below.
	peers map[p2p.PeerID]Peer
	own   Status // As last announced.
	// digest is that of settings. Working it out hashes every validator.
	digest           wire.Hash
	settings         *network.Handoff
	mismatchLoggedAt time.Time
}

// New registers the protocols with a host that is not yet running.
func New(config Config) (*Set, error) {
	s := &Set{
		host: config.Host, chain: config.Chain, log: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		Route: newRoute(config.Host), exchange: config.Short, changed: make(chan struct{}, 1), peers: map[p2p.PeerID]Peer{},
		underPressure: config.UnderPressure, mines: config.Mines,
	}
	if s.underPressure == nil {
		s.underPressure = func() bool { return false }
	}
	s.statuses = s.host.Stream(p2p.StreamConfig{
		Name: "status/1", MessageBytesMax: statusBytesMax, QueueBytesMax: statusBytesMax,
		PerSecond: 10, Burst: 50, Handle: s.receiveStatus,
	})
	var err error
	s.blocks, err = s.host.Join(p2p.TopicConfig{
		Name: "work-blocks/3", MessageBytesMax: compactblock.BytesMax, PerSecond: 20, Burst: 100,
		JudgingPerPeerMax: judgingPerPeerMax, Screen: s.screenBlock,
	})
	if err != nil {
		return nil, err
	}
	s.host.WatchPeers(s.onPeer)
	s.own = statusOf(s.chain, s.Digest())
	return s, nil
}

// Run tells peers of each change to the chain, until ctx ends.
func (s *Set) Run(ctx context.Context) error {
	var announcedAt time.Time
	for {
		changed := s.chain.Changed()
		status := statusOf(s.chain, s.Digest())
		if s.announce(&status, time.Since(announcedAt) >= repeatEvery) {
			announcedAt = time.Now()
		}
		pause := announceAfter
		if !status.Finalized.Hash.IsZero() {
			s.blocks.Leave()
			pause = announceSettledEvery
		} else if s.underPressure() {
			pause = min(announcePressedAfter, 2*s.blockTime()) // Or the node would seem many blocks behind.
		}
		await.Signal(ctx, changed, repeatEvery)
		if !await.Sleep(ctx, pause) {
			return nil
		}
	}
}

func (s *Set) announce(status *Status, evenIfSame bool) bool {
	encoded := wire.MustMarshal(status)
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes.Equal(encoded, wire.MustMarshal(&s.own)) && !evenIfSame {
		return false
	}
	s.own = *status
	for _, id := range s.host.Peers() {
		s.statuses.Send(id, encoded)
	}
	return true
}

// Digest sums up this node's own handoff settings.
func (s *Set) Digest() wire.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	if settings := s.chain.Settings(); settings != s.settings || s.own.Head.Hash.IsZero() {
		s.settings, s.digest = settings, settings.Digest()
		s.host.SetForkID(campOf(s.digest))
	}
	return s.digest
}

// All returns the peers that have said where they stand, in no particular order.
func (s *Set) All() []Peer {
	remotes := s.host.Remotes()
	all := make([]Peer, 0, len(remotes))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, remote := range remotes {
		if peer, found := s.peers[remote.ID]; found {
			peer.Remote = remote
			all = append(all, peer)
		}
	}
	return all
}

// HandedOff returns the peers that say that their heads are payloads.
func (s *Set) HandedOff() (ids []p2p.PeerID) {
	for _, peer := range s.All() {
		if peer.Head != peer.LastWork {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// Changed signals one reader that [Set.All] may have changed.
func (s *Set) Changed() <-chan struct{} { return s.changed }

// Census counts the peers.
func (s *Set) Census() Census {
	var census Census
	digest := s.Digest()
	for _, peer := range s.All() {
		chosen := 0
		if s.host.Chose(peer.ID) {
			chosen = 1
		}
		switch {
		case peer.Legacy():
			census.Legacy++
		case peer.Digest == digest:
			census.Agreeing++
			census.ChosenAgreeing += chosen
		default:
			census.Differing = append(census.Differing, peer)
			census.ChosenDiffering += chosen
		}
	}
	return census
}

func (s *Set) blockTime() time.Duration {
	return time.Duration(s.chain.Genesis().BlockTimeMs) * time.Millisecond
}

func (s *Set) signal() { await.Nudge(s.changed) }

func (s *Set) onPeer(id p2p.PeerID, joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if joined {
		// A peer that has just started serves on our word that we do. The last announcement may be from before a pause.
		status := s.own
		status.Serving = status.Serving && s.chain.Status().Syncing.IsZero()
		s.statuses.Send(id, wire.MustMarshal(&status))
	}
	s.forgetDisconnected()
	s.signal()
}

// forgetDisconnected goes by the connection, not by who is a peer: a status can
// arrive just before its sender counts as one.
func (s *Set) forgetDisconnected() {
	for id := range s.peers {
		if !s.host.Connected(id) {
			delete(s.peers, id)
		}
	}
}

func (s *Set) receiveStatus(from p2p.PeerID, message []byte) error {
	status, err := decodeStatus(message)
	if err != nil {
		return err
	}
	s.host.NoteForkID(from, campOf(status.Digest))
	ours := s.Digest()

	s.mu.Lock()
	defer s.mu.Unlock()
	peer, known := s.peers[from]
	if !known {
		s.forgetDisconnected()
	}
	if status.Digest != ours && !status.Legacy() && time.Since(s.mismatchLoggedAt) >= mismatchLogEvery {
		s.mismatchLoggedAt = time.Now()
		s.log.Warn("a peer has other handoff settings; if most do, fetch the current network file",
			"peer", from, "theirs", status.Digest.Short(), "ours", ours.Short(), "we_are_legacy", ours.IsZero())
	}
	peer.Status = status
	s.peers[from] = peer
	s.signal()
	return nil
}
