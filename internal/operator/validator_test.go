package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func serveOn(t *testing.T, socket string, handler http.HandlerFunc) {
	listener, err := engineapi.Socket(socket).Listen(t.Context())
	mustFor(t)(err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
}

// A consensus process that has lost its store knows only the beacon genesis, and so no validator that joined later.
func TestOnlyANodeThatHasCaughtUpCallsAKeyUnregistered(t *testing.T) {
	for name, c := range map[string]struct {
		registered, catchesUp bool
		want                  string // Empty for an error.
	}{
		"it stays behind":           {registered: true},
		"it catches up meanwhile":   {registered: true, catchesUp: true, want: "active"},
		"the key is not registered": {catchesUp: true, want: StageUnregistered},
	} {
		t.Run(name, func(t *testing.T) {
			_, homes := newHomes(t, bls.GenerateKey())
			key := bls.GenerateKey().PublicKey()
			var caughtUp atomic.Bool
			serveOn(t, homes[0].ConsensusSocket(), func(w http.ResponseWriter, r *http.Request) {
				if caughtUp.Swap(c.catchesUp) && c.registered {
					_ = json.NewEncoder(w).Encode(admin.Validator{Key: key, Stage: "active"})
				} else {
					http.NotFound(w, r)
				}
			})
			serveOn(t, homes[0].APISocket(), func(w http.ResponseWriter, _ *http.Request) {
				_ = json.NewEncoder(w).Encode(rest.Status{Phase: rest.PhaseStaked, Syncing: !caughtUp.Load()})
			})
			serveOn(t, homes[0].EngineSocket(), engineapi.NewHandler(new(queuedEngine)).ServeHTTP)
			ctx := t.Context()
			if !c.catchesUp {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, time.Second)
				defer cancel()
			}
			got := ""
			found, err := LookUpValidators(ctx, homes[0], []bls.PublicKey{key})
			if err == nil {
				got = found[0].Stage
			}
			if got != c.want {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
}

func (e *queuedEngine) PendingStakeRequests(context.Context) ([]ledger.StakeRequest, error) {
	return e.deposits, nil
}

// The first key's deposit waits in the engine. Only a stranger has named the second, with a proof that is not for that payer.
func TestAfterTheHandoffADepositThatHasYetToReachTheRegistryIsCalledDeposited(t *testing.T) {
	_, homes := newHomes(t, bls.GenerateKey())
	file, err := home.ReadNetwork(homes[0].NetworkFile())
	mustFor(t)(err)
	var keys []bls.PublicKey
	engine := new(queuedEngine)
	for _, payer := range []ledger.Address{{1}, {2}} {
		secret := bls.GenerateKey()
		keys = append(keys, secret.PublicKey())
		memo := bls.DepositMemo(secret, file.ChainID(), ledger.Address{1})
		engine.deposits = append(engine.deposits, ledger.StakeRequest{Payer: payer, Amount: ledger.DepositMin, Memo: memo})
	}
	serveOn(t, homes[0].EngineSocket(), engineapi.NewHandler(engine).ServeHTTP)
	serveOn(t, homes[0].ConsensusSocket(), http.NotFound)
	serveOn(t, homes[0].APISocket(), func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(rest.Status{Phase: rest.PhaseStaked})
	})
	found, err := LookUpValidators(t.Context(), homes[0], keys)
	if err != nil || found[0].Stage != StageDeposited || found[1].Stage != StageUnregistered {
		t.Errorf("got %+v, %v", found, err)
	}
}

// Its consensus process knows the key from the beacon genesis, and nothing since.
func TestANodeThatHasNotCaughtUpDoesNotCallAKeyActive(t *testing.T) {
	for name, stale := range map[string]bool{"control": false, "stale": true} {
		t.Run(name, func(t *testing.T) {
			secret := bls.GenerateKey()
			_, homes := newHomes(t, secret)
			serveOn(t, homes[0].ConsensusSocket(), func(w http.ResponseWriter, r *http.Request) {
				if stale && r.URL.Query().Has("current") {
					w.WriteHeader(http.StatusServiceUnavailable)
				} else {
					_ = json.NewEncoder(w).Encode(admin.Validator{Key: secret.PublicKey(), Stage: "active"})
				}
			})
			ctx := t.Context()
			if stale {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, time.Second)
				defer cancel()
			}
			if found, err := LookUpValidators(ctx, homes[0], []bls.PublicKey{secret.PublicKey()}); err != nil != stale {
				t.Errorf("got %+v, %v", found, err)
			}
		})
	}
}

// The node was level once, and has since been frozen or cut off.
func TestAStageThatASyncingNodeGivesIsMarkedAsSuch(t *testing.T) {
	for _, syncing := range []bool{false, true} {
		secret := bls.GenerateKey()
		_, homes := newHomes(t, secret)
		serveOn(t, homes[0].ConsensusSocket(), func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(admin.Validator{Key: secret.PublicKey(), Stage: "active"})
		})
		serveOn(t, homes[0].APISocket(), func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(rest.Status{Phase: rest.PhaseStaked, Syncing: syncing})
		})
		if found, err := LookUpValidators(t.Context(), homes[0], []bls.PublicKey{secret.PublicKey()}); err != nil || found[0].Syncing != syncing {
			t.Errorf("syncing %t: got %+v, %v", syncing, found, err)
		}
	}
}

// Its consensus process has started since the validators left, and so will never hear a quorum.
func TestOnceTheValidatorsHaveLeftARestartedNodeStillLooksUpKeys(t *testing.T) {
	for name, c := range map[string]struct {
		deserted, answers bool
		status            rest.Status
	}{
		"they have left":           {true, true, rest.Status{Phase: rest.PhaseWork}},
		"no file says so":          {false, false, rest.Status{Phase: rest.PhaseWork}},
		"the engine is behind":     {true, false, rest.Status{Phase: rest.PhaseWork, Syncing: true}},
		"they handed off, in fact": {true, false, rest.Status{Phase: rest.PhaseStaked}},
	} {
		t.Run(name, func(t *testing.T) {
			old, fresh := bls.GenerateKey(), bls.GenerateKey()
			file, homes := newHomes(t, old)
			file.Handoff.Deserted = c.deserted
			mustFor(t)(home.WriteNetwork(homes[0].NetworkFile(), file))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			serveOn(t, homes[0].ConsensusSocket(), func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Has("current") {
					cancel() // It would be asked again until the time is up.
					w.WriteHeader(http.StatusServiceUnavailable)
				} else {
					http.NotFound(w, r)
				}
			})
			serveOn(t, homes[0].APISocket(), func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(c.status) })
			owner := ledger.Address{1}
			deposit := ledger.StakeRequest{Payer: owner, Amount: network.DefaultRules().MinStake, Memo: bls.DepositMemo(fresh, file.ChainID(), owner)}
			engine := &queuedEngine{deposits: []ledger.StakeRequest{file.Genesis.Deposits[0], deposit}}
			serveOn(t, homes[0].EngineSocket(), engineapi.NewHandler(engine).ServeHTTP)
			found, err := LookUpValidators(ctx, homes[0], []bls.PublicKey{fresh.PublicKey(), bls.GenerateKey().PublicKey()})
			if err == nil != c.answers || c.answers && (found[0].Stage != StageDeposited || found[1].Stage != StageUnregistered) {
				t.Errorf("got %+v, %v", found, err)
			}
		})
	}
}
