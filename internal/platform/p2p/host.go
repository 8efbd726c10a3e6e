package p2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// PeersTargetDefault is for a host that is made without a node's settings.
const PeersTargetDefault = home.PeersDefault

// Config describes a host. Only the first four fields are required.
type Config struct {
	ChainID  [32]byte
	Layer    string // "engine" or "consensus"; hosts of different layers never connect.
	Identity Identity
	Listen   string // host:port or a multiaddress; port 0 takes a free one.

	// Advertise is the host:port that others are told to dial. The default is
	// Listen, or an address of this machine if Listen names every interface.
	Advertise string
	// Proxy is the host:port of a SOCKS5 proxy for all outbound connections.
	Proxy string
	// BootNodes are addresses, as Identity.Address makes them. The host's own
	// is ignored.
	BootNodes []string
	// PeersTarget is how many peers to aim at. The host dials half of them,
	// and accepts up to twice the target in all.
	PeersTarget int
	// Scale multiplies streams' windows, and what may be held unread. Zero means one.
	Scale int
	// PeersFile is where peers are remembered across restarts.
	PeersFile string
	// TestNetwork lifts the limits on connections from one address or subnet,
	// which a real network needs and one on a few machines cannot live with.
	// It is off unless the setting of that name is on, which says why and when (journal/subnets.md).
	TestNetwork bool
	// CountAs is a seam for tests and rehearsals, whose hosts share an address. If it returns a valid
	// address, the host with that id counts as being there. A real node sets none.
	CountAs func(PeerID) netip.Addr
	// Sockets, unless nil, replace the system's. Proxy is then ignored.
	Sockets sockets.Network
	// BulkBytesPerSecond is shared by all answers, so that they leave room on the uplink
	// for votes. Zero is no limit.
	BulkBytesPerSecond int
	// NarrowWindows has each stream begin with yamux's own window of 256 KiB. It is for a host that asks for answers
	// whose size it cannot know. On a narrow line those would all be on their way, ahead of votes, before it could drop any.
	// Each step of Scale doubles it, up to 2 MiB. A compact block of 65,536 transfers has 590 KB, and one that does not
	// fit what is left of the window is a round trip late (journal/the-pipeline.md). See also [Host.NoteDownlink].
	NarrowWindows bool

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// ConfigFor returns the configuration that a node's home gives one of its parts.
func ConfigFor(dir home.Home, part home.Part, settings home.P2P, chainID [32]byte) (Config, error) {
	seed, err := dir.PeerSeed(part)
	return Config{
		ChainID: chainID, Layer: string(part), Identity: seed, Listen: settings.Listen,
		Advertise: settings.Advertise, Proxy: settings.Proxy, BootNodes: settings.Boot, PeersTarget: settings.Peers,
		PeersFile: filepath.Join(string(dir), string(part)+"-peers.txt"), TestNetwork: settings.TestNetwork,
	}, err
}

// A Host is one process's place in its layer's network. Its methods are safe
// for concurrent use.
type Host struct {
	config    Config
	log       *slog.Logger
	metrics   *metrics
	self      contact
	bans      *bans
	reach     reach
	discarded atomic.Int64
	widening  widening
	bulk      *fairshare.Pacer[Subnet]
	urgent    *fairshare.Rates[Subnet]
	unread    *fairshare.Rates[Subnet]
	outflows  *outflows
	// strangeTopics limits the subscriptions to unknown topics that gossipsub is made to remember.
	strangeTopics *fairshare.Rates[PeerID]
	audience      audience
	reviver       reviver
	holder        holder
	congestion    atomic.Value // A string.
	relayed       atomic.Int32 // How many topics the host is in.
	// orderSeed decides which strangers this host prefers.
	orderSeed maphash.Seed

	datagrams *datagram.Endpoint
	serving   sync.WaitGroup // The endpoint's socket is open until this is done.

	libp2p   host.Host
	gossip   *pubsub.PubSub
	kademlia *dht.IpfsDHT
	greeter  *Service
	dialBack dialBack
	copies   copies
	tap      atomic.Pointer[Tap]

	// life ends when the host closes.
	life      context.Context
	end       context.CancelFunc
	closeOnce sync.Once
	handlers  *gate
	// wake asks the manager to look at the table before its next tick.
	wake chan struct{}

	mu        sync.Mutex // Guards the fields below.
	table     *table
	topics    map[string]*Topic
	protected map[PeerID]int       // How many holders each has.
	usedAt    map[PeerID]time.Time // Last use of each connection.
	watchers  []func(id PeerID, joined bool)
}

// New binds the listening port. The host finds no peers until Run is called.
func New(config Config) (*Host, error) {
	config.PeersTarget = max(2, cmp.Or(config.PeersTarget, PeersTargetDefault))
	h := &Host{
		config:        config,
		log:           cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		bans:          newBans(),
		bulk:          fairshare.NewPacer[Subnet](float64(config.BulkBytesPerSecond), bulkSliceBytes),
		urgent:        fairshare.NewRates[Subnet](float64(config.BulkBytesPerSecond)/urgentShare, urgentBurstBytes),
		unread:        fairshare.NewRates[Subnet](float64(config.BulkBytesPerSecond), unreadBurstBytes),
		outflows:      newOutflows(),
		strangeTopics: fairshare.NewRates[PeerID](0, strangeTopicsMax),
		handlers:      &gate{opened: make(chan struct{})},
		wake:          make(chan struct{}, 1),
		orderSeed:     maphash.MakeSeed(),
		table:         newTable(config.Identity.PeerID(), config.PeersTarget),
		topics:        map[string]*Topic{},
		protected:     map[PeerID]int{},
		usedAt:        map[PeerID]time.Time{},
	}
	h.metrics, h.datagrams = newMetrics(config.Metrics, h), h.newEndpoint()
	for _, address := range config.BootNodes {
		boot, err := parseContact(address)
		if err != nil {
			return nil, fmt.Errorf("boot node: %w", err)
		}
		h.table.addBootNode(h.locate(boot))
		if boot.id != config.Identity.PeerID() {
			h.reach.boot = append(h.reach.boot, boot)
		}
	}
	h.recallPeers()

	h.life, h.end = context.WithCancel(context.Background())
	for _, open := range []func() error{h.openTransport, h.openDatagrams, h.openGossip, h.openKademlia} {
		if err := open(); err != nil {
			h.Close()
			return nil, err
		}
	}
	h.openReach()
	h.libp2p.Network().Notify(&network.NotifyBundle{DisconnectedF: h.onDisconnected})
	h.greeter = h.Serve(ServiceConfig{
		Name: "hello/1", RequestBytesMax: helloBytesMax, ResponseBytesMax: helloBytesMax,
		PerSecond: 2, Burst: 8, ConcurrentMax: 1024, Handle: h.answerHello,
	})
	h.openDialBack()
	h.openCopies()
	return h, nil
}

// Run finds and keeps peers until ctx ends, then closes the host.
func (h *Host) Run(ctx context.Context) error {
	defer h.Close()
	stop := context.AfterFunc(ctx, h.end)
	defer stop()
	close(h.handlers.opened)
	h.log.Info("listening for peers", "address", h.Address())

	var tasks sync.WaitGroup
	tasks.Go(h.discover)
	tasks.Go(h.checkReach)
	tasks.Go(h.lookForCopies)
	h.manage(&tasks)
	tasks.Wait()
	return nil
}

// Close releases the port and every connection, and waits for the handlers that
// are running. Run calls it on returning.
func (h *Host) Close() {
	h.closeOnce.Do(func() {
		h.end()
		h.serving.Wait()
		var err error
		if h.kademlia != nil {
			err = h.kademlia.Close()
		}
		if h.libp2p != nil {
			err = errors.Join(err, h.libp2p.Network().Close(), h.libp2p.Close()) // Its services then wait for no peer.
		}
		if err := errors.Join(err, h.handlers.shut()); err != nil {
			h.log.Debug("closing the network", "error", err)
		}
	})
}

// ID returns the host's own name.
func (h *Host) ID() PeerID { return h.self.id }

// Address returns the address by which others reach this host.
func (h *Host) Address() string { return h.self.String() }

// Peers returns the host's neighbours, in no particular order.
func (h *Host) Peers() []PeerID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.table.peerIDs()
}

// Strangers returns up to limit hosts that are known but are not peers, each ready to be dialled. It
// draws evenly on their sources, prefers those that have not failed to answer, and otherwise
// returns the same ones each time.
func (h *Host) Strangers(limit int) []PeerID {
	h.mu.Lock()
	defer h.mu.Unlock()
	strangers := h.table.matching(func(e *entry) bool { return !e.isPeer() })
	// Each host has its own order, so that the load is spread and nobody can choose to come first.
	slices.SortFunc(strangers, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.failures, b.failures),
			cmp.Compare(maphash.Comparable(h.orderSeed, a.id), maphash.Comparable(h.orderSeed, b.id)))
	})
	strangers = fairshare.Order(strangers, h.orderSeed, sourceOf)[:min(limit, len(strangers))]
	ids := make([]PeerID, len(strangers))
	for i, e := range strangers {
		h.remember(e.contact)
		ids[i] = e.id
	}
	return ids
}

// IsBootNode reports whether the operator has named a host as one.
func (h *Host) IsBootNode(id PeerID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.table.entries[id]
	return e != nil && e.boot
}

// Chose reports whether a host is a peer that this one picked, and not a caller.
func (h *Host) Chose(id PeerID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.table.entries[id]
	return e != nil && e.isChosen()
}

// Connected reports whether there is a connection to id, as peer or as a transient host.
func (h *Host) Connected(id PeerID) bool {
	return h.libp2p.Network().Connectedness(id) == network.Connected
}

// WatchPeers has watch called when a peer joins or leaves. Calls come one at a
// time, alternate for each peer, and must not block. Register before Run.
func (h *Host) WatchPeers(watch func(id PeerID, joined bool)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watchers = append(h.watchers, watch)
}

// SetForkID says which rules this host follows, as Ethereum's fork id (EIP-2124) does. Hosts with
// different ids share a network but may stop agreeing on its chain. Unlike in Ethereum they stay
// connected: a host keeps room for peers with its own id however few they are, and for some of the others.
func (h *Host) SetForkID(forkID uint8) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.forkID = forkID
}

// NoteForkID records that a peer has changed its fork id since it joined.
func (h *Host) NoteForkID(id PeerID, forkID uint8) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.noteForkID(id, forkID)
}

func (h *Host) protocol(name string) protocol.ID { return protocol.ID("/larchmont/" + name) }

func (h *Host) nudge() { await.Nudge(h.wake) }

// A Tap is shown each message that a host sends, with the means to send others the same way.
type Tap func(message []byte, send func(other []byte))

// Tap is a seam for rehearsals. A real node sets none.
func (h *Host) Tap(tap Tap) { h.tap.Store(&tap) }
