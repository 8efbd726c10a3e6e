package aggregation

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// loop is the state of the one goroutine that drives the router.
type loop struct {
	*Collector
	router *route.Router
	jumps  clock.Watch
	// signer and listing are what the router's roster was made from.
	signer  *signer
	listing *listing
	// protected releases each connection that is being kept.
	protected map[p2p.PeerID]func()
	book      hubBook

	certificates, shortcuts uint64
}

func (l *loop) run(ctx context.Context) error {
	ticker := time.NewTicker(l.tickEvery())
	defer ticker.Stop()
	defer l.keepConnected(nil)
	for step := l.tick; ; {
		l.catchUp()
		step()
		l.act(l.router.Take())

		var groupDue <-chan time.Time
		if dueMs, due := l.router.DueMs(); due {
			groupDue = time.After(l.config.Clock.Until(dueMs))
		}
		select {
		case <-ctx.Done():
			return nil
		case found := <-l.twin:
			return found
		case order := <-l.orders:
			step = func() { order(l) }
		case a := <-l.arrivals:
			step = func() { l.receive(a) }
		case word := <-l.hubWords:
			step = func() { l.hearHub(word) }
		case <-groupDue:
			step = l.router.Tick
		case <-ticker.C:
			step = l.tick
		}
	}
}

// receive drops what a peer queued before it was banned. A new identity can send hundreds of forgeries
// at once, and each would cost a signature check while honest votes wait behind them.
func (l *loop) receive(a arrival) {
	if !l.config.Host.Banned(a.from) {
		l.router.Receive(route.Peer(a.from), a.message)
	}
}

// catchUp runs before every step, so that a vote is never handled under an older set than its caster's.
func (l *loop) catchUp() {
	standing, listing := l.standing.Load(), l.records.listing.Load()
	now := l.config.Clock.Read()
	if l.jumps.Jump(now) != 0 {
		// The router's deadlines are times of day. It may be replaced at any moment, as at a restart,
		// because the core repeats whatever votes reach no certificate.
		l.router = route.New(l.router.Config, route.NewRoster(standing.committee, standing.salts, nil), now.WallMs())
		l.listing = nil
	}
	l.router.SetTime(now.WallMs())
	if standing.signer != l.signer || l.listing == nil || listing.hosting != l.listing.hosting {
		l.router.SetRoster(route.NewRoster(standing.committee, standing.salts, listing.hosts))
	}
	l.signer, l.listing = standing.signer, listing
	l.router.SetRound(standing.round)
}

func (l *loop) tick() {
	if l.config.Pressure != nil {
		l.router.SetPressure(l.config.Pressure())
	}
	l.router.Tick()

	if l.config.Proposers != nil && l.router.ServesGroup() {
		l.router.SetProposers(l.config.Proposers())
	}
	wanted := l.router.Wanted()
	l.keepConnected(wanted)
	var neighbours []route.Peer
	for _, id := range l.config.Host.Peers() {
		neighbours = append(neighbours, route.Peer(id))
	}
	l.router.SetPeers(neighbours, slices.DeleteFunc(wanted, func(peer route.Peer) bool {
		return !l.config.Host.Connected(p2p.PeerID(peer))
	}))

	status := Status{
		SignalledStake: l.listing.signalled, signal: l.listing.signal, Hosts: len(l.listing.hosts),
		Width: l.router.Width(), Aggregators: l.router.OnDuty(), Hubs: l.tendHubs(), StalledVotes: l.router.StalledVotes(),
		Certificates: l.certificates, Shortcuts: l.shortcuts,
	}
	l.config.Host.Dedicate(peerIDs(l.router.OnlyForSums()))
	status.BlockTargets, status.GroupVoters = peerIDs(l.router.BlockTargets()), peerIDs(l.router.GroupVoters())
	status.Online, status.OnlineStake = l.router.Online()
	if last := l.status.Swap(&status); status.Width > last.Width {
		l.log.Info("our votes are reaching no certificate; sending them to more aggregators", "width", status.Width)
	}
}

func peerIDs(peers []route.Peer) (ids []p2p.PeerID) {
	for _, peer := range peers {
		ids = append(ids, p2p.PeerID(peer))
	}
	return ids
}

// keepConnected keeps connections to exactly these aggregators.
func (l *loop) keepConnected(wanted []route.Peer) {
	ids := make([]p2p.PeerID, len(wanted))
	for i, peer := range wanted {
		id := p2p.PeerID(peer)
		if ids[i] = id; l.protected[id] != nil && l.config.Host.Connected(id) {
			continue
		}
		// A record proves its peer id, but its address could name any other node.
		address := l.listing.addresses[peer]
		if named, err := p2p.AddressPeer(address); err == nil && named == id {
			_, _ = l.config.Host.Learn(address) // It has just been parsed.
		}
	}
	l.config.Host.ProtectOnly(l.protected, ids)
}

// act sends before it calls back, so that a busy node does not hold up the rest.
func (l *loop) act(out route.Output) {
	for _, send := range out.Sends {
		encoded := wire.MustMarshal(&send.Message)
		for _, peer := range send.To {
			switch id := p2p.PeerID(peer); {
			case !send.Message.Purpose.IsShortcut():
				l.votes.Send(id, encoded)
			case l.config.Host.Connected(id) && l.tellers.ListedBy(id): // It is worth no dial.
				l.tellers.Send(id, encoded)
			}
		}
	}
	l.certificates, l.shortcuts = l.certificates+uint64(len(out.Aggregates)), l.shortcuts+uint64(out.Shortcuts)
	for _, ban := range out.Bans {
		l.config.Host.Ban(p2p.PeerID(ban.Peer), ban.Reason)
	}
	for i, aggregate := range slices.Concat(out.Aggregates, out.Samples) {
		l.stakeHeardAt.Store(new(time.Now()))
		if aggregate.Vote().Statement.Kind == beacon.Notarize {
			l.heardAt.Store(new(time.Now()))
		}
		l.config.OnAggregate(aggregate)
		if i >= len(out.Aggregates) && l.config.OnSample != nil {
			l.config.OnSample(aggregate)
		}
	}
	for _, evidence := range out.Evidence {
		l.config.OnEvidence(evidence)
	}
}
