package httpapi

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/danielgtaylor/huma/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// genesisMs is in the past, since a client dates `now` by the real clock.
	genesisMs  = 1_700_000_000_000
	blockMs    = 2000
	difficulty = 64
	// The third mined block is terminal.
	threshold = 3*difficulty + 1
	opening   = 1_000_000
)

var (
	payerKey     = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	strangerKey  = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	payer        = ledger.AddressOf(payerKey)
	shop         = ledger.Address{3}
	maker        = ledger.Address{4}
	validatorKey = bls.KeyFromSeed([32]byte{5})
)

// node is a real chain and pool behind a listener, which is real unless the test is in a bubble.
// The test plays miner, consensus layer and clock.
type node struct {
	Chain *chain.Chain // The server has only its reader.
	*Server
	t       *testing.T
	url     string
	file    *network.File
	client  *http.Client
	nowMs   atomic.Uint64
	stepMs  atomic.Int64 // How far the time of day has been stepped.
	sleptMs atomic.Int64 // How long the monotonic clock has stood still.
	contact atomic.Pointer[engine.Contact]
	serial  atomic.Uint64
	spec    *huma.OpenAPI
	stop    context.CancelFunc
	disk    *vfs.MemFS
	version ledger.Version // Of the payloads that it proposes.

	returning bool // What its consensus layer says of itself.
}

type options struct {
	slow      bool
	legacy    bool
	limits    home.API
	retention time.Duration
	poolMax   int
	dashboard http.Handler
	extra     ledger.Amount // What the payer has beyond its opening balance.

	noticesPauses bool // The test then owes a SetPeering in each second that is not one.
}

// startNode returns a node that has not caught up.
func startNode(t *testing.T, change func(*options)) *node {
	o := options{limits: home.API{MemoryMB: 64}, poolMax: 1000}
	if change != nil {
		change(&o)
	}
	ends := sockets.OrSystem(p2ptest.Sockets())
	n := &node{t: t, version: ledger.NewestVersion, client: &http.Client{Transport: &http.Transport{DialContext: ends.DialContext}}, spec: describe(new(Server).routes())}
	n.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	n.nowMs.Store(genesisMs)
	now := clock.Clock(func() clock.Reading {
		at := int64(n.nowMs.Load())
		return clock.Reading{Wall: time.UnixMilli(at + n.stepMs.Load()), Mono: time.UnixMilli(at - n.sleptMs.Load())}
	})
	n.file = &network.File{Genesis: network.Genesis{
		TimeMs: genesisMs, Difficulty: difficulty, BlockTimeMs: blockMs, MinFee: 1,
		Accounts: []network.Account{{Address: payer, Balance: opening + o.extra}},
		Deposits: []ledger.StakeRequest{{Payer: payer, Amount: opening, Memo: bls.DepositMemo(validatorKey, [32]byte{}, payer)}},
	}}
	if !o.legacy {
		n.file.Handoff = &network.Handoff{Threshold: threshold, Beacon: &network.Beacon{
			Rules: network.DefaultRules(), Validators: []network.Validator{{Key: validatorKey.PublicKey(), Owner: payer, Stake: opening}},
		}}
		n.file.Handoff.Beacon.MinStake = opening
	}

	fs := vfs.NewCrashableMem()
	n.disk = fs
	db, err := disk.Open(disk.Config{Dir: "engine", FS: fs, Format: chain.Format, MemtableBytes: 1 << 20})
	n.check(err)
	var waiting *mempool.Pool
	ledgerChain, err := chain.Open(t.Context(), chain.Config{
		DB: db, Network: n.file, Clock: now, Retention: o.retention, PeeringRenewed: o.noticesPauses,
		OnHeadChange: func(move chain.HeadChange) { waiting.HeadMoved(move.Dropped, move.Added) },
	})
	n.check(err)
	waiting, err = mempool.Open(mempool.Config{ChainID: ledgerChain.ChainID(), MinFee: 1, Slow: func() bool { return o.slow }, TransfersMax: o.poolMax, Clock: now, FS: fs, Dir: "pool"}, ledgerChain)
	n.check(err)
	n.Chain = ledgerChain
	n.Server = New(Config{
		Chain: ledgerChain.Reader, Pool: waiting, Contact: n.contact.Load, Describe: func(*rest.Handoff) {},
		Revision: n.file.Revision, Files: func() rollcall.Files {
			day := rollcall.File{Name: "4-day", Settings: wire.Hash{1}}
			return rollcall.Files{Kept: []rollcall.File{day}, Wanted: day}
		},
		Dashboard: o.dashboard, Limits: o.limits, Clock: now, Logger: slog.New(failOnError{t}), Metrics: prometheus.NewRegistry(),
	})

	listener, err := ends.Listen(t.Context(), "tcp", "127.0.0.1:0")
	n.check(err)
	n.url = "http://" + listener.Addr().String()
	var ctx context.Context
	ctx, n.stop = context.WithCancel(t.Context())
	ended := make(chan error, 2)
	go func() { ended <- n.Serve(ctx, listener) }()
	go func() { ended <- ledgerChain.Run(ctx) }()
	t.Cleanup(func() {
		n.client.CloseIdleConnections()
		n.check(<-ended)
		n.check(<-ended)
		ledgerChain.Close()
		n.check(waiting.Close())
		n.check(db.Close())
	})
	n.eventually("the chain's first turn", func() bool { return !strings.Contains(ledgerChain.Status().Syncing.Text, "checking its chain") })
	return n
}

// failOnError makes the node's own failures fail the test, since a client sees them only as busy.
type failOnError struct{ t *testing.T }

func (f failOnError) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError
}
func (f failOnError) WithAttrs([]slog.Attr) slog.Handler { return f }
func (f failOnError) WithGroup(string) slog.Handler      { return f }

func (f failOnError) Handle(_ context.Context, record slog.Record) error {
	record.Attrs(func(a slog.Attr) bool { f.t.Errorf("%s: %s", record.Message, a); return true })
	return nil
}

// workNode has caught up, and is one block into the work era.
func workNode(t *testing.T, change func(*options)) *node {
	n := startNode(t, change)
	n.Chain.SetPeering(true, readiness.Reason{})
	n.mine()
	return n
}

// stakedNode has finalized its first payload, at height 4.
func stakedNode(t *testing.T, change func(*options)) *node {
	n := workNode(t, change)
	n.handOff()
	return n
}

func (n *node) handOff() {
	for n.Chain.Status().Terminal == nil {
		n.mine()
	}
	n.finalize(n.propose())
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) build(kind ledger.Kind, parent wire.Hash, withdrawals ...ledger.Withdrawal) *ledger.Block {
	n.t.Helper()
	request := builder.Request{Kind: kind, Parent: parent, TimeMs: n.nowMs.Add(blockMs), FeeAccount: maker, Withdrawals: withdrawals}
	if kind == ledger.KindStaked {
		request.Version = n.version
	}
	for _, transfer := range n.Pool.Candidates(request.TimeMs) {
		request.Candidates = append(request.Candidates, *transfer)
	}
	block, err := n.Chain.Build(request)
	n.check(err)
	if kind == ledger.KindWork {
		work.Search(&block.Header, 1<<32)
	}
	n.check(n.Chain.Import(block))
	return block
}

func (n *node) head() wire.Hash { return new(n.Chain.Head()).Hash() }

func (n *node) mine() *ledger.Block {
	block := n.build(ledger.KindWork, n.head())
	if n.file.Handoff != nil {
		n.choose(engineapi.ForkChoice{})
	}
	return block
}

func (n *node) propose(withdrawals ...ledger.Withdrawal) *ledger.Block {
	block := n.build(ledger.KindStaked, n.head(), withdrawals...)
	n.choose(engineapi.ForkChoice{Head: block.Header.Hash()})
	return block
}

func (n *node) finalize(block *ledger.Block) {
	header := beacon.Header{Slot: beacon.Slot(block.Header.Height), Payload: block.Header.Hash()}
	vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(1, 0)}
	root := vote.Statement.Root(beacon.NewID(n.Chain.ChainID(), n.file.Beacon()))
	vote.Signature = validatorKey.Sign(root[:])
	proof := wire.MustMarshal(&beacon.FinalityProof{Finalization: vote, Certified: header})
	n.choose(engineapi.ForkChoice{Head: n.head(), Finality: &ledger.Finality{Header: block.Header, Proof: proof}})
}

// idle finalizes the empty blocks after which all that is final now can be proved.
func (n *node) idle() {
	for head := n.Chain.Head(); n.Chain.Head().Height < head.RootHeight(); {
		n.finalize(n.propose())
	}
}

func (n *node) choose(choice engineapi.ForkChoice) {
	n.t.Helper()
	choice.LeaseUntilMs = n.nowMs.Load() + 2*blockMs
	choice.Returning = n.returning
	n.check(n.Chain.Choose(n.t.Context(), choice))
}

func (n *node) lapseLease() { n.nowMs.Add(2 * blockMs) }

func (n *node) sign(change func(*ledger.Transfer)) (ledger.Transfer, wire.Hash) {
	transfer := ledger.Transfer{Payee: shop, Amount: 10, Fee: 1, ExpiresAtMs: n.nowMs.Load() + 60_000}
	binary.BigEndian.PutUint64(transfer.Reference[:], n.serial.Add(1))
	if change != nil {
		change(&transfer)
	}
	id := transfer.Sign(n.Chain.ChainID(), payerKey)
	return transfer, id
}

// reply is an answer that has been checked against the OpenAPI description.
type reply struct {
	t      *testing.T
	call   string
	status int
	header http.Header
	body   []byte
}

func (n *node) get(path string) reply {
	return n.do(http.MethodGet, path, nil, http.Header{"Accept": {rest.AcceptRules()}})
}

func (n *node) post(transfer ledger.Transfer, query string) reply {
	body, _ := json.Marshal(transfer)
	return n.do(http.MethodPost, "/v1/transfers"+query, body, nil)
}

// do reports with Error and not Fatal, so that it can be called on any goroutine.
func (n *node) do(method, path string, body []byte, header http.Header) reply {
	r := reply{t: n.t, call: method + " " + path}
	request, err := http.NewRequest(method, n.url+path, bytes.NewReader(body))
	if err != nil {
		n.t.Error(err)
		return r
	}
	request.Header = header
	response, err := n.client.Do(request)
	if err != nil {
		n.t.Error(err)
		return r
	}
	defer response.Body.Close()
	r.status, r.header = response.StatusCode, response.Header
	if r.body, err = io.ReadAll(response.Body); err != nil {
		n.t.Error(err)
	}
	if op := n.operation(method, request.URL.EscapedPath()); op != nil {
		n.checkDocumented(op, r)
	} else if r.status >= 500 {
		n.t.Errorf("%s: %d %s", r.call, r.status, r.body)
	}
	return r
}

func (n *node) operation(method, path string) *huma.Operation {
	if item := n.spec.Paths[path]; item != nil {
		return map[string]*huma.Operation{http.MethodGet: item.Get, http.MethodPost: item.Post}[method]
	}
	given := strings.Split(path, "/")
	for template, item := range n.spec.Paths {
		wanted := strings.Split(template, "/")
		matches := len(wanted) == len(given)
		for i := 0; matches && i < len(wanted); i++ {
			matches = wanted[i] == given[i] || strings.HasPrefix(wanted[i], "{")
		}
		if matches {
			return map[string]*huma.Operation{http.MethodGet: item.Get, http.MethodPost: item.Post}[method]
		}
	}
	return nil
}

func (n *node) checkDocumented(op *huma.Operation, r reply) {
	documented := op.Responses[strconv.Itoa(r.status)]
	media, _, _ := strings.Cut(r.header.Get("Content-Type"), ";")
	if documented == nil || documented.Content[media] == nil {
		n.t.Errorf("%s: undocumented %d %s: %s", r.call, r.status, media, r.body)
		return
	}
	for name := range documented.Headers {
		if r.header.Get(name) == "" {
			n.t.Errorf("%s: %d without %s", r.call, r.status, name)
		}
	}
	schema := documented.Content[media].Schema
	if schema == nil || media == eventStream {
		return
	}
	var fields map[string]any
	if err := json.Unmarshal(r.body, &fields); err != nil {
		n.t.Errorf("%s: %v", r.call, err)
	}
	var result huma.ValidateResult
	huma.Validate(n.spec.Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, fields, &result)
	if len(result.Errors) > 0 {
		n.t.Errorf("%s: %s breaks its schema: %v", r.call, r.body, result.Errors)
	}
	if code, _ := fields["code"].(string); r.status >= 400 && !strings.Contains(", "+documented.Description+",", ", "+code+",") {
		n.t.Errorf("%s: the code %q is not documented for %d", r.call, code, r.status)
	}
}

func decode[T any](r reply, status int) (value T) {
	r.t.Helper()
	if err := json.Unmarshal(r.body, &value); err != nil || r.status != status {
		r.t.Fatalf("%s: want %d, got %d %s (%v)", r.call, status, r.status, r.body, err)
	}
	return value
}

func (r reply) wantProblem(status int, code rest.Code) {
	r.t.Helper()
	if problem := decode[rest.Problem](r, status); problem.Code != code || problem.Status != status || problem.Detail == "" {
		r.t.Errorf("%s: want %s, got %s", r.call, code, r.body)
	}
}

// wantStatus takes the status as "stage reason view", leaving out what must be absent.
func (r reply) wantStatus(status int, want string) {
	r.t.Helper()
	got := decode[rest.TransferStatus](r, status)
	words := []string{string(got.Status), got.Reason}
	if got.WouldDecline {
		words = append(words, "would_decline")
	}
	if got.Block != nil {
		words = append(words, string(got.Block.View))
	}
	final := got.Status == rest.Finalized || got.Status == rest.Rejected
	if strings.Join(strings.Fields(strings.Join(words, " ")), " ") != want || got.Final != final {
		r.t.Errorf("%s: want %q, got %s", r.call, want, r.body)
	}
}

func (n *node) eventually(what string, holds func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("never happened: %s", what)
		}
	}
}
