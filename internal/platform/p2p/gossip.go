package p2p

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

// GossipBytesMax is the largest message that any topic can carry.
const GossipBytesMax = 4 << 20

// packetBytesMax allows for what gossipsub puts around a message.
const packetBytesMax = GossipBytesMax + 1024

// controlBytesMax bounds all of a packet but its messages' data. Decoded, such bytes can take a hundred
// times the room. Gossipsub splits its own packets to fit.
const controlBytesMax = 16 << 10

// A host may subscribe to this many topics that we have not joined, with names this long.
const (
	strangeTopicsMax  = 16
	topicNameBytesMax = 64
)

// gossipRemembers is how long a message id marks later copies as duplicates.
const gossipRemembers = time.Minute

// judgingMax is out of reach of the limits on each peer. Beyond it gossipsub drops messages that it has
// already marked as seen, so whoever filled it could suppress any message.
const judgingMax = 4096

// queuedLasts is how long a message that has passed the prefilter counts against its sender, if it does not
// reach the judge. Duplicates never do.
const queuedLasts = 100 * time.Millisecond

// doubtLasts is how long a doubted message still counts against its sender.
const doubtLasts = 10 * time.Second

// A topic takes no more from a peer while this much waits to be judged, of its own or in all. A peer
// with nothing waiting is always heard, or others could shut it out.
const (
	backlogPeerBytes  = 4 << 20
	backlogTotalBytes = 64 << 20
)

// A Verdict is a topic's judgement of a message.
type Verdict uint8

const (
	// Ignore drops the message and blames nobody.
	Ignore Verdict = iota
	// Accept passes the message on.
	Accept
	// Reject drops the message and bans the peer that delivered it.
	Reject
	// Doubt drops a message that was costly and is probably false. For a while it counts
	// towards its sender's JudgingPerPeerMax, as if it were still being judged.
	Doubt
)

// TopicConfig describes a gossip topic.
type TopicConfig struct {
	Name            string
	MessageBytesMax int
	// ID tells duplicates from news; the default is SHA-256 of the message.
	// Only the first message with an id is judged, whatever the verdict, so a
	// forgery must not be able to take the id of a genuine one.
	ID func(message []byte) [32]byte
	// PerSecond and Burst limit the new messages taken from each peer.
	// Defaults: 200, 1000.
	PerSecond float64
	Burst     int
	// JudgingPerPeerMax, if set, limits the messages of one peer that Handle has at a time. More are
	// dropped unseen, so that another peer can still bring them.
	JudgingPerPeerMax int
	// Handle receives each new message from a peer, and may keep it. The
	// message travels on only when Handle returns Accept. Calls are concurrent.
	// Its context lasts until the host closes.
	Handle func(ctx context.Context, from PeerID, message []byte) Verdict
	// Screen replaces Handle for messages that should travel on before all their work is done. The verdict
	// takes effect at once, and finish, unless it is nil, runs meanwhile. Until that has returned, the
	// message counts as being judged.
	Screen func(ctx context.Context, from PeerID, message []byte) (verdict Verdict, finish func())
}

// A Topic spreads messages to every host that has joined it. A host can miss one
// that passes while it is gaining its peers, so users need a way to fetch too.
type Topic struct {
	host       *Host
	config     TopicConfig
	topic      *pubsub.Topic
	stopRelay  pubsub.RelayCancelFunc
	allowances *fairshare.Rates[PeerID]
	backlog    backlog
	count      messageCounters
}

func (h *Host) openGossip() error {
	params := pubsub.DefaultGossipSubParams()
	params.D, params.Dlo, params.Dhi = 8, 6, 12
	params.HeartbeatInterval = 500 * time.Millisecond
	// A message is advertised for 1.5 s, and can be asked for over slow links.
	params.HistoryGossip, params.HistoryLength = 3, 10
	params.Dlazy = 4
	// To tell each peer not to send a message costs as much as a copy of a small one, and seldom comes in time.
	params.IDontWantMessageThreshold = 16 << 10
	// Our requests for announced ids wait for a peer that reads slowly, and must not take much more room than a packet.
	params.MaxIHaveLength = 256
	// Streams lose nothing, so whoever asks for a message twice only wants to spend our uplink.
	params.GossipRetransmission = 1
	// A peer that restarts must not be kept out of the mesh for a minute.
	params.PruneBackoff, params.UnsubscribeBackoff = 5*time.Second, time.Second
	params.GraftFloodThreshold = time.Second

	var err error
	h.gossip, err = pubsub.NewGossipSub(h.life, newGossipHost(h),
		pubsub.WithGossipSubParams(params),
		// Not floodsub, whose speakers would be relayed everything, peers or not. And no older version,
		// since gossipsub keeps a note for ever of each host that has spoken one.
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v13}, pubsub.GossipSubDefaultFeatures),
		// Messages carry their own proof; a second signature would only cost.
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign),
		pubsub.WithNoAuthor(),
		// The author sends to all its peers. That saves part of a hop, and
		// crosses a healed partition before any mesh has been rebuilt.
		pubsub.WithFloodPublish(true),
		pubsub.WithPeerFilter(func(id PeerID, _ string) bool { return h.isPeer(id) }),
		pubsub.WithAppSpecificRpcInspector(h.prefilter),
		pubsub.WithMaxMessageSize(packetBytesMax),
		pubsub.WithMaxControlMessageSize(controlBytesMax),
		pubsub.WithPeerOutboundQueueSize(256),
		pubsub.WithValidateQueueSize(256),
		pubsub.WithValidateWorkers(2),
		pubsub.WithSeenMessagesTTL(gossipRemembers),
	)
	if err != nil {
		return fmt.Errorf("start gossip: %w", err)
	}
	return nil
}

// Join subscribes to a topic.
func (h *Host) Join(config TopicConfig) (*Topic, error) {
	config.MessageBytesMax = min(cmp.Or(config.MessageBytesMax, GossipBytesMax), GossipBytesMax)
	if config.ID == nil {
		config.ID = sha256.Sum256
	}
	if handle := config.Handle; handle != nil {
		config.Screen = func(ctx context.Context, from PeerID, message []byte) (Verdict, func()) {
			return handle(ctx, from, message), nil
		}
	}
	t := &Topic{
		host:       h,
		config:     config,
		allowances: fairshare.NewRates[PeerID](cmp.Or(config.PerSecond, 200), cmp.Or(config.Burst, 1000)),
		backlog:    backlog{bytesOf: map[PeerID]int{}, messageBytesMin: backlogPeerBytes / cmp.Or(config.JudgingPerPeerMax, backlogPeerBytes)},
		count:      h.metrics.countersFor(config.Name),
	}
	h.mu.Lock()
	h.topics[config.Name] = t
	h.mu.Unlock()
	err := h.gossip.RegisterTopicValidator(config.Name, t.judge, pubsub.WithValidatorConcurrency(judgingMax))
	if err == nil {
		t.topic, err = h.gossip.Join(config.Name, pubsub.WithTopicMessageIdFn(func(m *pubsubpb.Message) string {
			return messageID(config.Name, config.ID(m.GetData()))
		}))
	}
	if err == nil {
		err = t.Rejoin()
	}
	if err != nil {
		return nil, fmt.Errorf("join topic %s: %w", config.Name, err)
	}
	return t, nil
}

// messageID is what gossipsub knows a message by. It keeps one list of the ids that it has seen, for all topics.
// So if the id did not cover the topic, whoever was first with a block could censor it by sending it on another.
func messageID(topic string, id [32]byte) string {
	sum := sha256.Sum256(append(id[:], topic...))
	return string(sum[:])
}

// Publish sends a message to every peer, without calling Handle. It does
// nothing if the message's id has been seen in the last minute.
func (t *Topic) Publish(ctx context.Context, message []byte) error {
	if len(message) > t.config.MessageBytesMax {
		return fmt.Errorf("%s: a message of %d bytes, where the limit is %d", t.config.Name, len(message), t.config.MessageBytesMax)
	}
	if tap := t.host.tap.Load(); tap != nil {
		(*tap)(message, func(other []byte) { _ = t.topic.Publish(t.host.life, other) })
	}
	t.count.sent.Inc()
	return t.topic.Publish(ctx, message)
}

// Peers returns the peers known to have joined the topic.
func (t *Topic) Peers() []PeerID {
	var peers []PeerID
	for _, id := range t.topic.ListPeers() {
		if t.host.isPeer(id) {
			peers = append(peers, id)
		}
	}
	return peers
}

// Leave tells peers to send no more of the topic's messages. The host can still publish. Calls of Leave and
// [Topic.Rejoin] may repeat, and must not overlap.
func (t *Topic) Leave() {
	if t.stopRelay != nil {
		t.stopRelay()
		t.stopRelay = nil
		t.host.relayed.Add(-1)
	}
}

// Rejoin undoes [Topic.Leave].
func (t *Topic) Rejoin() (err error) {
	if t.stopRelay == nil {
		if t.stopRelay, err = t.topic.Relay(); err == nil {
			t.host.relayed.Add(1)
		}
	}
	return err
}

// Heeds reports whether gossip is taken from a host: a peer, or a transient host of our own choosing. An
// author sends to all its connections, so in a small network each validator has a block in one hop.
func (h *Host) Heeds(id PeerID) bool {
	h.mu.Lock()
	chosen := h.protected[id] > 0
	h.mu.Unlock()
	return chosen || h.isPeer(id)
}

func (h *Host) topic(name string) *Topic {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.topics[name]
}

// prefilter drops the messages of uninvited transient hosts, and of hosts that are over their allowance or backlog.
// It runs before a message is marked as seen. Dropped any later, a message would count as a duplicate when honest
// peers brought it, so that whoever was first with it could censor it.
func (h *Host) prefilter(from PeerID, rpc *pubsub.RPC) error {
	rpc.Subscriptions = slices.DeleteFunc(rpc.Subscriptions, func(subscription *pubsubpb.RPC_SubOpts) bool {
		name := subscription.GetTopicid()
		return h.topic(name) == nil && (len(name) > topicNameBytesMax || !h.strangeTopics.Of(from).Allow())
	})
	for _, said := range rpc.Subscriptions {
		if t := h.topic(said.GetTopicid()); t != nil {
			h.reviver.note(subscription{from, t}, said.GetSubscribe())
			pruneIfLeaving(rpc, said)
		}
	}
	// A prune may name hosts to try instead, and a time to stay away. Gossipsub would dial those hosts, and file their
	// addresses in libp2p's one store of them. Once that is full it takes no more, and no new host can be dialled.
	for _, prune := range rpc.GetControl().GetPrune() {
		prune.Peers, prune.Backoff = nil, nil
	}
	if control := rpc.GetControl(); control != nil {
		control.Graft = h.siftGrafts(from, control.Graft)
	}
	if len(rpc.Publish) == 0 {
		return nil
	}
	heeded, passed := h.Heeds(from), map[*Topic]int{}
	rpc.Publish = slices.DeleteFunc(rpc.Publish, func(message *pubsubpb.Message) bool {
		t := h.topic(message.GetTopic())
		if t == nil {
			return true
		}
		passed[t]++
		if heeded && float64(passed[t]) <= t.allowances.Of(from).Tokens() && t.backlog.hasRoom(from, passed[t]-1) {
			return false
		}
		t.count.dropped.Inc()
		return true
	})
	// Gossipsub passes a message on with any fields that it does not know. Nothing judges those, so a
	// relayer could add some to a genuine block, and have every host after it carry them.
	for i, message := range rpc.Publish {
		rpc.Publish[i] = &pubsubpb.Message{Topic: message.Topic, Data: message.GetData()}
		h.topic(message.GetTopic()).backlog.enqueue(from, rpc.Publish[i])
	}
	return nil
}

// pruneIfLeaving takes a host that leaves a topic out of its mesh. Gossipsub waits for a prune, which the host sends only to
// its own mesh. If our graft was still on its way, the host ignores it, and would be relayed every message from then on.
func pruneIfLeaving(rpc *pubsub.RPC, said *pubsubpb.RPC_SubOpts) {
	if !said.GetSubscribe() {
		rpc.Control = cmp.Or(rpc.GetControl(), new(pubsubpb.ControlMessage))
		rpc.Control.Prune = append(rpc.Control.Prune, &pubsubpb.ControlPrune{TopicID: said.Topicid})
	}
}

// siftGrafts leaves one request to join each topic's mesh, and none from a host that takes no gossip. Gossipsub forgets
// a host only when its own stream to that host closes. Without one, the host's place in the mesh would last for
// ever, and so would the refusals that could not be sent to it, one for each request.
func (h *Host) siftGrafts(from PeerID, grafts []*pubsubpb.ControlGraft) []*pubsubpb.ControlGraft {
	if len(grafts) == 0 || !h.audience.has(from) {
		return nil
	}
	asked := map[*Topic]bool{}
	return slices.DeleteFunc(grafts, func(graft *pubsubpb.ControlGraft) bool {
		t := h.topic(graft.GetTopicID())
		needless := t == nil || asked[t]
		asked[t] = true
		return needless
	})
}

func (t *Topic) judge(ctx context.Context, from PeerID, message *pubsub.Message) pubsub.ValidationResult {
	if from == t.host.ID() {
		return pubsub.ValidationAccept
	}
	t.allowances.Of(from).Reserve() // Only news is charged. What got past the prefilter meanwhile becomes a debt.
	judged := t.backlog.add(from, len(message.GetData()))
	t.backlog.dequeue(message.Message)
	if !t.host.handlers.enter(ctx) {
		judged()
		t.count.dropped.Inc()
		return pubsub.ValidationIgnore
	}
	t.count.received.Inc()
	verdict, finish := Reject, (func())(nil)
	if len(message.GetData()) <= t.config.MessageBytesMax {
		verdict, finish = t.config.Screen(t.host.life, from, message.GetData())
	}
	leave := func() { t.host.handlers.leave(); judged() }
	if finish == nil {
		defer leave()
	} else {
		go func() { defer leave(); finish() }()
	}
	switch verdict {
	case Accept:
		return pubsub.ValidationAccept
	case Reject:
		t.host.Ban(from, errors.New("it gossiped an invalid message on "+t.config.Name))
		return pubsub.ValidationReject
	case Doubt:
		time.AfterFunc(doubtLasts, t.backlog.add(from, 0))
		return pubsub.ValidationIgnore
	default:
		return pubsub.ValidationIgnore
	}
}

// backlog counts the bytes that are being judged. A message that has passed the prefilter, and is still
// in the library's queue, counts for messageBytesMin.
type backlog struct {
	messageBytesMin int // What a message counts for at least, against its sender alone.

	mu         sync.Mutex
	bytesOf    map[PeerID]int
	totalBytes int

	queued sync.Map // From each message in the queue to the function that removes it from the count.
}

// hasRoom is told how many of the peer's messages are ahead of this one, and not yet added.
func (b *backlog) hasRoom(from PeerID, ahead int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := b.bytesOf[from] + ahead*b.messageBytesMin
	return own == 0 || own < backlogPeerBytes && b.totalBytes < backlogTotalBytes
}

func (b *backlog) add(from PeerID, bytes int) (remove func()) {
	count := func(sign int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.totalBytes += sign * bytes
		if b.bytesOf[from] += sign * max(bytes, b.messageBytesMin); b.bytesOf[from] == 0 {
			delete(b.bytesOf, from)
		}
	}
	count(1)
	return func() { count(-1) }
}

func (b *backlog) enqueue(from PeerID, message *pubsubpb.Message) {
	b.queued.Store(message, b.add(from, 0))
	time.AfterFunc(queuedLasts, func() { b.dequeue(message) })
}

func (b *backlog) dequeue(message *pubsubpb.Message) {
	if remove, found := b.queued.LoadAndDelete(message); found {
		remove.(func())()
	}
}
