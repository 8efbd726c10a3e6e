package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// stuckFront has host 0 repeat its first extract for ever, as a node does that has fallen behind.
type stuckFront struct {
	http.RoundTripper
	first atomic.Pointer[[]byte]
}

func (s *stuckFront) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s.RoundTripper.RoundTrip(r)
	if err != nil || r.URL.Host != "0" || !isExtract(r) {
		return answer, err
	}
	defer answer.Body.Close()
	text, _ := httputil.DumpResponse(answer, true)
	s.first.CompareAndSwap(nil, &text)
	return http.ReadResponse(bufio.NewReader(bytes.NewReader(*s.first.Load())), r)
}

func TestANodeThatIsBehindHoldsUpNoCountedFeedThatCatchesUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		c := n.behind(func(c *merchant.Config) { c.HTTP.Transport = &stuckFront{RoundTripper: c.HTTP.Transport} }, honest, honest)
		from := merchant.Cursor{Height: n.Chain.Head().Height}
		for range 2 {
			to := merchant.Cursor{Height: n.Chain.Head().Height + 1}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			err := c.CatchUp(ctx, []ledger.Address{hotel}, from, to, func(_ []merchant.Entry, next merchant.Cursor) error {
				if next == to {
					return io.EOF
				}
				return nil
			})
			if cancel(); !errors.Is(err, io.EOF) {
				t.Errorf("it did not reach %s: %v", to, err)
			}
			n.payHotel(0)
		}
		time.Sleep(10 * time.Second) // Calls outlast the feed.
	})
}
