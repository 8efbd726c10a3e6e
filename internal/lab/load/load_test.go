package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// serve starts a node in a bubble, and returns its URL. On the real clock, a machine that stalled would make a merchant give up.
func serve(t *testing.T, handle http.HandlerFunc) string {
	t.Helper()
	listener, err := p2ptest.Sockets().Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := http.Server{Handler: handle}
	go func() { _ = node.Serve(listener) }()
	t.Cleanup(func() { _ = node.Close() })
	return "http://" + listener.Addr().String()
}

func merchants(t *testing.T, urls []string) *Merchants {
	t.Helper()
	s, err := scenario.Parse([]byte(`name = "x"
run_until = "start+10s"
network = { nodes = 3, validators = 1, validator_nodes = 1, miners = 1, accounts = 1000, merchants = 100, work_block_time = "1s", handoff_after = "1s" }
load = [{ rate = 500, conflict_share = 0.1, invalid_share = 0.2, reads_per_transfer = 0 }]`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, 1)
	if err != nil {
		t.Fatal(err)
	}
	past := make(chan struct{})
	close(past)
	client := observe.NewClientOver(p2ptest.Sockets(), urls)
	t.Cleanup(client.Close)
	return New(Config{
		Plan: p, Accounts: p.Accounts(), GenesisMs: 1e12,
		Client: client, Archive: observe.NewArchive(client, true), Terminal: past, Finality: past,
	})
}

func TestArrivalsHaveTheRateAndMixAskedFor(t *testing.T) {
	const arrivals = 2000
	source := newSource(merchants(t, []string{""}), 0)
	kinds, conflicts := map[string]int{}, map[string]int{}
	var span time.Duration
	for range arrivals {
		span += source.gap()
		for _, p := range source.arrive(time.Now()) {
			p.sign(wire.Hash{}, 1e12)
			var sent ledger.Transfer
			valid := json.Unmarshal(p.body, &sent) == nil && sent.Check() == nil &&
				sent.Verify(sent.ID(wire.Hash{})) && sent.LiveAt(uint64(p.ArrivalMs))
			if valid == (p.Kind == record.Invalid) {
				t.Fatalf("a transfer of kind %s, flaw %q, has validity %v", p.Kind, p.Flaw, valid)
			}
			if kinds[p.Kind]++; p.Kind == record.Conflict {
				conflicts[p.Payer]++
			}
		}
	}
	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.15 }
	if !near(span.Seconds(), arrivals/500) || !near(float64(kinds[record.Invalid]), 0.2*arrivals) || !near(float64(len(conflicts)), 0.1*arrivals) {
		t.Errorf("%d arrivals took %v, and were %v", arrivals, span, kinds)
	}
	if kinds[record.Conflict] != 2*len(conflicts) {
		t.Errorf("%d conflicting transfers had %d payers", kinds[record.Conflict], len(conflicts))
	}
}

func TestZipfFavoursTheFirstRanksByItsExponent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, exponent := range []float64{0, 0.8, 2.5} {
		z, counts := newZipf(4, exponent), make([]float64, 4)
		for range 100_000 {
			counts[z.draw(random)]++
		}
		if got := math.Log2(counts[0] / counts[1]); math.Abs(got-exponent) > 0.05 {
			t.Errorf("exponent %v came out as %v", exponent, got)
		}
	}
}

func TestAMerchantFailsOverUntilAnAnswerIsFinal(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		answering := func(status int, body string) string {
			return serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(status)
				fmt.Fprint(w, body)
			})
		}
		syncing := answering(http.StatusServiceUnavailable, `{"code": "syncing"}`)
		sound := answering(http.StatusOK, `{"status": "finalized", "final": true}`)
		m := merchants(t, []string{"http://127.0.0.1:0", syncing, sound}) // Nothing listens on port 0.
		for entry := range 2 {
			p := newSource(m, 0).draw(time.Now().Add(-time.Hour))
			p.entry = entry
			m.pay(context.Background(), p)
			first, outcome := p.Answers[0], p.Outcome()
			if first.Node != entry || first.Final || first.Code != []string{"", "syncing"}[entry] || outcome == nil || outcome.Node != 2 {
				t.Errorf("entering at %d, the answers were %+v", entry, p.Answers)
			}
		}
		if m.traffic[0].Late != 2 {
			t.Errorf("%d of 2 transfers sent an hour after their time were counted late", m.traffic[0].Late)
		}
	})
}

func TestAMerchantWhoHasWaitedLongStillNoticesAnOutcomeSoon(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		plug := link.NewMemory(link.Layout{}).Plug(link.Owner{Address: netip.MustParseAddr("40.0.0.1"), Delay: time.Millisecond})
		defer plug.Unplug()
		listener, err := plug.Listen(t.Context(), "tcp", "40.0.0.1:80")
		if err != nil {
			t.Fatal(err)
		}
		finalAt := time.Now().Add(time.Second)
		node := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if time.Now().Before(finalAt) {
				http.Error(w, `{"code": "past_expiry"}`, http.StatusConflict)
				return
			}
			fmt.Fprint(w, `{"status": "rejected", "reason": "expired", "final": true}`)
		})}
		go func() { _ = node.Serve(listener) }()
		defer node.Close()

		m := merchants(t, []string{""})
		m.Client = observe.NewClientOver(plug, slices.Repeat([]string{"http://40.0.0.1:80"}, len(m.Plan.Nodes)))
		defer m.Client.Close()
		p := newSource(m, 0).draw(time.Now().Add(-time.Hour))
		p.sign(m.ChainID, m.GenesisMs)
		m.pursue(t.Context(), p)
		if late := time.Since(finalAt); p.Outcome() == nil || late > 30*time.Second {
			t.Errorf("the outcome %+v was noticed %v late", p.Outcome(), late)
		}
	})
}

func TestManyPayersAreAllFundedAndAFewAreVeryBusy(t *testing.T) {
	const payers, draws = 200_000, 20_000
	m := merchants(t, []string{""})
	m.Plan.Network.Payers = payers
	m.Accounts = m.Plan.Accounts()
	if err := m.Plan.NetworkFile(m.Accounts, time.Now()).Check(); err != nil || len(m.Accounts.Payers) != payers {
		t.Fatalf("%d payers: %v", len(m.Accounts.Payers), err)
	}
	source, sent := newSource(m, 0), map[int]int{}
	for range draws {
		sent[source.drawPayer()]++
	}
	if len(sent) < draws*8/10 || min(sent[0], sent[3]) < draws/50 {
		t.Errorf("%d transfers had %d payers, of whom two busy ones sent %d and %d", draws, len(sent), sent[0], sent[3])
	}
}

func TestPayersInTurnPayOnceUntilAllHave(t *testing.T) {
	m := merchants(t, []string{""})
	m.Plan.Network.PayersInTurn = true
	sources, seen := []*source{newSource(m, 0), newSource(m, 0)}, map[int]bool{}
	for i := range m.Accounts.Payers {
		seen[sources[i%2].drawPayer()] = true
	}
	if len(seen) != len(m.Accounts.Payers) {
		t.Errorf("%d transfers had %d payers", len(m.Accounts.Payers), len(seen))
	}
}
