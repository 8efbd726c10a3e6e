package webhook

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestACursorReplacesNoOtherFile(t *testing.T) {
	for _, text := range []string{`{"address": "", "ciphertext": "00"}`, `{"chain_id": "` + strings.Repeat("0", 64) + `"}`, "null"} {
		config := configure(t, chain{payees: make([][]ledger.Address, 3), read: make(chan uint64)}, Subscription{shop, "http://127.0.0.1:1", secret})
		if err := os.WriteFile(config.CursorFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			select {
			case <-config.Feed.(chain).read:
				cancel()
			case <-ctx.Done():
			}
		}()
		err := Run(ctx, config)
		cancel()
		if kept, _ := os.ReadFile(config.CursorFile); err == nil || string(kept) != text {
			t.Errorf("%s became %s, and the run ended with %v", text, kept, err)
		}
	}
}

func TestThePasswordInAURLIsSent(t *testing.T) {
	given := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		user, password, _ := r.BasicAuth()
		given <- user + ":" + password
	}))
	defer server.Close()
	url := strings.Replace(server.URL, "//", "//shop:sesame@", 1)
	defer start(t, configure(t, chain{payees: [][]ledger.Address{{shop}}}, Subscription{shop, url, secret}))()
	if got := <-given; got != "shop:sesame" {
		t.Errorf("the server was given %q", got)
	}
}

// No attempt at the hung server ends in this test, as none would for 15 s.
func TestAHungServerWithAURLForEachAccountDelaysNoOther(t *testing.T) {
	subscriptions := []Subscription{}
	for i := range 4 * healthyAttemptsMax {
		subscriptions = append(subscriptions, Subscription{ledger.Address{3, byte(i), byte(i >> 8)}, fmt.Sprint("http://hung/", i), secret})
	}
	d, err := newDispatcher(append(subscriptions, Subscription{shop, "http://sound/", secret}), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	var started []*account
	for a := d.schedule.start(); a != nil; a = d.schedule.start() {
		started = append(started, a)
	}
	if !slices.Contains(started, d.accounts[shop]) {
		t.Fatalf("it must wait for one of %d attempts at another server", len(started))
	}
	// Once the server answers, each of its accounts has a turn.
	for i := 0; i < len(started); i++ {
		d.schedule.finish(result{account: started[i]})
		for a := d.schedule.start(); a != nil; a = d.schedule.start() {
			started = append(started, a)
		}
	}
	if len(started) != len(d.accounts) {
		t.Errorf("%d of %d accounts were tried", len(started), len(d.accounts))
	}
}

// Each server takes half of the places that are left, and no attempt ends, as none would for 15 s.
func TestKnownIssueTenServersThatHangOneAfterAnotherDelayTheOthers(t *testing.T) {
	delayedBy := func(hung int) error {
		var s schedule
		for range hung {
			shared := new(server)
			for range healthyAttemptsMax {
				s.wake(&account{endpoint: &endpoint{server: shared}})
			}
			for s.start() != nil {
				continue
			}
		}
		sound := &account{endpoint: &endpoint{server: new(server)}}
		if s.wake(sound); s.start() != sound {
			return fmt.Errorf("a sound server must wait for one of %d attempts at %d that hang", s.healthy.attempts, hung)
		}
		return nil
	}
	if err := delayedBy(9); err != nil {
		t.Fatalf("control: %v", err)
	}
	knownissue.Shows(t, delayedBy(10))
}

// No attempt ends, as none would for 15 s. Until it is tried, the sound URL looks like the others.
func TestKnownIssueAServersSoundURLWaitsBehindItsHungOnes(t *testing.T) {
	delayedBy := func(hung int) error {
		var s schedule
		shared := new(server)
		for range hung {
			s.wake(&account{endpoint: &endpoint{server: shared}})
		}
		for s.start() != nil {
			continue
		}
		sound := &account{endpoint: &endpoint{server: shared}}
		if s.wake(sound); s.start() != sound {
			return fmt.Errorf("a sound URL must wait for one of %d attempts at its server that hang", s.healthy.attempts)
		}
		return nil
	}
	if err := delayedBy(healthyAttemptsMax/2 - 1); err != nil {
		t.Fatalf("control: %v", err)
	}
	knownissue.Shows(t, delayedBy(healthyAttemptsMax/2))
}

// A server that is held to its share must still serve its own URLs in turn.
func TestEachURLOfAServerAtItsLimitHasItsTurn(t *testing.T) {
	for _, urls := range []int{healthyAttemptsMax - 1, healthyAttemptsMax} {
		var s schedule
		shared, tries := new(server), map[*endpoint]int{}
		for range urls {
			e := &endpoint{server: shared}
			tries[e] = 0
			for range 3 {
				s.wake(&account{endpoint: e})
			}
		}
		var underWay []*account
		for range 10 * urls {
			for a := s.start(); a != nil; a = s.start() {
				underWay = append(underWay, a)
				tries[a.endpoint]++
			}
			s.finish(result{account: underWay[0], more: true})
			underWay = underWay[1:]
		}
		if least := slices.Min(slices.Collect(maps.Values(tries))); least < 9 {
			t.Errorf("in ten rounds of %d URLs, one was tried %d times", urls, least)
		}
	}
}
