package aggregation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// batchBytesMax holds the records of 3,000 hosts, or the largest single one.
	batchBytesMax = 1 << 20
	// newsBytesMax is less, because news comes unasked. What does not fit is fetched.
	newsBytesMax = 128 << 10
	// newsFanout reaches all but about one node in 400. Those fetch what they missed.
	newsFanout = 6
	// fetchSlotsMax is the longest wait between two comparisons with a neighbour.
	fetchSlotsMax = 4
	// newsMs is how long after its signing a fetched record is passed on as if it had been
	// pushed. When a whole network starts at once, the first push finds few links to follow.
	newsMs    = 60_000
	saveEvery = 15 * time.Second
)

// batch is records as they are pushed, fetched and saved.
type batch struct {
	Records []directory.Record `ssz-max:"8192"`
}

// listing is an immutable copy of the directory, so that votes never wait while records are checked.
type listing struct {
	hosts     []route.Host
	addresses map[route.Peer]string
	signal    wire.Hash
	signalled ledger.Amount
}

// records spreads host records: news is pushed, and gaps are found by comparing summaries.
type records struct {
	*Collector
	push    *p2p.Stream
	compare *p2p.Service
	signal  atomic.Pointer[wire.Hash]
	listing atomic.Pointer[listing]

	mu        chanLock             // Guards the fields below.
	directory *directory.Directory // Nil until the set is known.
	news      []directory.Record   // Not yet passed on.
	changes   int                  // Counts changes to the directory.

	// Only maintain uses these.
	signer          *signer
	run             directory.Run
	own             directory.Claim
	signedAt        time.Time
	repeated        int       // How many claims in a row have said what the one before did.
	pushUntil       time.Time // Until then our record is pushed again and again.
	pushedAt        time.Time
	probation       probation
	listed, written int // The values of changes when last listed and saved.
}

func newRecords(c *Collector) *records {
	r := &records{mu: make(chanLock, 1), Collector: c, run: cmp.Or(c.config.Run, directory.Run{ID: rand.Uint64() | 1})}
	r.probation = newProbation(c.config.OnProbation)
	r.signal.Store(new(wire.Hash))
	r.push = c.config.Host.Stream(p2p.StreamConfig{
		Name: "host-news/1", MessageBytesMax: newsBytesMax, PerSecond: 4, Burst: 16,
		Handle: func(_ p2p.PeerID, encoded []byte) error {
			_, err := r.take(encoded, true)
			return err
		},
	})
	r.compare = c.config.Host.Serve(p2p.ServiceConfig{
		Name: "hosts/1", RequestBytesMax: 1024, ResponseBytesMax: batchBytesMax,
		PerSecond: 1, Burst: 8, ConcurrentMax: 8, Handle: r.answer,
	})
	return r
}

func (r *records) open(ctx context.Context) {
	saved, err := load(r.config.FS, r.config.Dir)
	if err != nil {
		r.log.Warn("could not read the saved host records; fetching them from peers", "error", err)
	}
	r.signer = r.standing.Load().signer
	r.mu.Lock()
	r.directory = directory.New(r.config.Checker, r.signer.committee, saved)
	r.mu.Unlock()
	r.refresh(ctx)
}

func (r *records) maintain(ctx context.Context) {
	refresh, save := time.NewTicker(2*r.tickEvery()), time.NewTicker(saveEvery)
	defer refresh.Stop()
	defer save.Stop()
	defer r.save()
	for {
		select {
		case <-ctx.Done():
			return
		case <-refresh.C:
			r.refresh(ctx)
			if keys := r.probation.takeUnanswered(); len(keys) > 0 {
				r.config.OnUnanswered(keys)
			}
		case <-save.C:
			r.save()
		}
	}
}

// refresh follows the set and the settings, passes on news, and lists the result for the router.
func (r *records) refresh(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if signer := r.standing.Load().signer; signer != r.signer {
		r.signer = signer
		r.directory.SetCommittee(signer.committee)
		r.changes++
	}
	signal := *r.signal.Load()
	r.timeProbation() // First, since a new claim would hide a rival's.
	r.claimKeys(ctx, signal)
	r.pushAgain()
	if neighbours := r.config.Host.Peers(); len(r.news) > 0 && len(neighbours) > 0 {
		encoded := encodeSome(r.news, newsBytesMax)
		r.news = nil
		for _, i := range rand.Perm(len(neighbours))[:min(newsFanout, len(neighbours))] {
			r.push.Send(neighbours[i], encoded)
		}
	}
	if last := r.listing.Load(); last != nil && r.listed == r.changes && last.signal == signal {
		return
	}
	next := &listing{addresses: make(map[route.Peer]string), signal: signal, signalled: r.directory.Signalled(signal)}
	for _, claim := range r.directory.Hosts() {
		next.hosts = append(next.hosts, route.Host{Peer: route.Peer(claim.Peer), Keys: claim.Keys})
		next.addresses[route.Peer(claim.Peer)] = string(claim.Address)
	}
	r.listing.Store(next)
	r.listed = r.changes
}

// take adds a peer's records, and reports whether any was news to us.
func (r *records) take(encoded []byte, pushed bool) (learnt bool, err error) {
	var received batch
	if err := wire.Unmarshal(encoded, &received); err != nil {
		return false, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	for _, record := range received.Records {
		added, err := r.add(record, pushed || record.Claim.Sequence > r.config.Clock.NowMs()-newsMs)
		if err != nil {
			return learnt, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
		}
		learnt = learnt || added
	}
	return learnt, nil
}

func (r *records) add(record directory.Record, passOn bool) (added bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.directory == nil {
		return false, nil
	}
	if added, err = r.directory.Add(record, r.config.Clock.NowMs()); added {
		r.changes++
		if passOn && len(r.news) < beacon.MembersMax {
			r.news = append(r.news, record)
		}
	}
	return added, err
}

// fetch compares directories with one neighbour after another, less often while that finds nothing.
//
// It goes round them all before it asks any again.
func (r *records) fetch(ctx context.Context) {
	slot := time.Duration(r.config.Slots.SlotMs) * time.Millisecond
	asked := make(map[p2p.PeerID]bool)
	unasked := func() []p2p.PeerID {
		return slices.DeleteFunc(slices.Clone(r.config.Host.Peers()), func(id p2p.PeerID) bool { return asked[id] })
	}
	var wait time.Duration
	for due := time.Now(); await.Sleep(ctx, r.tickEvery()); {
		if time.Now().Before(due) {
			continue
		}
		if len(unasked()) == 0 {
			clear(asked)
		}
		neighbours := unasked()
		if len(neighbours) == 0 {
			continue
		}
		neighbour, learnt := r.fetchFrom(ctx, neighbours, slot)
		if neighbour != "" {
			neighbours = []p2p.PeerID{neighbour}
		}
		for _, id := range neighbours { // If none answered, all have had their turn.
			asked[id] = true
		}
		if wait = min(max(wait*3/2, slot/2), fetchSlotsMax*slot); learnt {
			wait = slot / 2
		}
		due = time.Now().Add(wait)
	}
}

// fetchFrom asks one of the neighbours, and another after each slot of silence. A node cannot route its votes
// without the records, so it must not wait out one that stalls.
func (r *records) fetchFrom(ctx context.Context, neighbours []p2p.PeerID, slot time.Duration) (answered p2p.PeerID, learnt bool) {
	r.mu.Lock()
	summary := r.directory.Summarize(rand.Uint64())
	r.mu.Unlock()
	want := fetch.Want{Sources: func() (sources []fetch.Source) {
		for _, id := range neighbours {
			sources = append(sources, fetch.Source{Remote: p2p.Remote{ID: id}})
		}
		return sources
	}}
	// A fetcher that kept its scores would always go to the same neighbour, who could withhold records.
	encoded, neighbour, err := fetch.Get(ctx, fetch.New(fetch.Config{Patience: slot, Timeout: fetchSlotsMax * slot}), want,
		func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) ([]byte, error) {
			return r.compare.RequestCounting(ctx, peer, wire.MustMarshal(&summary), arrived)
		})
	if err != nil {
		r.log.Debug("could not compare host records", "error", err)
		return "", false
	}
	if learnt, err = r.take(encoded, false); err != nil {
		r.config.Host.Ban(neighbour.ID, err)
	}
	return neighbour.ID, learnt
}

func (r *records) answer(_ context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
	var summary directory.Summary
	if err := wire.Unmarshal(request, &summary); err != nil {
		return nil, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.directory == nil {
		return nil, p2p.ErrBusy
	}
	return encodeSome(r.directory.Differing(summary), batchBytesMax), nil
}

// encodeSome shuffles the records and encodes as many as fit one message, so that asking again gets the rest.
func encodeSome(records []directory.Record, bytesMax int) []byte {
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	room := bytesMax - 4 // The list's offset.
	for i, record := range records {
		claim := &record.Claim
		const fixedBytes = 184 // Sequence, signal, runs, signature and six offsets.
		room -= fixedBytes + len(claim.Peer) + len(claim.Address) + len(claim.Keys)*bls.PublicKeySize + len(record.NodeSignature)
		if room < 0 {
			records = records[:i]
			break
		}
	}
	return wire.MustMarshal(&batch{Records: records})
}

func (r *records) save() {
	r.mu.Lock()
	changes := r.changes
	var all []directory.Record
	if changes != r.written {
		all = r.directory.Records()
	}
	r.mu.Unlock()
	if len(all) == 0 {
		return
	}
	if err := store(r.config.FS, r.config.Dir, all); err != nil {
		r.log.Warn("could not save the host records; the next start will fetch them from peers", "error", err)
		return
	}
	r.written = changes
}

// A chanLock may be held while a remote signer answers. Waiting for a mutex then would stop a virtual clock.
type chanLock chan struct{}

func (l chanLock) Lock()   { l <- struct{}{} }
func (l chanLock) Unlock() { <-l }
