package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// homeThatRuns makes a home whose node has taken a file.
func homeThatRuns(t *testing.T, file *network.File) home.Home {
	dir := home.Home(t.TempDir())
	kept, err := revisions.Open(dir)
	mustFor(t)(err)
	mustFor(t)(dir.WriteSettings(home.DefaultSettings()), home.WriteNetwork(dir.NetworkFile(), file), kept.SetInstalled(file.Revision()))
	return dir
}

func upgradedFile() *network.File {
	return networktest.Sign(&network.File{Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1}, Handoff: &network.Handoff{}})
}

// The node takes the file after a minute. It serves outside the bubble, so time passes only between two questions.
func TestInstallWaitsForTheCheckOfALongQueue(t *testing.T) {
	for name, c := range map[string]struct {
		refunded        ledger.Amount
		hasBeacon, want bool
	}{
		"a long queue":             {refunded: 20_000, want: true},
		"a short queue":            {refunded: 10},
		"one that it checked once": {refunded: 20_000, hasBeacon: true},
	} {
		t.Run(name, func(t *testing.T) {
			running, genesis := upgradedFile(), &network.Beacon{
				TimeMs: 1, Rules: network.DefaultRules(), Validators: []network.Validator{{Stake: ledger.DepositMin}},
				Refunds: []ledger.Withdrawal{{Payee: ledger.Address{1}, Amount: c.refunded * ledger.DepositMin}},
			}
			if c.hasBeacon {
				running.Handoff.Beacon = genesis
			}
			dir, next := homeThatRuns(t, networktest.SignedBy(running, 0)), running.Next()
			next.Handoff = &network.Handoff{Beacon: genesis}
			taken := networktest.SignedBy(next, 0).Revision().Name()
			var asked atomic.Int64
			serveOn(t, dir.APISocket(), func(w http.ResponseWriter, _ *http.Request) {
				var report rest.Handoff
				if time.Duration(asked.Add(1))*pollInterval > time.Minute {
					report.NetworkFile.Installed = taken
				}
				_ = json.NewEncoder(w).Encode(report)
			})
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				if taken, err := Install(t.Context(), dir, next); taken != c.want || time.Since(began) < nodePatience {
					t.Errorf("after %s it is taken: %t, %v", time.Since(began), taken, err)
				}
			})
		})
	}
}

// queuedEngine knows only its deposits, and when it was last asked for them.
type queuedEngine struct {
	engineapi.Engine

	deposits []ledger.StakeRequest
	askedMs  atomic.Int64
}

func (e *queuedEngine) StakeRequests(context.Context, wire.Hash) ([]ledger.StakeRequest, error) {
	e.askedMs.Store(time.Now().UnixMilli())
	return e.deposits, nil
}

// Each proof is checked twice, in some 1.5 ms. A fifteenth of that is asked for, and a busy machine only adds to it.
func TestTheNoticeOfABeaconGenesisBeginsOnceItsDepositsAreChecked(t *testing.T) {
	const deposits, leastEach, notice = 500, 200 * time.Microsecond, time.Hour
	file, payer, engine := upgradedFile(), ledger.Address{1}, &queuedEngine{}
	deposit := ledger.StakeRequest{Payer: payer, Amount: ledger.DepositMin, Memo: bls.DepositMemo(bls.GenerateKey(), file.ChainID(), payer)}
	for range deposits {
		engine.deposits = append(engine.deposits, deposit)
	}
	dir := homeThatRuns(t, file)
	serveOn(t, dir.EngineSocket(), engineapi.NewHandler(engine).ServeHTTP)
	serveOn(t, dir.APISocket(), func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(rest.Block{Height: 1, Hash: wire.Hash{1}})
	})
	next, _, err := WithBeaconGenesis(t.Context(), dir, BeaconPlan{StartIn: notice, Rules: network.DefaultRules()})
	mustFor(t)(err)
	began := time.UnixMilli(int64(next.Beacon().TimeMs)).Add(-notice)
	if after := began.Sub(time.UnixMilli(engine.askedMs.Load())); after < deposits*leastEach || began.After(time.Now()) {
		t.Errorf("the notice began %s after the deposits were read, and %s ago", after, time.Since(began))
	}
}
