//go:build slow

package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Whole nodes, each with a real engine and a real consensus process, go through the handoff on a virtual clock. One of
// them mines and proposes blocks that are rightly sealed and signed, and odd in every other way.
func TestOddBlocksHarmNoHonestNode(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) { playOddBlocks(t, 1) })
}

// With this seed the hostile node also publishes the largest block that is valid, while an honest node is stopped.
func TestTheLargestOddBlockHarmsNoHonestNode(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) { playOddBlocks(t, 10) })
}

const (
	honestNodes = 4
	hostileKeys = 24
)

type wholeNode struct {
	dir          home.Home
	settings     home.Settings
	plug         *link.Plug
	engineFS, fs vfs.FS
	log          *slog.Logger

	chain               atomic.Pointer[chain.Chain]
	process             atomic.Pointer[process]
	engineHost, ownHost atomic.Pointer[p2p.Host]
	stop                func()
}

type oddWorld struct {
	*testing.T

	file     *network.File
	chainID  wire.Hash
	beaconID beacon.ID
	nodes    []*wholeNode // The last is hostile.
	payers   []ed25519.PrivateKey
	secrets  map[bls.PublicKey]*bls.SecretKey
	hostile  []*bls.SecretKey
	calm     atomic.Bool
	// largest has the hostile node's next block be as large as a valid one can be.
	largest atomic.Bool

	mu     sync.Mutex // Guards random and all below.
	random *rand.Rand
	past   []ledger.Transfer
	votes  []beacon.Vote
	hashes []wire.Hash

	tally  sync.Mutex
	counts map[string]int
	honest map[string]bool
}

var particulars = regexp.MustCompile(`[0-9a-f]{8,}|larch1\w+|12D3\w+|[0-9]+`)

func (w *oddWorld) count(what string) {
	what = particulars.ReplaceAllString(what, "#")
	w.tally.Lock()
	defer w.tally.Unlock()
	w.counts[what[:min(len(what), 170)]]++
}

type oddLog struct {
	w    *oddWorld
	node int
}

func (h oddLog) Enabled(_ context.Context, l slog.Level) bool { return l >= slog.LevelInfo }
func (h oddLog) WithAttrs([]slog.Attr) slog.Handler           { return h }
func (h oddLog) WithGroup(string) slog.Handler                { return h }
func (h oddLog) Handle(_ context.Context, r slog.Record) error {
	text, banned := r.Message, ""
	r.Attrs(func(a slog.Attr) bool {
		if text += " " + a.String(); a.Key == "peer" {
			banned = a.Value.String()
		}
		return true
	})
	if h.node == honestNodes || r.Level < slog.LevelWarn {
		return nil
	}
	h.w.count("log: " + text)
	h.w.tally.Lock()
	defer h.w.tally.Unlock()
	if r.Message == "banned a peer" && h.w.honest[banned] || r.Message == "halted" || r.Message == "stopped serving" {
		h.w.Errorf("node %d: %s", h.node, text)
	}
	return nil
}

func playOddBlocks(t *testing.T, seed uint64) {
	w := &oddWorld{
		T: t, random: rand.New(rand.NewPCG(seed, 1)), secrets: map[bls.PublicKey]*bls.SecretKey{},
		counts: map[string]int{}, honest: map[string]bool{},
	}
	nowMs := uint64(time.Now().UnixMilli())
	w.file = &network.File{Genesis: network.Genesis{TimeMs: nowMs, Difficulty: 200, BlockTimeMs: 1000, MinFee: ledger.Amount(seed % 2 * 20)}}
	for i := range 4 {
		w.payers = append(w.payers, ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(i + 1)}, 32)))
		account := network.Account{Address: ledger.AddressOf(w.payers[i]), Balance: ledger.Amount(1) << (62 - 12*i)}
		w.file.Genesis.Accounts = append(w.file.Genesis.Accounts, account)
	}
	keys := make([][]*bls.SecretKey, honestNodes+1)
	for i := range honestNodes + hostileKeys {
		secret, owner := bls.KeyFromSeed([32]byte{byte(i)}), ledger.AddressOf(w.payers[0])
		deposit := ledger.StakeRequest{Payer: owner, Amount: 2 * ledger.DepositMin}
		if i < honestNodes {
			deposit.Payer, deposit.Amount = ledger.Address{byte(i), 1}, 48*ledger.DepositMin
		} else {
			w.hostile, w.secrets[secret.PublicKey()] = append(w.hostile, secret), secret
		}
		deposit.Memo = bls.DepositMemo(secret, wire.Hash{}, deposit.Payer)
		w.file.Genesis.Deposits, keys[min(i, honestNodes)] = append(w.file.Genesis.Deposits, deposit), append(keys[min(i, honestNodes)], secret)
	}
	genesis := &network.Beacon{TimeMs: nowMs + 8000, Rules: network.Rules{
		SlotMs: 2000, EpochSlots: 2, MinStake: ledger.DepositMin, WithdrawalDelaySlots: 10,
		EraSlots: []uint64{0, 8, 16}[seed%3], NoticeSlots: 8,
		FirstVersion: ledger.NewestVersion.Number() - uint32(seed/2%2), // Half of the seeds change the rules on the way.
	}}
	genesis.Validators, genesis.Refunds = handoff.Derive(w.file, genesis.Rules, w.file.Genesis.Deposits)
	w.file.Handoff = &network.Handoff{Threshold: 200 * 45, Beacon: genesis}
	w.chainID = w.file.ChainID()
	w.beaconID = beacon.NewID(w.chainID, genesis)

	memory := link.NewMemory(link.Layout{})
	for i := range keys {
		address := netip.AddrFrom4([4]byte{40, byte(i), 0, 1})
		n := &wholeNode{
			dir: home.Home(t.TempDir()), settings: home.DefaultSettings(), engineFS: vfs.NewMem(), fs: vfs.NewMem(),
			plug: memory.Plug(link.Owner{Address: address, Delay: 20 * time.Millisecond}), log: slog.New(oddLog{w: w, node: i}),
		}
		n.settings.API.Listen, n.settings.Consensus.AdminListen = fmt.Sprintf("%s:%d", address, 8000+i), ""
		n.settings.Engine.P2P = home.P2P{Listen: fmt.Sprintf("/ip4/%s/tcp/%d", address, 8100+i), Peers: 8, TestNetwork: true}
		n.settings.Consensus.P2P = home.P2P{Listen: fmt.Sprintf("/ip4/%s/tcp/%d", address, 8200+i), Peers: 8, TestNetwork: true}
		password, err := n.dir.Password()
		w.must(err)
		w.must(signing.SaveNew(n.dir, keys[i], password, keystore.Cheap))
		w.must(home.WriteNetwork(n.dir.NetworkFile(), w.file))
		w.nodes = append(w.nodes, n)
	}
	for i := range w.nodes {
		w.start(i)
	}
	for round := range 5 {
		time.Sleep(40 * time.Second)
		i := int(time.Now().Unix()/40) % honestNodes
		w.nodes[i].stop()
		w.largest.Store(seed%10 == 0 && round == 2)
		time.Sleep(time.Duration((seed+1)%4) * 5 * time.Second)
		w.start(i)
	}
	w.calm.Store(true)
	time.Sleep(20 * time.Second)
	for i, n := range w.nodes[:honestNodes] {
		status, view := n.chain.Load().Status(), n.process.Load().node.Load().driver.View()
		if status.Finalized == nil || status.Finalized.TimeMs+15_000 < uint64(time.Now().UnixMilli()) || status.Halted != "" {
			t.Errorf("node %d has no recent finality: %s; %s", i, status.Syncing, view.Syncing)
		} else if i == 0 {
			t.Logf("height %d, position %s, %s", status.Finalized.Height, view.Position, status.Head.Version)
		}
	}
	w.tally.Lock()
	defer w.tally.Unlock()
	for _, what := range slices.Sorted(maps.Keys(w.counts)) {
		t.Logf("%5d %s", w.counts[what], what)
	}
}

func (w *oddWorld) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *oddWorld) start(i int) {
	n := w.nodes[i]
	settings := n.settings
	for _, other := range w.nodes {
		if host := other.engineHost.Load(); host != nil && other != n {
			settings.Engine.P2P.Boot = append(settings.Engine.P2P.Boot, host.Address())
			settings.Consensus.P2P.Boot = append(settings.Consensus.P2P.Boot, other.ownHost.Load().Address())
		}
	}
	n.engineHost.Store(nil)
	n.ownHost.Store(nil)
	engine := execution.Config{
		Home: n.dir, Settings: settings, Logger: n.log, FS: n.engineFS, Sockets: n.plug, OnNetwork: n.engineHost.Store,
		Mine: func(ctx context.Context, c miner.Chain) {
			n.chain.Store(c.(interface{ Chain() *chain.Chain }).Chain())
			if i == honestNodes {
				w.mine(ctx, c)
			} else {
				miner.Run(ctx, c, 40, n.log)
			}
		},
		WrapEngine: func(inner engineapi.Engine) engineapi.Engine { return oddEngine{inner, w, i} },
	}
	config := Config{Home: n.dir, Settings: settings, Logger: n.log, FS: n.fs, Sockets: n.plug, OnNetwork: n.ownHost.Store}
	if i == honestNodes {
		config.WrapOutbox = func(inner Outbox) Outbox { return oddOutbox{inner, w} }
	}
	stopEngine := p2ptest.Start(w, func(ctx context.Context) error { return execution.Run(ctx, engine) })
	n.process.Store(&process{Config: config})
	stop := p2ptest.Start(w, n.process.Load().run)
	n.stop = func() { n.chain.Store(nil); time.Sleep(time.Millisecond); stop(); stopEngine() }
	p2ptest.Await(w, "the node listens", func() bool { return n.ownHost.Load() != nil && n.engineHost.Load() != nil })
	w.tally.Lock()
	defer w.tally.Unlock()
	w.honest[n.ownHost.Load().ID().String()], w.honest[n.engineHost.Load().ID().String()] = i < honestNodes, i < honestNodes
}

// oddEngine holds an honest engine to giving verdicts, and has the hostile one build odd but valid payloads.
type oddEngine struct {
	engineapi.Engine

	w *oddWorld
	i int
}

func (e oddEngine) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	statuses, err := e.Engine.NewPayloads(ctx, payloads)
	if size := wire.MustSize(payloads[0]); size > 1<<20 {
		e.w.Logf("engine %d was sent a payload of %d bytes, dated %d ms ago", e.i, size, uint64(time.Now().UnixMilli())-payloads[0].Header.TimeMs)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, chain.ErrClosed) {
		e.w.Errorf("engine %d gave no verdict: %v", e.i, err)
	}
	for _, status := range statuses {
		e.w.count(fmt.Sprintf("verdict: %s %s", status.Verdict, status.Reason))
	}
	return statuses, err
}

func (e oddEngine) GetPayload(ctx context.Context, r engineapi.PayloadRequest) (*ledger.Block, error) {
	if e.i < honestNodes || e.w.calm.Load() {
		return e.Engine.GetPayload(ctx, r)
	}
	request := e.w.oddRequest(builder.Request{
		Kind: ledger.KindStaked, Version: r.Version, Parent: r.Parent, TimeMs: r.TimeMs, Withdrawals: r.Withdrawals,
	})
	if e.w.largest.Load() {
		request.Candidates = make([]ledger.Transfer, ledger.TransfersMax)
		for i := range request.Candidates {
			t := &request.Candidates[i]
			*t = ledger.Transfer{Payee: ledger.Address{byte(i), byte(i >> 8)}, Amount: 1, Fee: 20, ExpiresAtMs: r.TimeMs + 9000}
			t.Memo = make([]byte, ledger.MemoBytesMax)
			t.Sign(e.w.chainID, e.w.payers[1])
		}
	}
	return e.w.nodes[e.i].chain.Load().Build(request)
}

func oneOf[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

func (w *oddWorld) oddAddress() ledger.Address {
	r := w.random
	return oneOf(r, ledger.Address{}, ledger.StakingAccount, ledger.BurnAccount, ledger.AddressOf(oneOf(r, w.payers...)),
		ledger.AddressOf(w.payers[3]), ledger.Address{byte(r.IntN(256)), byte(r.IntN(256))})
}

// oddRequest offers the builder odd transfers. It leaves out those that the rules refuse.
func (w *oddWorld) oddRequest(request builder.Request) builder.Request {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.random
	request.FeeAccount = w.oddAddress()
	for range oneOf(r, 0, 1, 2, 5, 5, 20, 20, 128, 129, 300) {
		key := oneOf(r, w.payers...)
		t := ledger.Transfer{
			Payee: w.oddAddress(), Amount: oneOf[ledger.Amount](r, 1, 1, 7, ledger.DepositMin, 1<<26, math.MaxUint64-20, 1<<63),
			Fee:         oneOf[ledger.Amount](r, 0, 2, 20, 20, 20, 20, 1<<20),
			ExpiresAtMs: request.TimeMs + oneOf[uint64](r, 0, 1, 250, 750, 2000, 9000, ledger.LifetimeMaxMs),
			Memo:        make([]byte, oneOf(r, 0, 0, 1, 144, 160)), Reference: ledger.Reference{byte(r.IntN(256)), byte(r.IntN(256))},
		}
		switch secret := bls.KeyFromSeed([32]byte{byte(honestNodes + r.IntN(hostileKeys+4))}); r.IntN(60) {
		case 0, 1:
			t.Payee, t.Amount, t.Memo = ledger.StakingAccount, ledger.DepositMin, bls.DepositMemo(secret, w.chainID, ledger.AddressOf(key))
		case 2:
			exit := registry.Exit(ledger.AddressOf(key), secret.PublicKey())
			t.Payee, t.Memo = exit.Payee, exit.Memo
		}
		t.Sign(w.chainID, key)
		if len(w.past) > 0 && r.IntN(10) == 0 {
			t = oneOf(r, w.past...)
		}
		request.Candidates, w.past = append(request.Candidates, t), append(w.past[max(len(w.past)-500, 0):], t)
	}
	return request
}

type mutableField struct {
	value reflect.Value
	limit int
	name  string
}

func collectFields(v reflect.Value, limit int, name string, r *rand.Rand, into *[]mutableField) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			field := v.Type().Field(i)
			limit, _ := strconv.Atoi(field.Tag.Get("ssz-max"))
			collectFields(v.Field(i), limit, field.Name, r, into)
		}
	case reflect.Pointer:
		if !v.IsNil() {
			collectFields(v.Elem(), limit, name, r, into)
		}
	case reflect.Slice:
		*into = append(*into, mutableField{v, limit, name}, mutableField{v, limit, name})
		if v.Len() > 0 {
			collectFields(v.Index(r.IntN(v.Len())), 0, name, r, into)
		}
	default:
		*into = append(*into, mutableField{v, limit, name})
	}
}

// mutate sets one field of a structure to an odd value. It requires mu.
func (w *oddWorld) mutate(pointer any) {
	r := w.random
	var places []mutableField
	collectFields(reflect.ValueOf(pointer).Elem(), 0, "", r, &places)
	place := oneOf(r, places...)
	switch v := place.value; v.Kind() {
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Array:
		other := oneOf(r, places...).value
		switch {
		case v.Type() == reflect.TypeFor[ledger.Address]():
			v.Set(reflect.ValueOf(w.oddAddress()))
		case v.Type() == reflect.TypeFor[wire.Hash]() && len(w.hashes) > 0 && r.IntN(2) == 0:
			v.Set(reflect.ValueOf(oneOf(r, w.hashes...)))
		case other.Type() == v.Type():
			v.Set(other)
		case r.IntN(2) == 0:
			v.SetZero()
		default:
			v.Index(r.IntN(v.Len())).SetUint(uint64(r.IntN(256)))
		}
	case reflect.Slice:
		size := min(oneOf(r, 0, 1, 2, max(v.Len()-1, 0), v.Len()+1, v.Len()+1, place.limit, 129), place.limit)
		if size > 8192 && r.IntN(20) > 0 {
			size = 300
		}
		resized := reflect.MakeSlice(v.Type(), size, size)
		for i := 0; i < size && v.Len() > 0; i++ {
			resized.Index(i).Set(v.Index(i % v.Len()))
		}
		v.Set(resized)
	default:
		was, most := v.Uint(), uint64(math.MaxUint64)>>(64-v.Type().Bits())
		v.SetUint(most & oneOf(r, 0, 1, 2, was+1, was+1, was-1, was-1, was+8, most, most-1, most/2, most/2+1, 1<<35, 1<<35-1, 64, 65))
	}
}

func deepCopy[T any](value *T) *T {
	copied := new(T)
	if err := wire.Unmarshal(wire.MustMarshal(value), copied); err != nil {
		panic(err)
	}
	return copied
}

// oddLedgerBlock changes a block, and makes its signatures and commitments true again. It requires mu.
func (w *oddWorld) oddLedgerBlock(valid *ledger.Block) *ledger.Block {
	block, r := deepCopy(valid), w.random
	inBody := r.IntN(2) == 0
	for range 1 + r.IntN(2) {
		if inBody {
			w.mutate(&block.Body)
		} else {
			w.mutate(&block.Header)
		}
	}
	if body := &block.Body; inBody {
		for i := range body.Transfers[:min(len(body.Transfers), 300)] {
			t := &body.Transfers[i]
			key := slices.IndexFunc(w.payers, func(key ed25519.PrivateKey) bool { return ledger.AddressOf(key) == t.Payer })
			if key >= 0 && i < len(valid.Body.Transfers) && t.Signature == valid.Body.Transfers[i].Signature &&
				t.ID(w.chainID) != valid.Body.Transfers[i].ID(w.chainID) {
				t.Sign(w.chainID, w.payers[key])
			}
		}
		if r.IntN(4) > 0 {
			body.Outcomes = append(body.Outcomes, make([]ledger.Outcome, len(body.Transfers))...)[:len(body.Transfers)]
		}
		if len(body.Outcomes) >= len(body.Transfers) {
			block.CommitBody(body.IDs(w.chainID))
		}
	}
	block.Header.BodyHash = block.Body.Hash()
	return block
}

// compare gives a ledger block to all the honest engines. Those that hold its parent must agree, and give a verdict.
func (w *oddWorld) compare(block *ledger.Block) {
	var valid, invalid error
	for _, n := range w.nodes[:honestNodes] {
		c := n.chain.Load()
		if c == nil {
			continue
		}
		parent, held := c.Header(block.Header.Parent)
		err := c.Import(deepCopy(block))
		w.count(fmt.Sprintf("import %s: %v", block.Header.Kind, err))
		switch {
		case err == nil && block.Header.Kind == ledger.KindStaked:
			valid = fmt.Errorf("valid on %s", parent.Ref())
		case errors.Is(err, blocktree.ErrInvalid):
			invalid = err
		case err == nil, blocktree.IsRefusal(err), errors.Is(err, chain.ErrClosed), errors.Is(err, blocktree.ErrFuture), !held,
			errors.Is(err, ledger.ErrWrongBody),
			strings.Contains(err.Error(), "over a year ahead"):
		default:
			w.Errorf("no verdict on %s: %v", block.Header.Ref(), err)
		}
	}
	if valid != nil && invalid != nil {
		w.Errorf("engines disagree: %v; %v", valid, invalid)
	}
}

func (w *oddWorld) mine(ctx context.Context, m miner.Chain) {
	c := w.nodes[honestNodes].chain.Load()
	for ctx.Err() == nil && c.Status().Finalized == nil {
		time.Sleep(700 * time.Millisecond)
		parent := c.Head()
		if terminal := c.Status().Terminal; terminal != nil {
			parent, _ = c.Header(terminal.Parent)
		}
		w.mu.Lock()
		back, timeMs := oneOf(w.random, 0, 0, 1, 1, 1, 2, 5), uint64(time.Now().UnixMilli())
		timeMs = oneOf(w.random, timeMs, timeMs, 0, timeMs+1500, timeMs+5000)
		w.mu.Unlock()
		for range back {
			if older, held := c.Header(parent.Parent); held {
				parent = older
			}
		}
		valid, err := c.Build(w.oddRequest(builder.Request{Kind: ledger.KindWork, Parent: parent.Hash(), TimeMs: timeMs}))
		if err != nil {
			continue
		}
		for i := range 6 {
			w.mu.Lock()
			block := w.oddLedgerBlock(valid)
			if i == 5 && w.random.IntN(2) == 0 {
				block = valid
			}
			w.mu.Unlock()
			header := &block.Header
			if header.Kind == ledger.KindWork {
				work.Search(header, 1<<14)
			}
			w.mu.Lock()
			w.hashes = append(w.hashes, header.Hash())
			w.mu.Unlock()
			relayable := header.Kind == ledger.KindWork && header.Parent == parent.Hash() &&
				headers.CheckAlone(header, header.Hash()) == nil && headers.CheckChild(&parent, header, 1000) == nil
			if relayable && i >= 4 {
				w.count("mined and published")
				_ = m.Publish(ctx, block)
			} else if header.Kind != ledger.KindWork || header.Signal == valid.Header.Signal && header.Nonce == valid.Header.Nonce || i == 0 {
				w.compare(block)
			}
		}
	}
}

type oddOutbox struct {
	Outbox

	w *oddWorld
}

// stateAfter replays the hostile node's own chain.
func (w *oddWorld) stateAfter(n *node, hash wire.Hash) (*registry.State, beacon.Header) {
	if final := n.driver.View().Finalized; final.Header.Hash() == hash {
		return final.State, final.Header
	}
	block := n.store.Block(hash)
	if block == nil {
		return nil, beacon.Header{}
	}
	state, parent := w.stateAfter(n, block.Header.Parent)
	if state != nil {
		state, _ = n.rules.Apply(state, parent.Ref(), block)
	}
	return state, block.Header
}

func (o oddOutbox) PublishBlock(own *beacon.Block) {
	w := o.w
	n := w.nodes[honestNodes].process.Load().node.Load()
	state, parent := w.stateAfter(n, own.Header.Parent)
	if w.calm.Load() || state == nil {
		o.Outbox.PublishBlock(own)
		return
	}
	verifier, published := n.driver.View().Verifier, own
	if payload := own.Payload(); payload != nil && len(payload.Body.Transfers) == ledger.TransfersMax {
		w.largest.Store(false)
		published = w.withLargestEvidence(n, own, state, &parent)
		_, err := verifier.Block(published)
		w.Logf("published a block of %d bytes at height %d (%v)", wire.MustSize(published), payload.Header.Height, err)
		o.Outbox.PublishBlock(published)
		return
	}
	for range 8 {
		w.mu.Lock()
		block := w.oddBeaconBlock(n, own, state, &parent)
		keep := w.random.IntN(3) == 0
		w.mu.Unlock()
		if payload := block.Payload(); payload != nil && block.Header.Payload != own.Header.Payload {
			go w.compare(payload)
		}
		_, err := verifier.Block(block)
		if w.count(fmt.Sprintf("verifier: %v", err)); err == nil && keep && w.secrets[block.Header.Proposer] != nil {
			published = block
		}
	}
	o.Outbox.PublishBlock(published)
}

func (w *oddWorld) signAs(list *beacon.Committee, signers beacon.Bitmap, root wire.Hash) (signature bls.Signature) {
	var secrets []*bls.SecretKey
	for i := range signers.All() {
		if i < list.Size() && w.secrets[list.Members[i].Key] != nil {
			secrets = append(secrets, w.secrets[list.Members[i].Key])
		}
	}
	if len(secrets) > 0 {
		signature = bls.SumSecretKeys(secrets).Sign(root[:])
	}
	return signature
}

// oddBeaconBlock signs with none but the attacker's own keys. It requires mu.
func (w *oddWorld) oddBeaconBlock(n *node, own *beacon.Block, state *registry.State, parent *beacon.Header) *beacon.Block {
	block, r := deepCopy(own), w.random
	if certificate := own.Certificate(); certificate != nil {
		w.votes = append(w.votes, *certificate)
	}
	w.hashes = append(w.hashes, own.Header.Parent, own.Header.Payload, parent.Payload, parent.Parent)
	key := oneOf(r, w.hostile...).PublicKey()
	header, body := &block.Header, &block.Body
	switch r.IntN(9) {
	case 0, 1, 2:
		if payload := block.Payload(); payload != nil {
			block.Payloads[0] = *w.oddLedgerBlock(payload)
			break
		}
		c := w.nodes[honestNodes].chain.Load()
		head := c.Head()
		block.Payloads = []ledger.Block{{Header: ledger.Header{
			Kind: ledger.KindStaked, Version: head.Version, Parent: oneOf(r, head.Hash(), head.Parent, oneOf(r, w.hashes...), wire.Hash{1}),
			Height: head.Height + 1, TimeMs: n.slots.TurnStartMs(header.Turn()), TotalWork: oneOf(r, head.TotalWork, w.file.Handoff.Threshold),
		}, Body: ledger.Body{Withdrawals: state.Withdrawals()}}}
		block.Payloads[0].CommitBody(nil)
	case 3:
		w.mutate(header)
	case 4:
		a := beacon.Header{Proposer: key, Slot: header.Slot - beacon.Slot(r.IntN(2)), Position: header.Position}
		w.mutate(&a)
		b := a
		w.mutate(&b)
		evidence := beacon.Evidence{Headers: []beacon.SignedHeader{{Header: a}, {Header: b}}}
		for i := range evidence.Headers {
			root := evidence.Headers[i].Header.Root(w.beaconID)
			evidence.Headers[i].Signature = w.secrets[key].Sign(root[:])
		}
		body.Evidence = slices.Repeat([]beacon.Evidence{evidence}, 1+r.IntN(2))
	case 5:
		committee := oneOf(r, state.Committees()...)
		var evidence beacon.Evidence
		if r.IntN(2) == 0 {
			set := beacon.Set{Era: committee.Era, Members: []beacon.Member{{Key: key, Stake: 1}, {Key: bls.PublicKey{1}, Stake: 1}}}
			w.mutate(&set)
			evidence.Sets, committee = []beacon.Set{set}, &beacon.Committee{Set: set}
		}
		signers := beacon.NewBitmap(committee.Size())
		if i := slices.IndexFunc(committee.Members, func(m beacon.Member) bool { return m.Key == key }); i >= 0 {
			signers.Add(i)
		}
		vote := beacon.Vote{Statement: beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Era: committee.Era}, Block: wire.Hash{1}}, Signers: signers}
		w.mutate(&vote)
		evidence.Votes = []beacon.Vote{vote, *deepCopy(&vote)}
		if evidence.Votes[1].Statement.Block[5]++; r.IntN(3) == 0 {
			w.mutate(&evidence)
		}
		for i := range evidence.Votes {
			evidence.Votes[i].Signature = w.signAs(committee, evidence.Votes[i].Signers, evidence.Votes[i].Statement.Root(w.beaconID))
		}
		body.Evidence = slices.Repeat([]beacon.Evidence{evidence}, 1+r.IntN(2))
	case 6:
		body.Signs = nil
		for range 1 + r.IntN(4) {
			sign := beacon.SignOfLife{Ready: r.IntN(2) == 0}
			list := state.Newest()
			sign.Era, sign.Signers = list.Era, list.Pick([]bls.PublicKey{oneOf(r, w.hostile...).PublicKey()})
			if r.IntN(3) == 0 {
				w.mutate(&sign)
			}
			sign.Signature = w.signAs(list, sign.Signers, sign.Root(w.beaconID, list))
			body.Signs = append(body.Signs, sign)
		}
	case 7:
		if len(w.votes) > 0 {
			old := []beacon.Vote{oneOf(r, w.votes[max(len(w.votes)-4, 0):]...)}
			if r.IntN(2) == 0 {
				block.Notarizations = old
			} else {
				body.Closings, block.Notarizations, header.Position = old, nil, old[0].Statement.Position.NextEra()
			}
			// It tries every rank, and none, for one that it was drawn for.
			for _, rank := range r.Perm(beacon.Ranks + 1) {
				if header.Rank = beacon.Rank(rank); w.secrets[state.Proposer(n.rules, header.Duty())] != nil {
					break
				}
			}
		}
	default:
		w.mutate(block)
	}
	return w.signed(n, block, own, state, parent)
}

func (w *oddWorld) withLargestEvidence(n *node, own *beacon.Block, state *registry.State, parent *beacon.Header) *beacon.Block {
	block, set := deepCopy(own), beacon.Set{Era: parent.Position.Era, Members: make([]beacon.Member, beacon.MembersMax)}
	for i := range set.Members {
		set.Members[i] = beacon.Member{Key: bls.PublicKey{byte(i), byte(i >> 8)}, Stake: 1}
	}
	for _, v := range state.Validators() {
		if w.secrets[v.Key] != nil && v.Stage == registry.Active {
			set.Members[0].Key = v.Key
		}
	}
	evidence := beacon.Evidence{Sets: []beacon.Set{set}}
	for i := range byte(2) {
		statement := beacon.Statement{Kind: beacon.Finalize, Position: parent.Position, Block: wire.Hash{1, i}}
		vote := beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(beacon.MembersMax, 0)}
		vote.Signature = w.signAs(&beacon.Committee{Set: set}, vote.Signers, statement.Root(w.beaconID))
		evidence.Votes = append(evidence.Votes, vote)
	}
	block.Body.Evidence = []beacon.Evidence{evidence, evidence}
	return w.signed(n, block, own, state, parent)
}

// signed makes true the hashes, the state root and the signatures of a changed copy of the attacker's own block.
func (w *oddWorld) signed(n *node, block, own *beacon.Block, state *registry.State, parent *beacon.Header) *beacon.Block {
	header, body := &block.Header, &block.Body
	if due := state.Proposer(n.rules, header.Duty()); w.secrets[due] != nil {
		header.Proposer = due
	}
	secret := w.secrets[header.Proposer]
	if secret == nil {
		return block
	}
	if header.Payload = (wire.Hash{}); block.Payload() != nil {
		header.Payload = block.Payload().Header.Hash()
	}
	if header.Duty() != own.Header.Duty() {
		root := beacon.RevealRoot(w.beaconID, header.Duty())
		body.Reveal = secret.Sign(root[:])
	}
	header.BodyHash = body.Hash()
	// Apply's caller has checked that a closing is one.
	if len(body.Closings) == 0 || state.Next() != nil {
		if after, err := n.rules.Apply(state, parent.Ref(), block); err == nil && header.StateRoot == own.Header.StateRoot {
			if header.StateRoot = after.Root(); after.Next() != nil && after.Next() != state.Next() {
				header.Boundary = beacon.Boundary{Slot: after.Next().AnchorSlot, NextSet: after.Next().Hash()}
			}
		}
	}
	root := header.Root(w.beaconID)
	block.Signature = secret.Sign(root[:])
	return block
}
