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
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// batchBytesMax holds the records of 1,200 hosts or more, or the largest single one.
	batchBytesMax   = 1 << 20
	summaryBytesMax = 1024 + 4*beacon.MembersMax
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
	*hosting
	signal    wire.Hash
	signalled ledger.Amount
	roll      directory.Roll
}

// hosting is the part of a listing that the roster is made from. It is replaced only when a host has moved.
type hosting struct {
	hosts     []route.Host
	addresses map[route.Peer]string
	moves     int
}

// records spreads host records: news is pushed, and gaps are found by comparing summaries.
type records struct {
	*Collector
	push    *p2p.Stream
	compare *p2p.Service
	earlier earlierProtocols
	signal  atomic.Pointer[wire.Hash]
	card    atomic.Pointer[directory.Card]
	listing atomic.Pointer[listing]
	// renewBeforeMs is from [Collector.RenewRecordBefore].
	renewBeforeMs atomic.Uint64

	mu         chanLock             // Guards the fields below.
	directory  *directory.Directory // Nil until the set is known.
	news       []directory.Record   // Not yet passed on.
	changes    int                  // Counts changes to the directory.
	summarized int                  // The value of changes at the last summary, or -1.

	// Only maintain uses these.
	signer          *signer
	run             directory.Run
	own             directory.Claim
	signedAt        time.Time
	signedMs        uint64    // That time, by the clock that dates claims.
	repeated        int       // How many claims in a row have said what the one before did.
	pushUntil       time.Time // Until then our record is pushed again and again.
	pushedAt        time.Time
	probation       probation
	listed, written int // The values of changes when last listed and saved.
}

func newRecords(c *Collector) *records {
	r := &records{mu: make(chanLock, 1), Collector: c, summarized: -1, run: cmp.Or(c.config.Run, directory.Run{ID: rand.Uint64() | 1})}
	r.probation = newProbation(c.config.OnProbation)
	r.signal.Store(new(wire.Hash))
	r.card.Store(&c.config.Card)
	r.push, r.compare = r.register("2", decodeBatch, r.answer)
	r.earlier.push, r.earlier.compare = r.register("1", decodeEarlierBatch, r.answerEarlier)
	return r
}

// A decoder reads a batch in the form of one version of the protocols.
type decoder func([]byte) ([]directory.Record, error)

func decodeBatch(encoded []byte) ([]directory.Record, error) {
	var received batch
	err := wire.Unmarshal(encoded, &received)
	return received.Records, err
}

func (r *records) register(
	version string, decode decoder, answer func(context.Context, p2p.PeerID, []byte) ([]byte, error),
) (*p2p.Stream, *p2p.Service) {
	push := r.config.Host.Stream(p2p.StreamConfig{
		Name: "host-news/" + version, MessageBytesMax: newsBytesMax, PerSecond: 4, Burst: 16,
		Handle: func(_ p2p.PeerID, encoded []byte) error {
			_, err := r.take(decode, encoded, true)
			return err
		},
	})
	return push, r.config.Host.Serve(p2p.ServiceConfig{
		Name: "hosts/" + version, RequestBytesMax: summaryBytesMax, ResponseBytesMax: batchBytesMax,
		PerSecond: 1, Burst: 8, ConcurrentMax: 8, Handle: answer,
	})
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
	if !r.directory.CheckClaimsOn(r.signer.keys) {
		r.log.Warn("a forged host record is sealed with the key of a node that runs our validators; if that key is stolen, give the node a new one")
		r.changes++
	}
	r.timeProbation() // First, since a new claim would hide a rival's.
	r.claimKeys(ctx, signal)
	r.pushAgain()
	r.pushNews()
	r.list(signal)
}

func (r *records) pushNews() {
	if len(r.news) == 0 {
		return
	}
	// A neighbour lists its protocols a round trip after it connects.
	neighbours := slices.DeleteFunc(slices.Clone(r.config.Host.Peers()), func(id p2p.PeerID) bool { return !r.earlier.push.ListedBy(id) })
	if len(neighbours) == 0 {
		return
	}
	var current, earlier []p2p.PeerID
	for _, i := range rand.Perm(len(neighbours))[:min(newsFanout, len(neighbours))] {
		if id := neighbours[i]; r.runsEarlier(id) {
			earlier = append(earlier, id)
		} else {
			current = append(current, id)
		}
	}
	r.pushEarlier(earlier)
	encoded := encodeSome(r.news, newsBytesMax)
	r.news = nil
	for _, id := range current {
		r.push.Send(id, encoded)
	}
}

func (r *records) list(signal wire.Hash) {
	last := cmp.Or(r.listing.Load(), new(listing))
	if last.hosting != nil && r.listed == r.changes && last.signal == signal {
		return
	}
	next := &listing{hosting: last.hosting, signal: signal, signalled: r.directory.Signalled(signal), roll: r.directory.Roll()}
	if moves := r.directory.Moves(); last.hosting == nil || last.moves != moves {
		next.hosting = &hosting{addresses: make(map[route.Peer]string), moves: moves}
		for _, claim := range r.directory.Hosts() {
			next.hosts = append(next.hosts, route.Host{Peer: route.Peer(claim.Peer), Keys: claim.Keys})
			next.addresses[route.Peer(claim.Peer)] = string(claim.Address)
		}
	}
	r.listing.Store(next)
	r.listed = r.changes
}

// take adds a peer's records, and reports whether any was news to us.
func (r *records) take(decode decoder, encoded []byte, pushed bool) (learnt bool, err error) {
	received, err := decode(encoded)
	if err != nil {
		return false, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	for _, record := range received {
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
			r.news = append(r.news, r.directory.AsHeld(record)) // Not as it came, which may say that it is checked.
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
	// The answer is read in the form that was asked for, even if the neighbour lists its protocols meanwhile.
	earlier := make(map[p2p.PeerID]bool)
	for _, id := range neighbours {
		earlier[id] = r.runsEarlier(id)
	}
	want := fetch.Want{Sources: func() (sources []fetch.Source) {
		for _, id := range neighbours {
			sources = append(sources, fetch.Source{Remote: p2p.Remote{ID: id}})
		}
		return sources
	}}
	// A fetcher that kept its scores would always go to the same neighbour, who could withhold records.
	encoded, neighbour, err := fetch.Get(ctx, fetch.New(fetch.Config{Patience: slot, Timeout: fetchSlotsMax * slot}), want,
		func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) ([]byte, error) {
			if earlier[peer] {
				return r.askEarlier(ctx, peer, arrived)
			}
			return r.compare.RequestCounting(ctx, peer, r.summarize(), arrived)
		})
	if err != nil {
		r.log.Debug("could not compare host records", "error", err)
		return "", false
	}
	decode := decodeBatch
	if earlier[neighbour.ID] {
		decode = decodeEarlierBatch
	}
	if learnt, err = r.take(decode, encoded, false); err != nil {
		r.config.Host.Ban(neighbour.ID, err)
	}
	return neighbour.ID, learnt
}

// summarize lists each record at the start, and whenever the directory has changed, since more has then probably changed elsewhere.
func (r *records) summarize() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	detail := directory.Buckets
	if r.changes != r.summarized {
		detail = directory.EachRecord
	}
	r.summarized = r.changes
	return wire.MustMarshal(new(r.directory.Summarize(rand.Uint64(), detail)))
}

func (r *records) answer(ctx context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
	var summary directory.Summary
	if err := wire.Unmarshal(request, &summary); err != nil {
		return nil, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	differing, err := r.differing(ctx, summary)
	return encodeSome(differing, batchBytesMax), err
}

// differing checks the records that the summary's maker doubts. It lets go of the lock between them, since there may be a thousand.
func (r *records) differing(ctx context.Context, summary directory.Summary) (records []directory.Record, _ error) {
	r.mu.Lock()
	if r.directory == nil {
		r.mu.Unlock()
		return nil, p2p.ErrBusy
	}
	differing := r.directory.Differing(summary)
	r.mu.Unlock()
	for _, record := range differing {
		good := true
		if summary.Doubts(&record) {
			r.mu.Lock()
			record, good = r.checked(record)
			r.mu.Unlock()
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		} else if good {
			records = append(records, record)
		}
	}
	return records, nil
}

// checked is [directory.Directory.Checked]. The caller holds mu.
func (r *records) checked(record directory.Record) (_ directory.Record, good bool) {
	if record, good = r.directory.Checked(record); !good {
		r.changes++
	}
	return record, good
}

func encodeSome(records []directory.Record, bytesMax int) []byte {
	return wire.MustMarshal(&batch{Records: someOf(records, bytesMax)})
}

// someOf shuffles the records and returns as many as fit one message, so that asking again gets the rest.
func someOf(records []directory.Record, bytesMax int) []directory.Record {
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	const offsetBytes = 4
	room := bytesMax - offsetBytes
	for i := range records {
		if room -= offsetBytes + wire.MustSize(&records[i]); room < 0 {
			return records[:i]
		}
	}
	return records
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
