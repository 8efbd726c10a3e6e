package aggregation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// votesPerSlot and votesBurst slow a sender that floods. An honest one sends about thirty a slot.
	votesPerSlot = 250
	votesBurst   = 500

	ordersMax   = 256
	arrivalsMax = 1024
)

// Config is what a collector needs. The logger and the clock may be nil.
type Config struct {
	Host    *p2p.Host // Not yet running.
	Checker beacon.Checker
	Slots   beacon.Clock
	Signer  custody.Signer // This node's validators, in the set or not.
	Policy  route.Policy   // Zero means [route.DefaultPolicy].
	// Run is a remote signer's, which all its nodes share, so that they are not twins. If it is zero, one is drawn.
	Run directory.Run
	// Card has the text that this node adds to its record.
	Card directory.Card
	// ClaimOnceVoting holds back a record under a new peer id while the node only listens; see claim.go.
	ClaimOnceVoting bool
	// OnProbation are keys that wait until the node's claim to them has stood unanswered. OnUnanswered is then told, once of each.
	OnProbation  []bls.PublicKey
	OnUnanswered func([]bls.PublicKey)
	// FS and Dir, which must exist, are where host records are kept across restarts.
	FS     vfs.FS
	Dir    string
	Clock  clock.Clock
	Logger *slog.Logger

	// OnAggregate receives each certificate, here votes by more than 1/3, and each participation sample.
	// OnEvidence receives conflicting votes. Both are called by Run, which waits for them.
	OnAggregate func(beacon.CheckedVote)
	OnEvidence  func(beacon.Evidence)
	// OnSample, unless nil, receives each participation sample once more, for a caller that must tell them apart.
	OnSample func(beacon.CheckedVote)
	// Proposers names those who should propose in the next few seconds. It may be nil.
	Proposers func() []bls.PublicKey
	// EngineAddress is where peers reach this node's engine, or empty. It may be nil.
	EngineAddress func() string
	// Pressure is for [route.Router.SetPressure]. It may be nil.
	Pressure func() (pressed, urgent bool)
}

// Status is what a collector knows of the validators.
type Status struct {
	// Online are the members of the present set that have voted lately. The caller must not change it.
	Online      beacon.Bitmap
	OnlineStake ledger.Amount
	// SignalledStake has announced the same handoff settings as this node.
	SignalledStake ledger.Amount
	Hosts          int // Nodes known to hold validators.
	Width          int // How far delivery has been widened; 0 while votes are being answered.
	// Aggregators holds one validator's key for each host that this node's votes go to.
	Aggregators []bls.PublicKey
	// BlockTargets are the hosts that count on this node, as their group's aggregator, for new blocks.
	// GroupVoters are all of that group, whom it sends its part of their parity.
	BlockTargets, GroupVoters []p2p.PeerID
	Hubs                      Hubs
	// Certificates is how many the node has taken in, and Shortcuts how many of those it added up from tellers' sums.
	Certificates, Shortcuts uint64
	// StalledVotes is from [route.Router.StalledVotes]. The caller must not change it.
	StalledVotes map[wire.Hash]beacon.Bitmap

	signal wire.Hash // What SignalledStake was counted for.
}

// Collector is a node's part in collecting votes. Its methods are safe for concurrent use.
type Collector struct {
	config  Config
	log     *slog.Logger
	votes   *p2p.Stream
	tellers *p2p.Stream
	hubs    *p2p.Stream
	mates   *p2p.Stream
	records *records

	standing atomic.Pointer[standing]
	status   atomic.Pointer[Status]
	orders   chan func(*loop)
	ballots  chan ballot
	arrivals chan arrival
	hubWords chan hubWord
	begun    atomic.Bool
	stopped  chan struct{}
	// voting says that the node has cast a vote, and twin that it must cast no more.
	voting atomic.Bool
	twin   chan *twin.Error
	// heardAt is when the last aggregate of notarize votes came, or the collector was made.
	heardAt atomic.Pointer[time.Time]
	// stakeHeardAt is when the last of any kind came, if one has. Each has over a third of the stake.
	stakeHeardAt atomic.Pointer[time.Time]
}

// standing is the node's position, and what follows from that position's set.
type standing struct {
	round beacon.Round
	salts []wire.Hash
	*signer
}

type arrival struct {
	from    p2p.PeerID
	message route.Message
}

// New registers the collector's protocols with the host.
func New(config Config) (*Collector, error) {
	c := &Collector{
		config:   config,
		log:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		orders:   make(chan func(*loop), ordersMax),
		ballots:  make(chan ballot, ordersMax),
		arrivals: make(chan arrival, arrivalsMax),
		hubWords: make(chan hubWord),
		stopped:  make(chan struct{}),
		twin:     make(chan *twin.Error, 1),
	}
	if config.Slots.SlotMs == 0 {
		return nil, errors.New("collecting votes: the slot length is not set")
	}
	c.status.Store(&Status{})
	c.heardAt.Store(new(time.Now()))
	c.records = newRecords(c)
	c.votes, c.tellers = c.newStream("votes/1"), c.newStream("tellers/1")
	c.hubs = config.Host.Stream(p2p.StreamConfig{Name: hubStream, MessageBytesMax: addressBytesMax, PerSecond: 2, Burst: 24, Handle: c.receiveHub})
	c.mates = config.Host.Stream(p2p.StreamConfig{Name: matesStream, MessageBytesMax: matesBytesMax, PerSecond: 2, Burst: 24, Handle: c.receiveMates})
	return c, nil
}

func (c *Collector) newStream(name string) *p2p.Stream {
	return c.config.Host.Stream(p2p.StreamConfig{
		Name: name, MessageBytesMax: route.MessageBytesMax, QueueBytesMax: 4 * route.MessageBytesMax,
		PerSecond: votesPerSlot * 1000 / float64(c.config.Slots.SlotMs), Burst: votesBurst,
		Handle: c.receive,
	})
}

// SetPosition gives the node's position and the set of its era. Nothing is collected before the first
// call. For each new set it asks for the salts of the draw of aggregators; see [route.NewRoster].
func (c *Collector) SetPosition(
	position beacon.Position, committee *beacon.Committee, salts func(*beacon.Committee) []wire.Hash,
) {
	next := &standing{round: position.Round}
	switch last := c.standing.Load(); {
	case last == nil || last.committee.Hash() != committee.Hash():
		next.signer, next.salts = newSigner(c.config.Signer.Keys(), committee), salts(committee)
	default:
		next.signer, next.salts = last.signer, last.salts
	}
	c.standing.Store(next)
}

// SetSignal gives the digest of the node's handoff settings, to announce and to compare others' with.
func (c *Collector) SetSignal(digest wire.Hash) { c.records.signal.Store(&digest) }

// SetCard replaces [Config.Card].
func (c *Collector) SetCard(card directory.Card) { c.records.card.Store(&card) }

// RenewRecordBefore has the node sign its host record again if that is dated before a time, which shows that it is still there.
func (c *Collector) RenewRecordBefore(ms uint64) { c.records.renewBeforeMs.Store(ms) }

// Cast signs a statement for all our validators in the present set but some, and sees to
// its delivery. The caller has already made it durable. Casting it again sends it again.
func (c *Collector) Cast(statement beacon.Statement, except ...bls.PublicKey) {
	c.voting.Store(true)
	select {
	case c.ballots <- ballot{statement: statement, except: except}:
	default:
		c.log.Warn("dropped a vote: signing is not keeping up")
	}
}

// Announce gossips a verified certificate, unless it went out within the last slot.
func (c *Collector) Announce(certificate beacon.Vote) {
	c.order(func(l *loop) { l.router.Announce(certificate) })
}

// Names reports whether the newest record for a key has this node's peer id. After a twin is found, that shows
// whether it has our identity as well as our keys.
func (c *Collector) Names(key bls.PublicKey) bool {
	c.records.mu.Lock()
	defer c.records.mu.Unlock()
	return c.records.sharesIdentity(key)
}

// Roll returns what the hosts have said for the roll call. It has no committee until the collector runs.
func (c *Collector) Roll() directory.Roll { return cmp.Or(c.records.listing.Load(), new(listing)).roll }

// Status returns figures that are at most a slot old.
func (c *Collector) Status() Status {
	status := *c.status.Load()
	if status.signal != *c.records.signal.Load() {
		status.SignalledStake = 0 // Until it is counted again.
	}
	return status
}

// Begun reports whether the votes that it is given are being signed yet.
func (c *Collector) Begun() bool { return c.begun.Load() }

// Run collects votes until ctx ends, or until it returns a [twin.Error].
func (c *Collector) Run(ctx context.Context) error {
	defer close(c.stopped)
	for c.standing.Load() == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-c.arrivals:
		case <-time.After(c.tickEvery()):
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.records.open(ctx)
	c.begun.Store(true)
	tasks.Go(func() { c.signVotes(ctx) })
	tasks.Go(func() { c.records.maintain(ctx) })
	tasks.Go(func() { c.records.fetch(ctx) })

	first := c.standing.Load()
	l := &loop{Collector: c, signer: first.signer, protected: make(map[p2p.PeerID]func())}
	l.book = hubBook{heard: map[route.Peer]hubWord{}, toldAt: map[route.Peer]time.Time{}}
	l.router = route.New(route.Config{
		Self: route.Peer(c.config.Host.ID()), Clock: c.config.Slots, Policy: cmp.Or(c.config.Policy, route.DefaultPolicy()),
		Checker: c.config.Checker, Add: bls.Aggregate, Seed: rand.Uint64(),
	}, route.NewRoster(first.committee, first.salts, nil), c.config.Clock.NowMs())
	return l.run(ctx)
}

func (c *Collector) tickEvery() time.Duration {
	return time.Duration(c.config.Slots.SlotMs) * time.Millisecond / 8
}

func (c *Collector) order(do func(*loop)) {
	select {
	case c.orders <- do:
	default:
		// As good as a lost packet, which the rules allow for.
		c.log.Warn("dropped a vote or certificate: vote collection is not keeping up")
	}
}

// receive waits when the router is busy, which slows the senders in turn.
func (c *Collector) receive(from p2p.PeerID, encoded []byte) error {
	var message route.Message
	if err := wire.Unmarshal(encoded, &message); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	select {
	case c.arrivals <- arrival{from: from, message: message}:
	case <-c.stopped:
	}
	return nil
}
