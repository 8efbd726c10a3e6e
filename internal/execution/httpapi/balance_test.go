package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// proxy passes on to the node all calls that intercept does not answer.
func (n *node) proxy(intercept func(http.ResponseWriter, *http.Request) (answered bool)) string {
	target, _ := url.Parse(n.url)
	honest := httputil.NewSingleHostReverseProxy(target)
	honest.Transport = n.client.Transport
	listener, err := sockets.OrSystem(p2ptest.Sockets()).Listen(n.t.Context(), "tcp", "127.0.0.1:0")
	n.check(err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			honest.ServeHTTP(w, r)
		}
	})}}
	server.Start()
	n.t.Cleanup(server.Close)
	return server.URL
}

// liar passes all calls on to the node, but those about accounts.
func (n *node) liar(proof rest.BalanceProof) string {
	return n.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.HasSuffix(r.URL.Path, "/proof"):
			_ = json.NewEncoder(w).Encode(proof)
		case strings.HasPrefix(r.URL.Path, "/v1/accounts/"):
			_ = json.NewEncoder(w).Encode(rest.Account{Balance: 1e6, Block: rest.BlockRef{View: rest.ViewFinalized}})
		default:
			return false
		}
		return true
	})
}

// merchantOf states an age, since no block comes unless the test makes it.
func (n *node) merchantOf(urls ...string) *merchant.Client {
	now := func() time.Time { return time.UnixMilli(0) } // The beacon chain of the harness begins in 1970.
	c, err := merchant.New(merchant.Config{URLs: urls, HTTP: n.client, Network: n.file, Now: now, MaxAge: 3 * time.Minute})
	n.check(err)
	return c
}

func (n *node) accountAmong(address ledger.Address, at rest.View, urls ...string) (rest.Account, error) {
	return n.merchantOf(urls...).Account(n.t.Context(), address, at)
}

// goingOn passes all calls on to the node. Its chain goes on while one waits for a height to be proved.
func (n *node) goingOn() string {
	return n.proxy(func(_ http.ResponseWriter, r *http.Request) bool {
		n.goOnFor(r)
		return false
	})
}

func (n *node) goOnFor(r *http.Request) {
	least, _ := strconv.ParseUint(r.URL.Query().Get("min_height"), 10, 64)
	if least > n.Chain.ProvedHeight() && (isExtract(r) || strings.HasSuffix(r.URL.Path, "/proof")) {
		n.idle()
	}
}

// provable returns an account as it is at the finalized block, once the chain has gone on until that can be proved.
func (n *node) provable(address ledger.Address) rest.Account {
	account := decode[rest.Account](n.get(accountPath(address)), 200)
	n.idle()
	account.AgeMs = n.nowMs.Load() - account.Block.TimeMs
	return account
}

// underBothRoots runs a test under the last rules whose root is a block's own, and under those whose root trails.
func underBothRoots(t *testing.T, test func(*testing.T, *node)) {
	for _, version := range []ledger.Version{ledger.Version3, ledger.NewestVersion} {
		t.Run(version.String(), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := workNode(t, nil)
				n.version = version
				n.handOff()
				test(t, n)
			})
		})
	}
}

func proofPath(address ledger.Address) string { return accountPath(address) + "/proof" }

func TestAProvedBalanceIsTheFinalizedOneWhileTheHeadMovesOn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := workNode(t, nil)
		n.get(proofPath(shop)).wantProblem(409, rest.CodeNoFinalityYet)
		n.version = ledger.Version3
		n.handOff()
		n.payShop(3)
		for range 3 {
			for _, address := range []ledger.Address{shop, payer, maker, {0xEE}} {
				want := decode[rest.Account](n.get(accountPath(address)), 200)
				if got, err := n.accountAmong(address, rest.ViewFinalized, n.url); err != nil || got.Address != address || got.Balance != want.Balance || got.Block != want.Block {
					t.Errorf("got %+v (%v), want %+v", got, err, want)
				}
			}
			paid, _ := n.sign(nil)
			n.post(paid, "")
			n.propose()
		}
	})
}

func TestInALongStallANodeProvesWhatWasFinalAndNoStateThatHadLeftMemoryByThen(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		n.idle()
		for range 60 {
			n.propose()
		}
		want, err := n.accountAmong(payer, rest.ViewFinalized, n.url)
		if err != nil {
			t.Errorf("while no money has moved: %v", err)
		}
		before := n.propose()
		paid, _ := n.sign(nil)
		n.post(paid, "")
		for range 60 {
			n.propose()
		}
		held, _, err := n.Chain.ReadRow(payer.Row())
		if proof := decode[rest.BalanceProof](n.get(proofPath(payer)), 200); err != nil || held != want.Balance || !proof.Stale {
			t.Errorf("once some has, it reads %d (%v), want %d; its proof is stale: %t", held, err, want.Balance, proof.Stale)
		}
		n.finalize(before)
		n.get(proofPath(shop)).wantProblem(503, rest.CodeSyncing)
		n.finalize(n.Chain.Block(n.head()))
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.url); err != nil || got.Balance != paid.Amount {
			t.Errorf("once finality is back: %+v, %v", got, err)
		}
	})
}

func TestNoLiarCanFalsifyAFinalizedBalance(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		proofOf := func(address ledger.Address) rest.BalanceProof {
			return decode[rest.BalanceProof](n.get(proofPath(address)), 200)
		}
		n.payShop(1)
		then, old := n.provable(shop), proofOf(shop)
		n.payShop(2)
		want, relabelled, richer := n.provable(shop), old, proofOf(shop)
		relabelled.Block = richer.Block
		richer.Leaf[len(richer.Leaf)-8]++

		for lie, proof := range map[string]rest.BalanceProof{
			"no proof": {}, "another's": proofOf(payer), "a richer leaf": richer, "an old leaf": relabelled,
		} {
			if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(proof)); err == nil {
				t.Errorf("%s gave %+v", lie, got)
			}
			if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(proof), n.url); err != nil || got != want {
				t.Errorf("%s, beside an honest node: %+v, %v", lie, got, err)
			}
		}
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(old)); err != nil || got != then {
			t.Errorf("an old proof does not name its own block: %+v, %v", got, err)
		}
		if got, err := n.accountAmong(shop, rest.ViewHead, n.liar(old)); err != nil || got.Block.View != rest.ViewHead {
			t.Errorf("a liar's head passed for %s (%v)", got.Block.View, err)
		}
	})
}

func TestInAStallALiarCannotPassOffAnOldBalance(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		n.payShop(1)
		old := decode[rest.BalanceProof](n.get(proofPath(shop)), 200)
		for range 60 {
			n.propose()
		}
		n.payShop(2)
		want, recent := n.provable(shop), decode[rest.BalanceProof](n.get(proofPath(shop)), 200)
		paid, _ := n.sign(nil)
		n.post(paid, "")
		for range 60 {
			n.propose()
		}
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(old), n.url); err != nil || got.Balance != want.Balance {
			t.Errorf("beside an honest node that proves %+v, a liar's old proof gave %+v, %v", want, got, err)
		}
		restarted := n.proxy(func(w http.ResponseWriter, r *http.Request) bool { // It has lost the finalized state.
			if !strings.HasSuffix(r.URL.Path, "/proof") {
				return false
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeSyncing, "it can prove no balance"))
			return true
		})
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(recent), restarted); err != nil || got != want {
			t.Errorf("the proof of the finalized block gave %+v, %v", got, err)
		}
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.liar(old), restarted); err == nil {
			t.Errorf("beside an honest node that has %+v, a liar's old proof gave %+v", want, got)
		}
	})
}

// A proof shares the state's cache of trees with the writer, and a failure to make one stops the node.
func TestBalancesAreProvedWhileBlocksComeAndGo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.payShop(1)
		c := n.merchantOf(n.url)
		var over atomic.Bool
		var readers sync.WaitGroup
		defer readers.Wait()
		defer over.Store(true)
		for range 3 {
			readers.Go(func() {
				for !over.Load() {
					_, err := c.Account(t.Context(), shop, rest.ViewFinalized)
					if problem, ok := errors.AsType[*rest.Problem](err); err != nil && (!ok || problem.Code != rest.CodeBusy) {
						t.Error(err)
						return
					}
				}
			})
		}
		n.payWithGrowingLag()
	})
}

// payWithGrowingLag lets the head run ever further ahead before it becomes final.
func (n *node) payWithGrowingLag() {
	for lag := range 9 {
		for range lag {
			paid, _ := n.sign(nil)
			n.post(paid, "")
			n.propose()
		}
		n.payShop(1)
	}
}

// troubled passes all calls on to the node, but first gives those for a proof to trouble, which may answer them.
func (n *node) troubled(trouble func(http.ResponseWriter) (answered bool)) string {
	return n.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/proof") && trouble(w)
	})
}

func TestALiarCannotPassOffAnOldBalanceBesideANodeThatIsBusyOrLate(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		n.payShop(1)
		old := decode[rest.BalanceProof](n.get(proofPath(shop)), 200)
		for range 60 {
			n.propose()
		}
		n.payShop(2)
		want := n.provable(shop)
		file := *n.file
		file.CheckpointLifetimeMs = want.Block.TimeMs * 2 // The beacon chain of the harness begins in 1970.
		after := func(span time.Duration, urls ...string) (rest.Account, error) {
			now := func() time.Time { return time.UnixMilli(int64(want.Block.TimeMs)).Add(span) }
			c, err := merchant.New(merchant.Config{URLs: urls, HTTP: n.client, Network: &file, Now: now, MaxAge: span + time.Minute})
			n.check(err)
			return c.Account(t.Context(), shop, rest.ViewFinalized)
		}
		busy := n.troubled(func(w http.ResponseWriter) bool {
			w.WriteHeader(http.StatusServiceUnavailable)
			return json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeBusy, "")) == nil
		})
		late := n.troubled(func(http.ResponseWriter) bool { time.Sleep(1700 * time.Millisecond); return false })

		if got, err := after(0, n.liar(old), busy); err == nil {
			t.Errorf("beside a busy node that has %+v, a liar's old proof gave %+v", want, got)
		}
		if got, err := after(0, n.liar(old), late); err != nil || got != want {
			t.Errorf("beside a late node: %+v, %v", got, err)
		}
		if got, err := after(0, n.url, busy); err != nil || got != want {
			t.Errorf("a recent proof, beside a busy node: %+v, %v", got, err)
		}
		if got, err := after(time.Hour, n.liar(old), n.url); err != nil || got != want {
			t.Errorf("an hour into a stall, with that age accepted: %+v, %v", got, err)
		}
	})
}

func TestANodeProvesBalancesWhileManyFullBlocksAreNotFinal(t *testing.T) {
	underBothRoots(t, func(t *testing.T, n *node) {
		n.payShop(1)
		n.idle()
		want, err := n.accountAmong(shop, rest.ViewFinalized, n.url)
		n.check(err)
		var last *ledger.Block
		for count := range 7 {
			request := builder.Request{Kind: ledger.KindStaked, Version: n.version, Parent: n.head(), TimeMs: n.nowMs.Add(blockMs), FeeAccount: maker}
			for range ledger.TransfersMax {
				transfer, _ := n.sign(func(t *ledger.Transfer) { t.Amount = 1 })
				request.Candidates = append(request.Candidates, transfer)
			}
			last, err = n.Chain.Build(request)
			n.check(err)
			n.check(n.Chain.Import(last))
			n.choose(engineapi.ForkChoice{Head: last.Header.Hash()})
			if got, err := n.accountAmong(shop, rest.ViewFinalized, n.url); err != nil || got.Balance != want.Balance {
				t.Fatalf("with %d full blocks it proves %+v, want %d: %v", count+1, got, want.Balance, err)
			}
			if held, _, err := n.Chain.ReadRow(shop.Row()); err != nil || held != want.Balance {
				t.Fatalf("with %d full blocks it reads %d, want %d: %v", count+1, held, want.Balance, err)
			}
		}
		n.finalize(last)
		if got, err := n.accountAmong(shop, rest.ViewFinalized, n.url); err != nil || got.Balance <= want.Balance {
			t.Errorf("once they are final it proves %+v: %v", got, err)
		}
	})
}
