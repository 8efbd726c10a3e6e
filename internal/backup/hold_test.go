package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestABackupWaitsForASlowCheckpointButNotForAPausedEngine(t *testing.T) {
	for paused, patience := range map[bool]time.Duration{true: time.Millisecond, false: enginePatience} {
		dir := home.Home(t.TempDir())
		socket, err := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if paused { // The system takes its calls, and nobody reads them.
			defer func() { _ = socket.Close() }()
		} else {
			var asked atomic.Int32
			made := make(chan struct{})
			p2ptest.Start(t, func(ctx context.Context) error {
				return localhttp.Serve(ctx, socket, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == holdPath {
						<-made
						fmt.Fprintln(w, "checkpoint")
					} else if http.NotFound(w, r); asked.Add(1) == 2 {
						close(made)
					}
				}))
			})
		}
		held, err := holdCheckpoint(t.Context(), dir, patience)
		if err == nil {
			held.release()
		}
		if (err != nil) != paused || errors.Is(err, errSilent) != paused {
			t.Errorf("paused %t: %v", paused, err)
		}
	}
}
