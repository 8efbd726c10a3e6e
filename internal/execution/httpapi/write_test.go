package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// slowReader is a connection whose client takes so many bytes a second.
type slowReader struct {
	*httptest.ResponseRecorder
	bytesPerSecond int
	deadline       time.Time
}

func (r *slowReader) SetWriteDeadline(at time.Time) error {
	r.deadline = at
	return nil
}

func (r *slowReader) Write(text []byte) (int, error) {
	needs, has := time.Duration(len(text))*time.Second/time.Duration(r.bytesPerSecond), time.Until(r.deadline)
	if time.Sleep(min(needs, has)); needs > has {
		return 0, os.ErrDeadlineExceeded
	}
	return r.ResponseRecorder.Write(text)
}

func TestTheLargestBlockCrossesASlowLineButAStalledReaderIsCutOff(t *testing.T) {
	for bytesPerSecond, whole := range map[int]bool{1 << 20: true, 25_000: true, 1000: false} {
		race.Bubble(t, func(t *testing.T) {
			w, began := &slowReader{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: bytesPerSecond}, time.Now()
			write(w, http.StatusOK, make([]byte, ledger.BlockBytesMax))
			if (w.Body.Len() == ledger.BlockBytesMax) != whole || !whole && time.Since(began) != writeTimeout {
				t.Errorf("at %d bytes a second, %d came in %s", bytesPerSecond, w.Body.Len(), time.Since(began))
			}
		})
	}
}

func TestAPageOfEventsCrossesASlowLine(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		n, gate, sent := startNode(t, nil), admission.New(admission.Config{MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)}), make(chan error, 1)
		listener, err := sockets.OrSystem(p2ptest.Sockets()).Listen(t.Context(), "tcp", "127.0.0.1:0")
		n.check(err)
		stream := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := &call{Call: gate.Begin(w, r), w: &slowReader{ResponseRecorder: httptest.NewRecorder(), bytesPerSecond: 14_000}, r: r}
			sent <- c.sendEvents(make([]byte, 3*pieceBytes))
		})
		p2ptest.Start(t, func(ctx context.Context) error { return gate.Serve(ctx, stream, listener) })
		n.url = "http://" + listener.Addr().String()
		n.get("/events")
		n.check(<-sent)
	})
}
