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
	"github.com/larchmont-pay/larchmont/internal/lab/race"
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
			race.Bubble(t, func(t *testing.T) {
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

// homeWithDeposits makes a home whose node has mined them, and takes the file of that name after so long.
func homeWithDeposits(t *testing.T, file *network.File, deposits []ledger.StakeRequest, takes string, after time.Duration) home.Home {
	dir := homeThatRuns(t, file)
	var asked atomic.Int64
	serveOn(t, dir.EngineSocket(), engineapi.NewHandler(&queuedEngine{deposits: deposits}).ServeHTTP)
	serveOn(t, dir.APISocket(), func(w http.ResponseWriter, r *http.Request) {
		var report rest.Handoff
		if time.Duration(asked.Add(1))*pollInterval > after {
			report.NetworkFile.Installed = takes
		}
		if r.URL.Path == "/v1/handoff" {
			_ = json.NewEncoder(w).Encode(report)
		} else {
			_ = json.NewEncoder(w).Encode(rest.Block{Height: 1, Hash: wire.Hash{1}})
		}
	})
	return dir
}

func TestAKeyThatTheBeaconGenesisRefundsIsNotCalledDeposited(t *testing.T) {
	file, payer := upgradedFile(), ledger.Address{1}
	var validators []admin.Validator
	var deposits []ledger.StakeRequest
	for range 3 { // One is seated, one is refunded, and one comes after the deposit block.
		secret := bls.GenerateKey()
		validators = append(validators, admin.Validator{Key: secret.PublicKey(), Stage: StageUnregistered})
		deposits = append(deposits, ledger.StakeRequest{Payer: payer, Amount: ledger.DepositMin, Memo: bls.DepositMemo(secret, file.ChainID(), payer)})
	}
	dir := homeWithDeposits(t, file, deposits, "", 0)
	file.Handoff.Beacon = &network.Beacon{
		Rules: network.DefaultRules(), Validators: []network.Validator{{Key: validators[0].Key, Stake: ledger.DepositMin}},
		Refunds: []ledger.Withdrawal{{Payee: payer, Amount: ledger.DepositMin}},
	}
	mustFor(t)(addMinedDeposits(t.Context(), dir, file, validators))
	for i, want := range []string{StageDeposited, StageUnregistered, StageDeposited} {
		if validators[i].Stage != want {
			t.Errorf("key %d is %s, want %s", i, validators[i].Stage, want)
		}
	}
}

// A file that leaves the deposits out is the one that the node will refuse, and that must not be left in place.
func TestInstallCountsTheDepositsOnTheChainAndNotOnlyThoseInTheFile(t *testing.T) {
	running := upgradedFile()
	next := running.Next()
	next.Handoff = &network.Handoff{Beacon: &network.Beacon{TimeMs: 1, Rules: network.DefaultRules(), Validators: []network.Validator{{Stake: ledger.DepositMin}}}}
	name := networktest.SignedBy(next, 0).Revision().Name()
	for deposits, want := range map[int]bool{20_000: true, 10: false} {
		dir := homeWithDeposits(t, running, make([]ledger.StakeRequest, deposits), name, time.Minute)
		race.Bubble(t, func(t *testing.T) {
			if judged, err := Install(t.Context(), dir, next); judged != want {
				t.Errorf("behind %d deposits the verdict was heard: %t, %v", deposits, judged, err)
			}
		})
	}
}
