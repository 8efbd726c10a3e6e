package httpapi

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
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
