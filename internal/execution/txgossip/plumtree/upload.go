package plumtree

// Each node takes its fastest peers for eager ones, so a node with many peers or short links is chosen far more often
// than others. So is one with many clients, which sends their transfers to every peer. A node that is over its budget
// therefore sheds some routes. It announces their transfers, and so late that its peers turn to others. They need
// to know nothing of this, and can still pull what nobody else brings.
const (
	// shedLateMs is about as long as a transfer takes to reach every node.
	shedLateMs = 1200
	// Routes are shed by lot, up to all of lots. The share rises at once and falls slowly, since peers take seconds to follow.
	lots, shedRiseMax, shedFallMax = 1024, 512, 48
	// neverShedMin peers are pushed each of a node's own transfers.
	neverShedMin = 3
	// A node whose clients' transfers take half of its budget sends them as those of so many origins, as in SplitStream. Each has a
	// tree of its own, so a node can serve all its peers in one and none in the next, and the trees stay shallow.
	stripes = 16
)

type upload struct {
	sentBytes, copyBytes int // Since the last review: what was sent, and one copy of every new transfer.
	ownBytes             int // And one copy of this node's own.
	deniedBytes          int // And what it could not afford.
	carriedBytes         int // What earlier periods have left of their budgets, or overspent.
	shedLots             int
	striped              bool // It stays so, since peers flood each origin that is new to them.
}

type lateKey struct {
	key   Key
	dueMs uint64
}

// sheds picks the same routes each time. A rank is secret, so no peer can tell which.
func (u *upload) sheds(l *link, origin Origin) bool {
	return u.shedLots > 0 && int((l.rank^uint64(origin))*0x9E3779B97F4A7C15>>54) < u.shedLots
}

// affords is the limit behind the shedding, which is too slow for a sudden fault. It holds back only relayed pushes.
func (u *upload) affords(policy Policy, t *Transfer) bool {
	if u.sentBytes < u.carriedBytes+max(policy.UploadBytesMin, u.copyBytes*policy.UploadTenths/10) {
		return true
	}
	u.deniedBytes += len(t.Encoded)
	return false
}

// review moves the share that is shed towards the one at which the node would send just under its budget. Each route that is
// shed lengthens some transfers' way, and blocks then wait for those, so it aims no lower.
func (u *upload) review(policy Policy, spanMs, peers int) {
	budget := max(policy.UploadBytesMin*spanMs/1000, u.copyBytes*policy.UploadTenths/10)
	aim, asked := budget*19/20, u.sentBytes+u.deniedBytes
	if asked > aim {
		u.shedLots += min((lots-u.shedLots)*(asked-aim)/asked, shedRiseMax)
		u.striped = u.striped || 2*u.ownBytes*peers > budget
	} else if asked < aim*9/10 {
		u.shedLots = max(u.shedLots-shedFallMax*aim/max(asked, aim/64, 1), 0)
	}
	u.carriedBytes = min(max(u.carriedBytes+budget-u.sentBytes, -budget/2), budget/8)
	u.sentBytes, u.deniedBytes, u.copyBytes, u.ownBytes = 0, 0, 0, 0
}

func (l *link) announceLate(nowMs uint64, t *Transfer) {
	l.late = append(l.late, lateKey{t.key, nowMs + shedLateMs})
}

// ownOrigin is the number under which one of this node's own transfers travels.
func (r *Router) ownOrigin(key Key) Origin {
	if !r.upload.striped {
		return r.origin
	}
	return r.origin + Origin(key%stripes)<<24
}

// shedsOwn is false until the node stripes its transfers, since the first hop is on every way that they take.
func (u *upload) shedsOwn(l *link, origin Origin) bool { return u.striped && u.sheds(l, origin) }

// shedsOwn spares a few peers, which differ from stripe to stripe.
func (r *Router) shedsOwn(place int, origin Origin) bool {
	return (place+int(origin>>24))%len(r.peers) >= neverShedMin && r.upload.shedsOwn(r.peers[place], origin)
}
