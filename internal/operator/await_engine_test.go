package operator

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnEngineThatLagsItsConsensusProcessIsWaitedFor(t *testing.T) {
	_, homes := newHomes(t, bls.KeyFromSeed([32]byte{1}))
	listener, err := engineapi.Socket(homes[0].APISocket()).Listen(t.Context())
	mustFor(t)(err)
	var calls atomic.Int32
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var answer any = rest.Block{View: rest.ViewFinalized, Hash: wire.Hash{1}}
		if calls.Add(1) == 1 {
			problem := rest.NewProblem(rest.CodeSyncing, "not yet")
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(problem.Status)
			answer = problem
		}
		_ = json.NewEncoder(w).Encode(answer)
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	if AwaitEngineAt(t.Context(), homes[0], wire.Hash{1}); calls.Load() != 2 {
		t.Errorf("it asked %d times", calls.Load())
	}
}
