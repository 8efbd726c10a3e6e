package strangers

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	beat          = 500 * time.Millisecond
	anyBytesMax   = 16 << 20
	anyPerSecond  = 1000
	peersTarget   = 4096 // So that it calls every target.
	refusedFor    = 3 * time.Second
	questionLasts = 5 * time.Second
)

// A stranger is one identity, playing one tactic.
type stranger struct {
	Config

	seat    Seat
	number  int
	tactic  string
	deeds   *deeds
	sockets sockets.Network // Nil for the system's.
	// retire ends this identity.
	retire context.CancelFunc
	tasks  sync.WaitGroup
}

func (s *stranger) live(ctx context.Context, lasts time.Duration, play func(context.Context, *stranger)) {
	began := time.Now()
	life, retire := context.WithTimeout(ctx, lasts)
	s.retire = retire
	play(life, s)
	s.tasks.Wait()
	retire()
	sleep(ctx, returnAfter-time.Since(began))
}

// note records that a target has read this stranger's traffic.
func (s *stranger) note(node int, what string) { s.deeds.add(node, s.tactic+": "+what) }

// every calls act at a steady pace, in the background.
func (s *stranger) every(ctx context.Context, interval time.Duration, act func()) {
	s.tasks.Go(func() {
		for sleep(ctx, interval) {
			act()
		}
	})
}

// A guise is a stranger's host on one layer. It is the node's own p2p package, with other handlers.
type guise struct {
	*stranger

	host  *p2p.Host
	nodes map[p2p.PeerID]int // The targets.
}

func (t Target) address(layer home.Part) string {
	if layer == home.EnginePart {
		return t.Engine
	}
	return t.Consensus
}

// join calls every target on a layer, once prepare has registered the tactic's handlers.
func (s *stranger) join(ctx context.Context, layer home.Part, prepare func(*guise)) {
	listener := s.seat.Consensus
	if layer == home.EnginePart {
		listener = s.seat.Engine
	}
	config := p2p.Config{
		ChainID: s.ChainID, Layer: string(layer), Identity: identity(s.number), TestNetwork: true,
		Listen: listener.Bind, Advertise: listener.Advertise, PeersTarget: peersTarget, Sockets: s.sockets,
	}
	g := &guise{stranger: s, nodes: map[p2p.PeerID]int{}}
	for _, target := range s.Targets {
		if id, err := p2p.AddressPeer(target.address(layer)); err == nil {
			g.nodes[id], config.BootNodes = target.Node, append(config.BootNodes, target.address(layer))
		}
	}
	// Its host chooses one peer in a subnet, so this keeps it from calling on hosts that it is referred to.
	config.CountAs = func(id p2p.PeerID) (address netip.Addr) {
		if _, isTarget := g.nodes[id]; !isTarget {
			address = netip.IPv4Unspecified()
		}
		return address
	}
	var err error
	if g.host, err = p2p.New(config); err != nil {
		return // The last identity's port may not be free yet, and the next identity will try again.
	}
	g.host.WatchPeers(func(id p2p.PeerID, joined bool) {
		if joined {
			g.noteFrom(id, "places taken among its "+string(layer)+" peers")
		}
	})
	prepare(g)
	s.tasks.Go(func() { _ = g.host.Run(ctx) })
	g.retireIfBanned(ctx)
}

// retireIfBanned takes it for a ban when the stranger has lost most of the peers that it had.
func (g *guise) retireIfBanned(ctx context.Context) {
	most, lastWell := 0, time.Now()
	g.every(ctx, beat, func() {
		count := len(g.peers())
		if most = max(most, count); 2*count >= most {
			lastWell = time.Now()
		} else if time.Since(lastWell) > refusedFor {
			g.retire()
		}
	})
}

func (g *guise) noteFrom(id p2p.PeerID, what string) {
	if node, isTarget := g.nodes[id]; isTarget {
		g.note(node, what)
	}
}

// peers returns the targets that have taken the stranger as a peer.
func (g *guise) peers() []p2p.PeerID {
	return slices.DeleteFunc(g.host.Peers(), func(id p2p.PeerID) bool { _, isTarget := g.nodes[id]; return !isTarget })
}

// atEachPeer calls act for every peer at once, at a steady pace.
func (g *guise) atEachPeer(ctx context.Context, interval time.Duration, act func(context.Context, p2p.PeerID)) {
	g.every(ctx, interval, func() {
		ctx, cancel := context.WithTimeout(ctx, questionLasts)
		defer cancel()
		var acts sync.WaitGroup
		for _, peer := range g.peers() {
			acts.Go(func() { act(ctx, peer) })
		}
		acts.Wait()
	})
}

// serve answers a protocol with no limits. A nil answer is a refusal.
func serve[Request any](g *guise, name string, answer func(context.Context, p2p.PeerID, *Request) any) *p2p.Service {
	return g.host.Serve(p2p.ServiceConfig{
		Name: name, RequestBytesMax: anyBytesMax, ResponseBytesMax: anyBytesMax,
		PerSecond: anyPerSecond, Burst: anyPerSecond,
		Handle: func(ctx context.Context, from p2p.PeerID, encoded []byte) ([]byte, error) {
			request := new(Request)
			if answer == nil || wire.Unmarshal(encoded, request) != nil {
				return nil, p2p.ErrRefused
			}
			if response := answer(ctx, from, request); response != nil {
				g.noteFrom(from, "its questions on "+name+" answered")
				return wire.Marshal(response)
			}
			return nil, p2p.ErrRefused
		},
	})
}

// caller returns the means to ask on a protocol that the stranger does not answer.
func (g *guise) caller(name string) *p2p.Service { return serve[struct{}](g, name, nil) }

// ask returns a peer's answer, or nil.
func ask[Answer any](ctx context.Context, service *p2p.Service, peer p2p.PeerID, request any) *Answer {
	answer := new(Answer)
	encoded, err := service.Request(ctx, peer, wire.MustMarshal(request))
	if err != nil || wire.Unmarshal(encoded, answer) != nil {
		return nil
	}
	return answer
}
