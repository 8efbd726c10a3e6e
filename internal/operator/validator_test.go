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
	"github.com/larchmont-pay/larchmont/protocol/bls"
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
