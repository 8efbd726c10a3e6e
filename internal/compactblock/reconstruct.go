package compactblock

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Most of what the first look misses is on its way to the pool, and comes sooner than an answer
	// could. So peers are not asked for listenFor, unless for so few transfers that it costs nothing.
	listenFor = 250 * time.Millisecond
	fewMax    = 32
	// A block that aggregators carry is further ahead of its transfers. So the pool gets this long, while each look halves what is missing.
	fillingLasts = 2 * listenFor
	// halvesIn is about how long gossip takes to halve what is missing.
	halvesIn = 100 * time.Millisecond

	// Looks and questions come ever further apart, from tickMin up. A look also rests for several
	// times as long as it took, since a full pool is costly to search.
	tickMin      = 25 * time.Millisecond
	tickAgeShare = 8
	restsPerLook = 6
)

// ErrIncomplete means that neither the pool nor the peers had a block's transfers in time.
var ErrIncomplete = errors.New("the block's transfers could not be found")

// A Job is a compact block to be reconstructed.
type Job struct {
	Block    *ledger.Block // Without its transfers.
	ShortIDs []ledger.ShortID
	Sender   p2p.PeerID
	// Backup is how many proposers rank before this block's.
	Backup int
	// MayBlind lets the engine keep the transfers, so that the block comes out blinded.
	MayBlind bool
	// Needless reports whether the block has come another way meanwhile, or can no longer win.
	Needless func() bool
	// HasRoom, unless nil, reports whether the node's line can take so many bytes beside the older blocks that are being fetched.
	HasRoom func(bytes int) bool
}

// Begin makes room for a block, so that peers may ask for it from now on. The caller must then call
// finish, which reconstructs it. That fails with [ledger.ErrWrongBody] if the short ids were not the block's own.
func (x *Exchange) Begin(job Job) (finish func(context.Context) (*ledger.Block, error)) {
	d := newPartialBlock(x.config.ChainID, &job.Block.Header, job.ShortIDs)
	origin, _ := x.config.Host.Origin(job.Sender)
	x.mu.Lock()
	defer x.mu.Unlock()
	e := x.cache(d, job.Block.Header.TimeMs, reconstructsFor)
	e.sender, e.origin, e.backup = job.Sender, origin, job.Backup
	e.plan = plan{timeout: x.config.Timeout, placesMax: x.placesMax, cursor: rand.IntN(len(job.ShortIDs)), asked: map[p2p.PeerID]*batch{}}
	x.takeEarlyParity(e)
	f := &reconstruction{Exchange: x, job: job, entry: e}
	return f.finish
}

// reconstruction is the work on one job.
type reconstruction struct {
	*Exchange

	job   Job
	entry *entry
	// The exchange's lock guards the rest. looked says that the engine has answered, filling that its last look found a
	// good part of what was missing, and engineDown that it has failed.
	looked, filling, engineDown bool
	// One of these is set when the entry is over, unless it was dropped.
	block *ledger.Block
	err   error
}

func (f *reconstruction) finish(ctx context.Context) (*ledger.Block, error) {
	var looker sync.WaitGroup
	defer looker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	looker.Go(func() { f.lookInEngine(ctx) })
	for f.pause(ctx, 0, f.entry.freed) && !f.job.Needless() && !f.joinOwn() {
		f.askPeers()
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.withdrawQuestions()
	if f.block == nil {
		f.drop(f.entry) // Or peers would be answered from it.
		f.metrics.incomplete.Inc()
		return nil, cmp.Or(f.err, ErrIncomplete)
	}
	f.metrics.seconds.Observe(time.Since(f.entry.beganAt).Seconds())
	return f.block, nil
}

// end takes the block, or nil if the transfers that have its short ids are not its own. It requires mu.
func (f *reconstruction) end(block *ledger.Block) {
	e := f.entry
	if e.isOver() {
		return
	}
	if close(e.over); block == nil {
		f.err = ledger.ErrWrongBody
		return
	}
	f.block = block
	e.complete(block)
	e.keepUntil(time.Now().Add(servedFor * f.config.Timeout))
	f.serveAll(e)
}

// joinOwn ends the job if peers have sent every transfer, as they must while the engine is down or hangs.
func (f *reconstruction) joinOwn() (ended bool) {
	f.mu.Lock()
	transfers := f.entry.all()
	f.mu.Unlock()
	if transfers == nil {
		return false
	}
	block := new(*f.job.Block)
	if block.Body.Transfers = transfers; block.CheckBody() != nil {
		block = nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.end(block)
	return true
}

// awaitsPool reports whether the pool is likely to bring what is missing sooner than peers could. It waits for the engine's first
// answer as long as for a peer's. Engines are slow when processors are full, and every node would otherwise fetch every
// block whole just then. It requires mu.
func (f *reconstruction) awaitsPool() bool {
	age := time.Since(f.entry.beganAt)
	switch {
	case f.engineDown || f.entry.missing <= fewMax:
		return false
	case !f.looked:
		return age < max(min(f.config.Timeout, timeoutDefault), listenFor)
	}
	return age < listenFor || f.filling && age < fillingLasts
}

// pause waits for the next tick or a signal, and reports whether there is still work to do.
func (f *reconstruction) pause(ctx context.Context, atLeast time.Duration, signal <-chan struct{}) bool {
	timer := time.NewTimer(max(atLeast, tickMin, time.Since(f.entry.beganAt)/tickAgeShare))
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-signal:
		return true
	case <-f.entry.over:
	case <-ctx.Done():
	}
	return false
}

// lookInEngine has the engine fill the block, with what peers have sent, until it has or has failed.
func (f *reconstruction) lookInEngine(ctx context.Context) {
	fill := engineapi.Fill{Compact: ledger.CompactBlock{Block: *f.job.Block, ShortIDs: f.job.ShortIDs}, MayBlind: f.job.MayBlind}
	for source := f.metrics.fromPool; ; source = f.metrics.fromPoolLater {
		f.mu.Lock()
		fill.Brought, fill.Places = f.entry.brought()
		fill.Parity = f.entry.parity
		f.mu.Unlock()
		lookedAt := time.Now()
		filled, err := f.config.Engine.FillPayload(ctx, &fill)
		if !f.heard(filled, err, source) || !f.awaitLook(ctx, fill.Parity, restsPerLook*time.Since(lookedAt)) {
			return
		}
	}
}

// awaitLook waits until another look may fill the block, and reports whether there is still work to do. Parity comes just
// behind its block, often during the first look or soon after, and each part brings that time forward.
func (f *reconstruction) awaitLook(ctx context.Context, tried *engineapi.Parity, restMin time.Duration) bool {
	for answeredAt := time.Now(); ; {
		f.mu.Lock()
		missing, parity := f.entry.missing, f.entry.parity
		f.mu.Unlock()
		left := max(expectedIn(missing, parity), restMin) - time.Since(answeredAt)
		if missing == 0 || left <= 0 || parity != tried && missing <= repairable(parity) {
			return true
		}
		if !f.pause(ctx, left, f.entry.gathered) {
			return false
		}
	}
}

// expectedIn is how soon another look may fill the block. The more are missing, the longer the last of them will take.
func expectedIn(missing int, parity *engineapi.Parity) time.Duration {
	expected := time.Duration(float64(tickMin) * math.Sqrt(float64(missing)))
	if parity != nil {
		halvings := math.Log2(float64(missing+1) / float64(repairable(parity)+1))
		expected = min(expected, max(time.Duration(halvings*float64(halvesIn)), 2*tickMin))
	}
	return min(expected, listenFor-tickMin)
}

// heard takes the engine's answer, and reports whether to call again.
func (f *reconstruction) heard(filled *engineapi.Filled, err error, source prometheus.Counter) (again bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e, missed := f.entry, f.entry.missing
	switch {
	case e.isOver():
	case err != nil:
		f.engineDown = true
		e.engineFailed()
	case len(filled.Missing) > 0:
		e.engineLacks(filled.Missing)
		f.gained(e, missed-e.missing, source)
		f.looked, f.filling = true, e.missing <= missed/2
		return true
	case len(filled.Payloads) > 0:
		source.Add(float64(missed))
		e.movedAt = time.Now()
		f.end(&filled.Payloads[0])
	default:
		f.end(nil)
	}
	return false
}

func (f *reconstruction) askPeers() {
	e, peers := f.entry, f.sources()
	f.mu.Lock()
	missing := e.missing
	f.mu.Unlock()
	hasRoom := f.job.HasRoom == nil || f.job.HasRoom(missing*usualTransferBytes)
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.missing == 0 || f.awaitsPool() {
		return
	}
	now := time.Now()
	asks, hedges := f.allowance(e, hasRoom, now)
	if e.plan.crowded = f.isCrowded(now); asks {
		e.plan.assign(e.partialBlock, peers, now, f.ask)
	}
	if hedges {
		e.plan.hedge(e.partialBlock, peers, now, f.ask)
	}
}

func (x *Exchange) placesMax(peer p2p.PeerID) int {
	if x.questions.ListedBy(peer) {
		return questionMax
	}
	return batchMax
}

func (f *reconstruction) ask(peer p2p.PeerID, places []uint16) {
	stream := f.narrowQuestions
	if f.questions.ListedBy(peer) {
		stream = f.questions
	}
	stream.Send(peer, wire.MustMarshal(&question{Block: f.entry.block, Places: places}))
}

// withdrawQuestions stops the answers to large batches, which would take the line from the next block. It requires mu.
func (f *reconstruction) withdrawQuestions() {
	for peer, asked := range f.entry.plan.asked {
		if len(asked.places)-asked.brought > batchMax && f.config.Host.Connected(peer) {
			f.ask(peer, nil)
		}
	}
}

// sources lists the block's sender, then the peers that this node chose, and then its callers, who can be anyone.
func (f *reconstruction) sources() (peers []p2p.PeerID) {
	if f.config.Host.Connected(f.job.Sender) {
		peers = append(peers, f.job.Sender)
	}
	remotes := f.config.Host.Remotes()
	rand.Shuffle(len(remotes), func(i, j int) { remotes[i], remotes[j] = remotes[j], remotes[i] })
	for _, chosen := range []bool{true, false} {
		for _, remote := range remotes {
			if remote.Chosen == chosen && remote.ID != f.job.Sender {
				peers = append(peers, remote.ID)
			}
		}
	}
	return peers
}
