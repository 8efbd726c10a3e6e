package execution

import (
	"context"
	"log/slog"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
)

func TestAStartWaitsForABorrowedStore(t *testing.T) {
	for _, returned := range []bool{true, false} {
		config, r := testConfig(t, testNetwork()), &running{t: t}
		config.Logger = slog.New(slog.NewTextHandler(r, nil))
		_, release, err := backup.BorrowStore(t.Context(), config.Home)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(release)
		if _, _, err := backup.BorrowStore(t.Context(), config.Home); err == nil {
			t.Fatal("two commands have the store")
		}
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			ended <- Run(ctx, config)
			config.Logger.Info("it has ended")
		}()
		r.stop = cancel
		if r.awaitLog("waiting for a backup|it has ended")[0] == "it has ended" {
			t.Fatal(<-ended)
		}
		if returned {
			release()
			r.awaitLog("engine started")
		}
		cancel()
		if err := <-ended; err != nil {
			t.Errorf("returned %t: %v", returned, err)
		}
	}
}
