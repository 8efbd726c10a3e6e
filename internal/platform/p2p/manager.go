package p2p

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	manageEvery = 500 * time.Millisecond
	// manageGap lets a burst of changes share one look at the table.
	manageGap = 10 * time.Millisecond
	tidyEvery = 2 * time.Second
	saveEvery = 10 * time.Second
	// addressLasts is how long libp2p is told to keep an address.
	addressLasts = 24 * time.Hour

	// A transient host that we dialled is closed when idle. One that dialled us may be
	// keeping the connection warm, and is closed only when there are too many.
	transientIdleAfter = 15 * time.Second
	transientsMax      = 512
)

// Learn records where a host listens, so that it can be sent to by id.
func (h *Host) Learn(address string) (PeerID, error) {
	c, err := parseContact(address)
	if err != nil {
		return "", err
	}
	h.remember(c)
	return c.id, nil
}

// Protect keeps a connection to a host open, dialling it ahead of need and
// again whenever it fails, until release is called. It does not make it a peer.
func (h *Host) Protect(id PeerID) (release func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.protected[id]++
	h.nudge()
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.protected[id]--; h.protected[id] == 0 {
			delete(h.protected, id)
		}
	})
}

// ProtectOnly is [Host.Protect] for a set that changes. releases is the caller's record of that set, at first empty.
func (h *Host) ProtectOnly(releases map[PeerID]func(), wanted []PeerID) {
	for id, release := range releases {
		if !slices.Contains(wanted, id) {
			release()
			delete(releases, id)
		}
	}
	for _, id := range wanted {
		if releases[id] == nil {
			releases[id] = h.Protect(id)
		}
	}
}

// Dismiss gives up a chosen peer that has been of no use, if another can take its place. It is no ban,
// and needs no proof. Call it when a peer has failed several times to deliver what it claimed to have.
func (h *Host) Dismiss(id PeerID) {
	defer h.nudge()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.dismiss(id, time.Now())
}

// remember makes a location the only one at which a host is dialled. libp2p resolves all of a host's names before it
// dials any address, so a name from hearsay that never resolves would otherwise block the true address beside it.
func (h *Host) remember(c contact) {
	if c.id != h.ID() {
		store := h.libp2p.Peerstore()
		store.AddAddr(c.id, c.location, addressLasts)
		store.SetAddrs(c.id, slices.DeleteFunc(store.Addrs(c.id), c.location.Equal), 0)
	}
}

func (h *Host) isPeer(id PeerID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.table.entries[id]
	return e != nil && e.isPeer()
}

func (h *Host) touch(id PeerID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.usedAt[id] = time.Now()
}

func (h *Host) hangUp(id PeerID) { _ = h.libp2p.Network().ClosePeer(id) }

func (h *Host) onDisconnected(_ network.Network, conn network.Conn) {
	id := conn.RemotePeer()
	if h.Connected(id) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.table.disconnected(id, time.Now())
	h.nudge()
}

// manager is the state of the goroutine that acts on the table.
type manager struct {
	*Host
	tasks     *sync.WaitGroup
	announced map[PeerID]time.Time // Peers that watchers know of, and when each joined.
	warming   sync.Map             // Protected hosts being dialled.
	saved     string
}

func (h *Host) manage(tasks *sync.WaitGroup) {
	m := &manager{Host: h, tasks: tasks, announced: map[PeerID]time.Time{}}
	tick, tidy, save := time.NewTicker(manageEvery), time.NewTicker(tidyEvery), time.NewTicker(saveEvery)
	defer tick.Stop()
	defer tidy.Stop()
	defer save.Stop()
	for {
		m.step()
		select {
		case <-h.life.Done():
			m.savePeers()
			return
		case <-h.wake:
			time.Sleep(manageGap)
		case <-tick.C:
		case <-tidy.C:
			m.closeIdleTransients()
			m.reviveGossip()
		case <-save.C:
			m.savePeers()
		}
	}
}

func (m *manager) step() {
	now := time.Now()
	m.mu.Lock()
	peers := map[PeerID]time.Time{}
	for _, e := range m.table.matching((*entry).isPeer) {
		peers[e.id] = e.joinedAt
	}
	dials := m.table.nextDials(now)
	m.table.appointStandIns(now)
	unwanted := m.table.unwanted
	m.table.unwanted = nil
	if surplus, drop := m.table.nextDrop(now, func(id PeerID) bool { return m.protected[id] > 0 }); drop {
		unwanted = append(unwanted, surplus)
	}
	protected := make([]PeerID, 0, len(m.protected))
	for id := range m.protected {
		protected = append(protected, id)
	}
	watchers := m.watchers
	m.mu.Unlock()

	for id := range peers {
		// A connection can close between a hello and its being recorded.
		if !m.Connected(id) {
			delete(peers, id)
			m.mu.Lock()
			m.table.disconnected(id, now)
			m.mu.Unlock()
		}
	}
	m.announce(peers, watchers)
	for _, c := range dials {
		m.tasks.Go(func() { m.greet(c) })
	}
	for _, id := range unwanted {
		m.hangUp(id)
	}
	for _, id := range protected {
		m.keepWarm(id)
	}
}

// announce tells watchers what changed. A peer that left and came back since
// the last step is announced as both, since it may have restarted.
func (m *manager) announce(peers map[PeerID]time.Time, watchers []func(PeerID, bool)) {
	tell := func(id PeerID, joined bool) {
		m.log.Debug("peers changed", "peer", id, "joined", joined, "peers", len(peers))
		for _, watch := range watchers {
			watch(id, joined)
		}
	}
	for id, joinedAt := range m.announced {
		if !peers[id].Equal(joinedAt) {
			tell(id, false)
		}
	}
	for id, joinedAt := range peers {
		if !m.announced[id].Equal(joinedAt) {
			tell(id, true)
		}
	}
	switch {
	case len(m.announced) == 0 && len(peers) > 0:
		m.log.Info("connected to the network")
	case len(m.announced) > 0 && len(peers) == 0:
		m.log.Warn("lost every peer; dialling them again")
	}
	m.announced = peers
}

func (m *manager) keepWarm(id PeerID) {
	if id == m.ID() || m.Connected(id) {
		return
	}
	if _, busy := m.warming.LoadOrStore(id, true); busy {
		return
	}
	m.tasks.Go(func() {
		defer m.warming.Delete(id)
		_, _ = m.dial(m.life, id) // A failure shows as not connected at the next step.
		await.Sleep(m.life, redialEvery)
	})
}

func (m *manager) closeIdleTransients() {
	type transient struct {
		conn   network.Conn
		usedAt time.Time
	}
	now := time.Now()
	conns := m.libp2p.Network().Conns()
	var transients []transient
	m.mu.Lock()
	for _, conn := range conns {
		id := conn.RemotePeer()
		if e := m.table.entries[id]; m.protected[id] == 0 && !m.audience.dedicates(id) && (e == nil || e.standing == stranger) {
			transients = append(transients, transient{conn, latest(m.usedAt[id], conn.Stat().Opened)})
		}
	}
	for id, usedAt := range m.usedAt {
		if now.Sub(usedAt) > laneIdleAfter {
			delete(m.usedAt, id)
		}
	}
	m.mu.Unlock()

	slices.SortFunc(transients, func(a, b transient) int { return b.usedAt.Compare(a.usedAt) })
	for rank, g := range transients {
		idle := now.Sub(g.usedAt)
		ours := g.conn.Stat().Direction == network.DirOutbound
		if (ours && idle > transientIdleAfter) || (rank >= transientsMax && idle > 2*tidyEvery) {
			_ = g.conn.Close()
		}
	}
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// savePeers writes one address a line. The file is only a head start, so a
// failure is logged and no more.
func (m *manager) savePeers() {
	if m.config.PeersFile == "" {
		return
	}
	var lines []string
	m.mu.Lock()
	for _, e := range m.table.worthSaving() {
		lines = append(lines, e.String()+"\n")
	}
	m.mu.Unlock()
	slices.Sort(lines)
	content := strings.Join(lines, "")
	if content == "" || content == m.saved {
		return
	}
	m.saved = content
	if err := home.WriteFile(m.config.PeersFile, []byte(content), 0o644); err != nil {
		m.log.Warn("could not save the list of peers", "error", err)
	}
}

func (h *Host) recallPeers() {
	content, err := os.ReadFile(h.config.PeersFile)
	if err != nil {
		return
	}
	for address := range strings.FieldsSeq(string(content)) {
		if c, err := parseContact(address); err == nil {
			h.table.recall(h.locate(c))
		}
	}
}
