package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// answerOnSocket stands for a home's consensus process, and returns the count of the calls to it.
func answerOnSocket(t *testing.T, dir home.Home, answer func(call int32) (status int, _ admin.Validator)) *atomic.Int32 {
	return serveOnSocket(t, dir, func(w http.ResponseWriter, call int32) {
		status, validator := answer(call)
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(validator)
	})
}

func serveOnSocket(t *testing.T, dir home.Home, serve func(w http.ResponseWriter, call int32)) *atomic.Int32 {
	listener, err := engineapi.Socket(dir.ConsensusSocket()).Listen(t.Context())
	mustFor(t)(err)
	calls := new(atomic.Int32)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		serve(w, calls.Add(1))
	})}}
	server.Start()
	t.Cleanup(server.Close)
	return calls
}

func TestAnImportWaitsUntilTheNodeVotesWithTheKeys(t *testing.T) {
	must, secret := mustFor(t), bls.GenerateKey()
	keys := []bls.PublicKey{secret.PublicKey()}
	file, homes := newHomes(t, secret)
	password, err := homes[0].Password()
	must(err, signing.SaveNew(homes[0], []*bls.SecretKey{secret}, password, keystore.Cheap))
	moveAll(t, homes[0], homes[1])
	slots := beacon.Clock{GenesisMs: file.Beacon().TimeMs, SlotMs: file.Beacon().SlotMs}
	calls := answerOnSocket(t, homes[1], func(call int32) (int, admin.Validator) {
		switch call {
		case 2: // It has noticed the key, and starts again.
			return http.StatusServiceUnavailable, admin.Validator{}
		case 4:
			signing.EndProbation(homes[1], keys)
		case 5:
			if err := signing.Begin(homes[1], keys); err != nil {
				t.Error(err)
			}
		}
		now := slots.SlotAt(uint64(time.Now().UnixMilli()))
		return http.StatusOK, admin.Validator{Key: keys[0], Stage: "active", Hosted: call > 1, FinalizedSlot: now}
	})
	if voting := AwaitVoting(t.Context(), homes[1], keys); !voting || calls.Load() != 5 {
		t.Errorf("after %d calls it says %t", calls.Load(), voting)
	}
}

func TestAnImportDoesNotWaitForAVoteThatMayNeverCome(t *testing.T) {
	secret := bls.GenerateKey()
	keys := []bls.PublicKey{secret.PublicKey()}
	for name, c := range map[string]struct {
		status int
		stage  string
	}{
		"a long stall": {http.StatusOK, "active"},
		"a leaver":     {http.StatusOK, "left"},
		"no deposit":   {http.StatusNotFound, ""},
		"a signer":     {http.StatusMisdirectedRequest, ""},
	} {
		_, homes := newHomes(t, secret)
		if AwaitVoting(t.Context(), homes[0], keys) {
			t.Error("a stopped node votes")
		}
		calls := answerOnSocket(t, homes[0], func(int32) (int, admin.Validator) { return c.status, admin.Validator{Key: keys[0], Stage: c.stage} })
		if voting := AwaitVoting(t.Context(), homes[0], keys); voting || calls.Load() != 1 {
			t.Errorf("%s: after %d calls it says %t", name, calls.Load(), voting)
		}
	}
}

func TestAnImportDoesNotWaitForANodeOfTheFirstRelease(t *testing.T) {
	secret := bls.GenerateKey()
	file, homes := newHomes(t, secret)
	slots := beacon.Clock{GenesisMs: file.Beacon().TimeMs, SlotMs: file.Beacon().SlotMs}
	calls := serveOnSocket(t, homes[0], func(w http.ResponseWriter, _ int32) {
		now, _ := json.Marshal(slots.SlotAt(uint64(time.Now().UnixMilli())))
		_, _ = fmt.Fprintf(w, `{"stage":"active","finalized_slot":%s}`, now)
	})
	if voting := AwaitVoting(t.Context(), homes[0], []bls.PublicKey{secret.PublicKey()}); voting || calls.Load() != 1 {
		t.Errorf("after %d calls it says %t", calls.Load(), voting)
	}
}
