package admission

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// caller is a connection without a socket.
type caller struct {
	*Call
	evicted bool
}

func (g *Gate) connect(address string) *caller {
	c, owner := &caller{}, g.clientAt(netip.MustParseAddr(address))
	a := &account{evict: func() { c.evicted = true }}
	c.Call = &Call{gate: g, client: owner, account: a, header: http.Header{}, overRate: !owner.requests.Allow(), rank: ordinary}
	g.memory.open(a, &owner.memory)
	return c
}

func newGate(t interface{ Cleanup(func()) }, config Config) *Gate {
	g := New(config)
	t.Cleanup(g.turns.stop)
	t.Cleanup(g.chores.stop)
	return g
}

func gateFor(t interface{ Cleanup(func()) }, connections int) *Gate {
	return newGate(t, Config{MemoryBytes: connections * connectionBytes})
}

func nothing() error { return nil }

const hog, shop = "192.0.2.1", "192.0.2.2"

func TestAClientIsAnAddressOrASiteAndOnlyATrustedProxySpeaksForAnother(t *testing.T) {
	g := newGate(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	at := func(address string) *client { return g.clientAt(netip.MustParseAddr(address)) }
	if at("2001:db8:0:1::1") != at("2001:db8:0:ffff::2") || at("2001:db8::1") == at("2001:db8:1::1") || at(hog) == at(shop) {
		t.Error("a client is not an IPv4 address or an IPv6 /48")
	}
	for _, c := range []struct {
		peer      string
		forwarded []string
		want      string
	}{
		{hog, []string{shop}, hog},
		{"10.0.0.1", nil, "10.0.0.1"},
		{"10.0.0.1", []string{hog}, hog},
		{"10.0.0.1", []string{shop + ", " + hog}, hog}, // The hog itself wrote the first.
		{"10.0.0.1", []string{shop, hog + ":4711, 10.0.0.2"}, hog},
		{"10.0.0.1", []string{"::ffff:" + hog}, hog},
		{"10.0.0.1", []string{shop + ", unknown"}, "10.0.0.1"},
	} {
		if got := g.origin(netip.MustParseAddr(c.peer), http.Header{"X-Forwarded-For": c.forwarded}); got.String() != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestRoomIsTakenFromTheIdleAndThenFromTheNewestOfWhoeverHoldsMost(t *testing.T) {
	g := gateFor(t, 6)
	var hogs []*caller
	for range 6 {
		hogs = append(hogs, g.connect(hog))
	}
	g.memory.rest(hogs[2].account)
	for _, victim := range []int{2, 5} {
		if newcomer := g.connect(shop); newcomer.evicted || !hogs[victim].evicted || !newcomer.MayWait(Poll) {
			t.Fatalf("connection %d did not make room", victim)
		}
	}
	if hogs[0].MayWait(Poll) || !g.connect(hog).evicted || hogs[0].evicted {
		t.Error("the client that holds most gained by asking for more")
	}
}

func TestUnreadAnswersCrowdOutOnlyTheirOwnClient(t *testing.T) {
	const block = 10 * connectionBytes
	g := gateFor(t, 40)
	unread := 0
	for g.connect(hog).Reserve(block) == nil {
		unread++
	}
	reader := g.connect(shop)
	if err := reader.Reserve(block); unread != 3 || err != nil || reader.evicted {
		t.Errorf("after %d unread answers, another client's: %v", unread, err)
	}
}

func TestTheBudgetHoldsWhateverClientsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := gateFor(t, 8)
		addresses, size := rapid.SampledFrom([]string{hog, shop, "::1"}), rapid.IntRange(0, 4*connectionBytes)
		callers := []*caller{g.connect(hog)}
		pick := func(t *rapid.T) *caller { return callers[rapid.IntRange(0, len(callers)-1).Draw(t, "caller")] }
		t.Repeat(map[string]func(*rapid.T){
			"connect": func(t *rapid.T) { callers = append(callers, g.connect(addresses.Draw(t, "address"))) },
			"send": func(t *rapid.T) {
				c := pick(t)
				g.memory.received(c.account, &c.client.memory, size.Draw(t, "cost"), true)
			},
			"forward": func(t *rapid.T) { g.memory.assign(pick(t).account, &pick(t).client.memory) },
			"answer":  func(t *rapid.T) { _ = pick(t).Reserve(size.Draw(t, "size")) },
			"rest":    func(t *rapid.T) { g.memory.rest(pick(t).account) },
			"close":   func(t *rapid.T) { c := pick(t); g.memory.close(c.account); c.evicted = true },
			"": func(t *rapid.T) {
				var open Usage
				for _, c := range callers {
					if !c.evicted {
						open.Connections, open.Bytes = open.Connections+1, open.Bytes+c.account.bytes()
					}
				}
				if open != g.Usage() || open.Bytes > g.memory.budget() || len(g.memory.holders) > open.Connections {
					t.Fatalf("%+v is open, and %+v is counted", open, g.Usage())
				}
			},
		})
	})
}

// flood keeps that many calls of one cost in line, until ctx ends.
func flood(ctx context.Context, g *Gate, address string, calls int, cost time.Duration, floods *sync.WaitGroup) {
	for range calls {
		c := g.connect(address)
		floods.Go(func() {
			for ctx.Err() == nil {
				_ = c.Turn(ctx, func() error { time.Sleep(cost); return nil })
			}
		})
	}
}

func TestCostlyCallsDelayOnlyTheirOwnClients(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const page, receipt = 100 * time.Millisecond, 100 * time.Microsecond
		g := gateFor(t, 10_000)
		ctx, stop := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for i := range byte(16) {
			flood(ctx, g, netip.AddrFrom4([4]byte{10, 0, 0, i}).String(), 20, page, &calls)
		}
		time.Sleep(time.Second)
		for range 500 {
			time.Sleep(10 * time.Millisecond)
			c, asked := g.connect(shop), time.Now()
			calls.Go(func() {
				if err := c.Turn(t.Context(), func() error { time.Sleep(receipt); return nil }); err != nil {
					t.Errorf("a receipt, after %v: %v", time.Since(asked), err)
				}
			})
		}
		stop()
		calls.Wait()
		if synctest.Wait(); g.turns.workers != 0 || len(g.turns.waiting) > 0 {
			t.Errorf("%d turns are taken, and %d clients wait", g.turns.workers, len(g.turns.waiting))
		}
	})
}

func TestACallIsRefusedOnlyAfterItsPatienceAndAnUrgentOneGoesFirst(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := gateFor(t, 100)
		g.turns.workersMax = 1
		finish := make(chan error)
		go func() { _ = g.connect(hog).Turn(t.Context(), func() error { return <-finish }) }()
		synctest.Wait()
		began := time.Now()
		if err := g.connect(shop).Turn(t.Context(), nothing); !errors.Is(err, ErrNoTurn) || time.Since(began) != patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		var order []string
		ordinary, urgent := g.connect(shop), g.connect(shop)
		go func() { _ = ordinary.Turn(t.Context(), func() error { order = append(order, "ordinary"); return nil }) }()
		synctest.Wait()
		go func() {
			_ = urgent.UrgentTurn(t.Context(), func() error { order = append(order, "urgent"); return nil })
		}()
		synctest.Wait()
		close(finish)
		if synctest.Wait(); !slices.Equal(order, []string{"urgent", "ordinary"}) {
			t.Error(order)
		}
	})
}

func TestAClientOverItsRateStandsAsideOrMustConnectAgain(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := newGate(t, Config{MemoryBytes: 6 * connectionBytes, RequestsPerSecond: 1})
		var callers []*caller
		for range 4 {
			callers = append(callers, g.connect(hog))
		}
		began := time.Now()
		first, third := callers[0].Turn(t.Context(), nothing), callers[2].Turn(t.Context(), nothing)
		health := callers[3].UrgentTurn(t.Context(), nothing)
		if first != nil || !errors.Is(third, ErrTooFast) || health != nil || time.Since(began) != 2*patience {
			t.Errorf("after %v: %v, %v and %v", time.Since(began), first, third, health)
		}
		callers[0].client.requests.AllowN(time.Now(), burstSeconds)
		crowded := g.connect(hog)
		if err := crowded.Turn(t.Context(), nothing); !errors.Is(err, ErrTooFast) || crowded.header.Get("Connection") != "close" {
			t.Errorf("with no room to stand aside: %v, %v", err, crowded.header)
		}
	})
}

func TestNewCallsGiveWayToALateBlockAndAcceptedOnesDoNot(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := gateFor(t, 100)
		results := make(chan error, 10)
		g.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			time.Sleep(blockLateAfter)
			for range cap(results) {
				c := g.connect(shop)
				go func() { results <- c.Turn(t.Context(), nothing) }()
			}
			if synctest.Wait(); len(results) != 1 {
				t.Errorf("%d calls went before the block, where one may trickle through", len(results))
			}
			if err := g.connect(shop).UrgentTurn(t.Context(), nothing); err != nil {
				t.Error(err)
			}
		})).ServeHTTP(nil, nil)
		for range cap(results) {
			if err := <-results; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestSlowChoresKeepNobodyFromATurn(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := gateFor(t, 100)
		var calls sync.WaitGroup
		for range 2 * turnsMax {
			c := g.connect(hog)
			calls.Go(func() {
				_ = c.Chore(t.Context(), func() { time.Sleep(time.Minute) })
			})
		}
		synctest.Wait()
		if err := g.connect(shop).Turn(t.Context(), nothing); err != nil {
			t.Error(err)
		}
		calls.Wait()
		if synctest.Wait(); g.turns.workers != 0 || g.chores.workers != 0 {
			t.Errorf("%d turns are taken, and %d places for a chore", g.turns.workers, g.chores.workers)
		}
	})
}

func TestABacklogTakesItsMemoryFromClientsButLeavesThemAThird(t *testing.T) {
	backlog := 0
	g := newGate(t, Config{MemoryBytes: 12 * connectionBytes, Backlog: func() int { return backlog }})
	owner := &g.clientAt(netip.MustParseAddr("192.0.2.1")).memory
	for _, c := range []struct{ backlog, want int }{{0, 12}, {5, 7}, {100, 4}, {0, 12}} {
		backlog = c.backlog * connectionBytes
		for range 20 {
			g.memory.open(&account{evict: func() {}}, owner)
		}
		if open := g.Usage().Connections; open != c.want {
			t.Errorf("%+v: %d connections are open", c, open)
		}
	}
}

func TestAFavoredCallPassesItsOwnClientsOtherCalls(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := gateFor(t, 1000)
		var calls sync.WaitGroup
		for range 40 * turnsMax {
			c := g.connect(hog)
			calls.Go(func() {
				_ = c.Turn(t.Context(), func() error { time.Sleep(patience / 10); return nil })
			})
		}
		synctest.Wait()
		c, began := g.connect(hog), time.Now()
		if c.Favor(); c.Turn(t.Context(), nothing) != nil || time.Since(began) > patience/10 {
			t.Errorf("it waited %s behind its own client's flood", time.Since(began))
		}
		calls.Wait()
	})
}

func TestAClientsLongPollsLeaveRoomForItsPausesAndThoseForItsBatches(t *testing.T) {
	g := gateFor(t, 160)
	for _, stay := range []Stay{Poll, Pause, Priority} {
		stayed := 0
		for g.connect(hog).MayWait(stay) {
			stayed++
		}
		if stayed == 0 || g.Usage().Connections >= 160 {
			t.Errorf("%d calls stayed for reason %d, and %+v is in use", stayed, stay, g.Usage())
		}
	}
}

func TestWorkThatPanicsIsAnErrorAndTheNextIsDone(t *testing.T) {
	c := gateFor(t, 10).connect(shop)
	for range 2 * turnsMax {
		if err := c.Turn(t.Context(), func() error { panic("a bug") }); err == nil || errors.Is(err, ErrNoTurn) {
			t.Fatal(err)
		}
	}
}
