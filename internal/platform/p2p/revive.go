package p2p

import "sync"

// muteChecksMax, at one in each tidyEvery, is 16 s. That is ample for gossip to begin on a new connection.
const muteChecksMax = 8

// Gossipsub can stop sending to a host that is still connected, and begins again only on a new connection:
//
//   - When its stream to a host ends it forgets the host's topics. The host names those once on each stream of its own,
//     and that one may be on another connection, which lives on.
//   - It reopens the stream four times in ten minutes at most, and not at all if the opening fails.
//
// Two hosts that dial each other have two connections, so a link that resets one of them brings both about.
// A reviver therefore hangs up on a peer to which gossip has stopped. Whichever side had chosen the other dials it again.
type reviver struct {
	// subscriptions is what each host has last said of our topics. Only the keys count.
	subscriptions sync.Map
	// muteChecks counts the checks in a row that each peer has failed. It is the manager's alone.
	muteChecks map[PeerID]int
}

type subscription struct {
	host  PeerID
	topic *Topic
}

func (r *reviver) note(s subscription, joined bool) {
	if joined {
		r.subscriptions.Store(s, nil)
	} else {
		r.subscriptions.Delete(s)
	}
}

// forgotten returns the hosts that have joined a topic, and that gossipsub does not list for it.
func (m *manager) forgotten() map[PeerID]bool {
	hosts, listed, asked := map[PeerID]bool{}, map[subscription]bool{}, map[*Topic]bool{}
	for key := range m.reviver.subscriptions.Range {
		s := key.(subscription)
		if !m.Connected(s.host) {
			m.reviver.note(s, false)
			continue
		}
		if !asked[s.topic] {
			asked[s.topic] = true
			for _, id := range m.gossip.ListPeers(s.topic.config.Name) {
				listed[subscription{id, s.topic}] = true
			}
		}
		hosts[s.host] = hosts[s.host] || !listed[s]
	}
	return hosts
}

func (m *manager) reviveGossip() {
	forgotten, checks := m.forgotten(), map[PeerID]int{}
	for _, id := range m.Peers() {
		if m.audience.has(id) && !forgotten[id] {
			continue
		}
		if checks[id] = m.reviver.muteChecks[id] + 1; checks[id] < muteChecksMax {
			continue
		}
		m.log.Debug("gossip to a peer has stopped; connecting anew", "peer", id, "has_stream", m.audience.has(id))
		m.hangUp(id)
		delete(checks, id)
		for key := range m.reviver.subscriptions.Range { // It may have restarted, and no longer join them.
			if s := key.(subscription); s.host == id {
				m.reviver.note(s, false)
			}
		}
	}
	m.reviver.muteChecks = checks
}
