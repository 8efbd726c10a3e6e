package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// The shop's handler refuses each event once and takes a second, so its 21 events meet first attempts that hang, and retries.
func TestHandlersThatHangDelayNoOtherAccountWhereverTheyAre(t *testing.T) {
	for _, place := range []string{"http://mall/shop%.0s", "http://mall/%s", "http://hung/%s", "http://hung%s/"} {
		inLargeBubble(t, func(t *testing.T, q *queue) {
			subscriptions := append(hungAccounts(t, q, 1100, place), Subscription{shop, "http://mall/shop", secret})
			for range 20 {
				mustDo(t, q.push([]client.Entry{{Account: shop}}))
			}
			tries := triesWithin(t, 50*time.Second, q, subscriptions)
			if longest := longestGap(tries[shop]); len(tries[shop]) != 2*21 || longest > time.Second+retryPauseMin || len(tries) != len(subscriptions) {
				t.Errorf("beside %s the shop had %d tries, up to %s apart, and %d accounts were tried", place, len(tries[shop]), longest, len(tries))
			}
		})
	}
}

func TestRetriesAtAURLThatTakesNothingAreAtMostFiveMinutesApart(t *testing.T) {
	inLargeBubble(t, func(t *testing.T, q *queue) {
		subscriptions := hungAccounts(t, q, 48, "http://mall/%.0s")
		tries := triesWithin(t, time.Hour, q, subscriptions)
		for _, s := range subscriptions {
			if longest := longestGap(append(tries[s.Account], time.Hour)); longest > 5*time.Minute {
				t.Errorf("%s went untried for %s", s.Account, longest)
			}
		}
	})
}

func inLargeBubble(t *testing.T, test func(*testing.T, *queue)) {
	if race.Detector {
		t.Skip("the race detector cannot run a large bubble")
	}
	inBubble(t, test)
}

func hungAccounts(t *testing.T, q *queue, count int, place string) (subscriptions []Subscription) {
	for i := range count {
		address := ledger.Address{3, byte(i), byte(i >> 8)}
		subscriptions = append(subscriptions, Subscription{address, fmt.Sprintf(place, fmt.Sprint(i)), secret})
		mustDo(t, q.push([]client.Entry{{Account: address}}))
	}
	return subscriptions
}

// triesWithin returns when each account was tried. Every handler hangs but the shop's.
func triesWithin(t *testing.T, span time.Duration, q *queue, subscriptions []Subscription) map[ledger.Address][]time.Duration {
	var mu sync.Mutex
	began, tries := time.Now(), map[ledger.Address][]time.Duration{}
	dispatchFor(t, span, q, subscriptions, func(_ *http.Request, body []byte) string {
		var event rest.WebhookEvent
		_ = json.Unmarshal(body, &event)
		mu.Lock()
		tries[event.Account] = append(tries[event.Account], time.Since(began))
		status := []string{"200", "500"}[len(tries[event.Account])%2]
		mu.Unlock()
		if time.Sleep(time.Second); event.Account != shop {
			time.Sleep(deliveryTimeout)
		}
		return status
	})
	return tries
}

func longestGap(times []time.Duration) (longest time.Duration) {
	var last time.Duration
	for _, at := range times {
		longest, last = max(longest, at-last), at
	}
	return longest
}
