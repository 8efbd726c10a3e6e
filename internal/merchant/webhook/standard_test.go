package webhook

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// dispatchFor runs a dispatcher for a while, over pipes. An answer is a status, and then any lines of headers.
func dispatchFor(t *testing.T, span time.Duration, q *queue, subscriptions []Subscription, answer func(*http.Request, []byte) string) {
	d, err := newDispatcher(subscriptions, q, slog.New(slog.DiscardHandler))
	mustDo(t, err)
	var servers sync.WaitGroup
	defer servers.Wait()
	d.transport.Proxy = nil
	d.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		servers.Go(func() {
			defer theirs.Close()
			if request, err := http.ReadRequest(bufio.NewReader(theirs)); err == nil {
				body, _ := io.ReadAll(request.Body)
				fmt.Fprintf(theirs, "HTTP/1.1 %s\r\nConnection: close\r\n\r\n", answer(request, body))
			}
		})
		return ours, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	if err := d.run(ctx); ctx.Err() == nil {
		t.Fatal(err)
	}
}

// inBubble gives a test a virtual clock, and a queue with an event for the shop and one for its rival.
func inBubble(t *testing.T, test func(*testing.T, *queue)) {
	race.Bubble(t, func(t *testing.T) {
		q, err := openQueue(t.TempDir(), nil)
		mustDo(t, err)
		defer q.close()
		mustDo(t, q.push([]client.Entry{{Account: shop}, {Account: rival}}))
		test(t, q)
	})
}

func TestAShortSecretIsRefused(t *testing.T) {
	for _, short := range []string{"", "whsec_", "whsec_AA==", "test", "password", secret[:len(secret)-1] + "=", secret + " whsec_AA=="} {
		if _, err := newDispatcher([]Subscription{{shop, "http://shop", short}}, nil, nil); err == nil || !strings.Contains(err.Error(), "24") {
			t.Errorf("%q: %v", short, err)
		}
	}
}

func TestWhileASecretIsReplacedEitherVerifies(t *testing.T) {
	next := "whsec_" + base64.StdEncoding.EncodeToString(make([]byte, 64))
	wrapped := next[:70] + "\n" + next[70:] // As openssl prints it.
	inBubble(t, func(t *testing.T, q *queue) {
		dispatchFor(t, time.Second, q, []Subscription{{shop, "http://shop", wrapped + "\r\n" + secret}}, func(r *http.Request, body []byte) string {
			for _, known := range []string{secret, next} {
				if verifier, _ := standardwebhooks.NewWebhook(known); verifier.Verify(body, r.Header) != nil {
					return "401"
				}
			}
			return "200"
		})
		if len(bodiesOf(t, q, shop)) > 0 {
			t.Error("the event was not taken")
		}
	})
}

func TestRetryAfterIsHeededForUpToAnHour(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"600": 10 * time.Minute, "Sat, 01 Jan 2000 00:20:00 GMT": 20 * time.Minute, // A bubble begins at that midnight.
		"86400": time.Hour, "99999999999999999999": time.Hour, "-5": 0, "soon": 0, "Fri, 31 Dec 1999 00:00:00 GMT": 0,
	} {
		inBubble(t, func(t *testing.T, q *queue) {
			began, calls := time.Now(), make(chan time.Duration, 100)
			dispatchFor(t, 2*time.Hour, q, []Subscription{{shop, "http://shop", secret}}, func(*http.Request, []byte) string {
				if calls <- time.Since(began); len(calls) == 1 {
					return "429\r\nRetry-After: " + header
				}
				return "200"
			})
			if len(calls) != 2 {
				t.Fatalf("%s: %d calls", header, len(calls))
			}
			if _, second := <-calls, <-calls; second < max(want, retryPauseMin/2) || second > want+retryPauseMin {
				t.Errorf("%s: the retry came after %s", header, second)
			}
		})
	}
}

func TestTooManyRequestsSlowsTheWholeURLUntilItTakesAnEvent(t *testing.T) {
	inBubble(t, func(t *testing.T, q *queue) {
		d, err := newDispatcher([]Subscription{{shop, "http://mall", secret}, {rival, "http://mall", secret}}, q, slog.New(slog.DiscardHandler))
		mustDo(t, err)
		d.transport.Proxy, d.transport.DialContext = nil, func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		rivalWaits := func(want time.Duration) {
			t.Helper()
			for range 2 { // Calls that were made at once count as one.
				d.restAfter(d.accounts[shop], answerError{status: http.StatusTooManyRequests})
			}
			if rest, err := d.serve(t.Context(), d.accounts[rival]); rest != want || err != nil {
				t.Fatalf("it waits %s, and not %s: %v", rest, want, err)
			}
			time.Sleep(want)
		}
		for want := retryPauseMin; want < time.Minute; want *= 2 {
			rivalWaits(min(want, slowDownMax))
		}
		d.accounts[shop].endpoint.tookEvent()
		rivalWaits(retryPauseMin)
	})
}

func TestAURLThatIsGoneIsTriedOnlyOnceAnHourAndLosesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, q *queue) {
		subscriptions := []Subscription{{shop, "http://mall/gone", secret}, {rival, "http://mall/failing", secret}}
		var gone, failing atomic.Int32
		dispatchFor(t, 3*time.Hour-time.Second, q, subscriptions, func(r *http.Request, _ []byte) string {
			if r.URL.Path == "/gone" {
				gone.Add(1)
				return "410\r\nRetry-After: 1"
			}
			failing.Add(1)
			return "500"
		})
		if gone.Load() != 3 || failing.Load() < 36 {
			t.Errorf("%d calls to the URL that is gone, and %d to the one that fails", gone.Load(), failing.Load())
		}
		var taken atomic.Int32
		dispatchFor(t, time.Second, q, subscriptions, func(*http.Request, []byte) string { taken.Add(1); return "200" })
		if taken.Load() != 2 {
			t.Errorf("%d events were delivered after the restart", taken.Load())
		}
	})
}

func TestOneStrayGoneHoldsUpNoOtherAccountAndNeedsNoRestart(t *testing.T) {
	inBubble(t, func(t *testing.T, q *queue) {
		began := time.Now()
		var refused atomic.Bool
		var shopAfter, rivalAfter atomic.Int64
		dispatchFor(t, 2*time.Hour, q, []Subscription{{shop, "http://mall", secret}, {rival, "http://mall", secret}}, func(_ *http.Request, body []byte) string {
			switch isShop := strings.Contains(string(body), shop.String()); {
			case isShop && !refused.Swap(true):
				return "410"
			case isShop:
				shopAfter.Store(int64(time.Since(began)))
			case time.Since(began) < time.Second: // So that its event is still queued after the 410.
				return "500"
			default:
				rivalAfter.Store(int64(time.Since(began)))
			}
			return "200"
		})
		if s, r := time.Duration(shopAfter.Load()), time.Duration(rivalAfter.Load()); s != time.Hour || r == 0 || r > time.Minute {
			t.Errorf("the refused event came after %s, and the other account's after %s", s, r)
		}
	})
}

func TestTheLongestRetryAfterHoldsEveryAccountAtItsURL(t *testing.T) {
	inBubble(t, func(t *testing.T, q *queue) {
		began := time.Now()
		var calls atomic.Int32
		dispatchFor(t, time.Hour, q, []Subscription{{shop, "http://mall", secret}, {rival, "http://mall", secret}}, func(*http.Request, []byte) string {
			if call := calls.Add(1); call <= 2 {
				time.Sleep(time.Duration(call) * time.Second)
				return fmt.Sprint("503\r\nRetry-After: ", call*60)
			}
			if time.Since(began) < 2*time.Minute {
				t.Errorf("a retry came after %s", time.Since(began))
			}
			return "200"
		})
		if calls.Load() != 4 {
			t.Errorf("%d calls", calls.Load())
		}
	})
}
