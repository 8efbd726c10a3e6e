package plumtree

import "slices"

// Among thousands of nodes a transfer is in a block within two hops, and the block is at the voters within two more. Gossip takes four
// or five, with a rest at each, so voters would wait for a block's youngest transfers. A hub therefore carries what it hears at first hand
// down to its users. A transfer is then at some 300 nodes after two hops, in place of 150, and their gossip has most of a hop less to go.
// Each user is sent one message in a full beat, with about a sixteenth of all transfers. Nothing depends on it (journal/carrying-down.md).
const (
	// usersMax is twice a hub's share of 3,200 nodes. One subnet may have subnetUsersMax of the places, since anyone may ask.
	usersMax, subnetUsersMax = 128, 2
	// SubscriptionMs is how long a user is served after it has asked.
	SubscriptionMs = 20_000
	// carriedBytesPerSecond is a quarter of the narrowest line that the runbook allows, and serves 50 users at 1,000 transfers a second.
	// Beyond that the newest users go without, and so the same ones each time, since the trees grow towards those that are served.
	carriedBytesPerSecond = 600_000
)

// carrier is a router's state as a hub.
type carrier struct {
	isHub bool
	users []user // The oldest first.
	next  Message
	// spentUpToMs is the time whose bytes have been used. A second's worth can be saved up.
	spentUpToMs uint64
}

type user struct {
	id       Peer
	subnet   string
	lapsesMs uint64
}

// ServeAsHub says whether other nodes take this one for their hub. If not, it has no users.
func (r *Router) ServeAsHub(isHub bool) {
	if r.carrier.isHub = isHub; !isHub {
		r.carrier.users = nil
	}
}

// Subscribed notes that a host uses this hub, if there is a place for it.
func (r *Router) Subscribed(nowMs uint64, by Peer, subnet string) {
	c := &r.carrier
	c.dropLapsed(nowMs)
	ofSubnet := 0
	for i, u := range c.users {
		if u.id == by {
			c.users[i].lapsesMs = nowMs + SubscriptionMs
			return
		}
		if u.subnet == subnet {
			ofSubnet++
		}
	}
	if c.isHub && len(c.users) < usersMax && ofSubnet < subnetUsersMax {
		c.users = append(c.users, user{by, subnet, nowMs + SubscriptionMs})
	}
}

// Unsubscribe frees a user's place.
func (r *Router) Unsubscribe(id Peer) {
	r.carrier.users = slices.DeleteFunc(r.carrier.users, func(u user) bool { return u.id == id })
}

// Users returns those that have subscribed.
func (r *Router) Users() (users []Peer) {
	for _, u := range r.carrier.users {
		users = append(users, u.id)
	}
	return users
}

func (c *carrier) dropLapsed(nowMs uint64) {
	c.users = slices.DeleteFunc(c.users, func(u user) bool { return nowMs >= u.lapsesMs })
}

// noteForUsers does nothing at a light load, when blocks are so small that they travel whole.
func (r *Router) noteForUsers(t *Transfer) {
	if c := &r.carrier; t.hops <= 1 && len(c.users) > 0 && r.pace.busy && !r.behind && len(c.next.Pushes) < pushesMax {
		c.next.Pushes = append(c.next.Pushes, t.push(true))
	}
}

// carryDown sends all users the same message. It passes over peers, who are offered those transfers anyway.
func (r *Router) carryDown(nowMs uint64, out []Envelope) []Envelope {
	c := &r.carrier
	if c.dropLapsed(nowMs); c.next.empty() {
		return out
	}
	m := c.next.cut()
	c.next, c.spentUpToMs = Message{}, max(c.spentUpToMs, nowMs-min(nowMs, 1000))
	size, room, sent := m.Size(), int(nowMs-c.spentUpToMs)*carriedBytesPerSecond/1000, 0
	for _, u := range c.users {
		if l := r.links[u.id]; sent+size <= room && (l == nil || !l.isPeer) {
			out, sent = append(out, Envelope{To: u.id, Message: m, Carried: true}), sent+size
		}
	}
	c.spentUpToMs += uint64((sent*1000 + carriedBytesPerSecond - 1) / carriedBytesPerSecond)
	r.upload.sentBytes += sent
	return out
}
