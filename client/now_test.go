package client

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// timely trusts the nodes, and goes by the test's clock.
func timely(c *Config) { c.TrustNodes, c.Now = true, time.Now }

// late waits before it looks up its newest block.
func (g growing) late(wait time.Duration) fake {
	return fake{answer: func(r *http.Request) any {
		if r.URL.Query().Get("from") == "finalized" {
			time.Sleep(wait)
		}
		return g.run(r)
	}}
}

// unless refuses a call with the code that why gives, if any. The height is 0 for the newest block.
func (g growing) unless(why func(since time.Duration, height int) rest.Code) fake {
	return fake{answer: func(r *http.Request) any {
		height, _ := strconv.Atoi(r.URL.Query().Get("from"))
		if code := why(time.Since(g.began), height); code != "" {
			return rest.NewProblem(code, "")
		}
		return g.run(r)
	}}
}

// after refuses every call for a while, and then lacks the blocks below a height.
func (g growing) after(span time.Duration, code rest.Code, prunedBelow int) fake {
	return g.unless(func(since time.Duration, height int) rest.Code {
		if since < span {
			return code
		} else if height > 0 && height < prunedBelow {
			return rest.CodeHistoryUnavailable
		}
		return ""
	})
}

// stuckAt names an old block as its newest, as a node does that is cut off, or lies.
func (g growing) stuckAt(height int) fake {
	return saying(&rest.Run{Blocks: g.blocks[height : height+1]})
}

func headAged(age time.Duration) func(*rest.Status) {
	return func(s *rest.Status) { s.Head = &rest.BlockRef{TimeMs: uint64(time.Now().Add(-age).UnixMilli())} }
}

// heardFrom returns the amounts that a feed hears of within a span.
func heardFrom(t *testing.T, c *Client, cursor string, span time.Duration) (heard []ledger.Amount, _ error) {
	err := c.Follow(within(t, span), shop, cursor, func(entry rest.FeedEntry) error {
		heard = append(heard, entry.Amount)
		return nil
	})
	return heard, err
}

// isNow reports whether a block is the last that is dated 4 s before the test began, or a moment earlier.
func (g growing) isNow(height uint64) bool {
	back := time.Duration(g.height-int(height))*g.period - 4*time.Second
	return back >= 0 && back <= g.period
}

// wantRun checks that a feed heard of every block from now to last.
func (g growing) wantRun(t *testing.T, heard []ledger.Amount, last ledger.Amount) {
	t.Helper()
	var want []ledger.Amount
	first := last + 1 - ledger.Amount(len(heard))
	for amount := first; amount <= last; amount++ {
		want = append(want, amount)
	}
	if !slices.Equal(heard, want) || !g.isNow(uint64(first)) {
		t.Errorf("it heard of %v, and not of all from 4 s before block %d to %d", heard, g.height, last)
	}
}

func TestNeitherASlowNodeNorAWrongClockMakesNowTooLateOrTooEarly(t *testing.T) {
	for _, period := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond} {
		for _, skew := range []time.Duration{0, time.Minute, -time.Minute} {
			for wait := time.Duration(0); wait < 2*time.Second; wait += 150 * time.Millisecond {
				for count := 1; count <= 2; count++ {
					simulate(t, func(_ context.Context, t *testing.T, v vectors) {
						height := uint64(80 * time.Second / period)
						chain := newGrowing(int(height), period, skew)
						got, err := v.connect(t, timely, []fake{chain.late(wait), chain.late(0)}[:count]...).Resolve(within(t, 2*time.Minute), CursorNow)
						if err != nil || !chain.isNow(got.Height) {
							t.Errorf("period %s, skew %s, wait %s: now is %s (%v), and the call came just after block %d", period, skew, wait, got, err, height)
						}
					})
				}
			}
		}
	}
}

func TestNodesThatWereDownCannotMakeNowTooLate(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain := newGrowing(100, time.Second, skew)
			node := chain.after(30*time.Second, rest.CodeSyncing, 0)
			heard, _ := heardFrom(t, v.connect(t, timely, node), CursorNow, 80500*time.Millisecond)
			chain.wantRun(t, heard, 180)
		})
	}
}

// Block 101 is built after the feed began, and dated before: its proposer hung, or several have slow clocks.
func TestALateProposerCannotMakeNowTooLate(t *testing.T) {
	for _, datesMs := range [][]int64{{-600}, {-9000}, {-9000, -3900, -1900, -1100}} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newGrowing(100, 10*time.Second, 0)
			for i, dateMs := range append([]int64{-9800}, datesMs...) {
				chain.blocks[100+i].Header.TimeMs = uint64(chain.began.UnixMilli() + dateMs)
			}
			if got, err := v.connect(t, timely, chain.late(0)).Resolve(ctx, CursorNow); err != nil || got.Height != 100 && got.Height != 101 {
				t.Errorf("with blocks dated %v, now is %s (%v)", datesMs, got, err)
			}
		})
	}
}

// The feed waits across the handoff. Block 101 is mined after it began, and is dated before.
func TestAMinersSlowClockCannotMakeNowTooLate(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain := newGrowing(100, time.Minute, 0)
		for h := 1; h <= 110; h++ {
			chain.blocks[h].Header.Kind = ledger.KindWork
			chain.blocks[h].Header.TimeMs -= 630_000
		}
		// Block 51 is the first that is dated within an hour of the call.
		node := chain.after(20*time.Minute, rest.CodeSyncing, 0)
		if got, err := v.connect(t, timely, node).Resolve(within(t, time.Hour), CursorNow); err != nil || got.Height != 51 {
			t.Errorf("now is %s (%v)", got, err)
		}
	})
}

// The honest node is away as the feed begins, and has pruned the blocks that the other would have it read.
func TestNoStaleOrLyingNodeMakesNowTooEarlyOrHoldsUpAFeed(t *testing.T) {
	for name, other := range map[string]func(growing) fake{
		"it names an old block":    func(g growing) fake { return g.stuckAt(1) },
		"it has just been cut off": func(g growing) fake { return g.stuckAt(998) },
		"it says nothing is final": func(growing) fake { return refusing(rest.CodeNoFinalityYet) },
		"it names an old head":     func(growing) fake { return refusing(rest.CodeNoFinalityYet).with(headAged(time.Hour)) },
		"it names a future head":   func(growing) fake { return refusing(rest.CodeNoFinalityYet).with(headAged(-time.Hour)) },
		"it drips":                 func(growing) fake { return dripper() },
	} {
		for _, saved := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
					chain, cursor := newGrowing(1000, 10*time.Second, 0), CursorNow
					nodes := []fake{other(chain), chain.after(15*time.Second, rest.CodeBusy, 500)}
					if saved {
						from, err := v.connect(t, timely, nodes...).Resolve(ctx, CursorNow)
						if cursor = from.String(); err != nil {
							t.Fatal(err)
						}
					}
					heard, _ := heardFrom(t, v.connect(t, timely, nodes...), cursor, time.Until(chain.began.Add(125*time.Second)))
					chain.wantRun(t, heard, 1012)
				})
			})
		}
	}
}

func TestAFeedSaysAllTheWhileThatItCannotTellWhereNowIs(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		var log strings.Builder
		logging := func(c *Config) { timely(c); c.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
		heard, err := heardFrom(t, v.connect(t, logging, newGrowing(100, time.Second, 0).stuckAt(25)), CursorNow, 3*time.Minute)
		if len(heard) > 0 || !errors.Is(err, context.DeadlineExceeded) || strings.Count(log.String(), ErrNotFresh.Error()) < 5 {
			t.Errorf("it heard of %v, ended with %v, and logged %q", heard, err, &log)
		}
	})
}

// Legacy nodes cannot say whether the handoff is over, and a time is right either way.
func TestBeforeTheHandoffOrAmongLegacyNodesNowIsATime(t *testing.T) {
	early := refusing(rest.CodeNoFinalityYet).with(headAged(0))
	old := early.with(func(s *rest.Status) { legacy(s); headAged(0)(s) })
	for name, nodes := range map[string][]fake{
		"upgraded": {early}, "on a shadow chain": {old, old}, "one is down": {old, down}, "one is frozen": {{}, old},
	} {
		for _, prunedBelow := range []int{0, 90, 102} {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				chain := newGrowing(100, time.Minute, 0)
				from, err := v.connect(t, func(c *Config) { noValidators(c); c.Now = time.Now }, nodes...).Resolve(ctx, CursorNow)
				if err != nil || from.TimeMs != chain.began.UnixMilli() {
					t.Fatalf("%s: now is %s (%v)", name, from, err)
				}
				time.Sleep(10 * time.Minute)
				heard, err := heardFrom(t, v.connect(t, timely, chain.after(0, "", prunedBelow)), from.String(), 90*time.Second)
				if prunedBelow <= 100 {
					chain.wantRun(t, heard, 111)
				} else if len(heard) > 0 || !errors.Is(err, ErrHistoryMissing) {
					t.Errorf("%s: with its first block pruned it heard of %v, and ended with %v", name, heard, err)
				}
			})
		}
	}
}

func TestWithAClockAheadNoHeadMakesNowTooLate(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain, mined := newGrowing(100, 10*time.Second, 5*time.Minute), refusing(rest.CodeNoFinalityYet)
		got, err := v.connect(t, timely, mined.with(headAged(5*time.Minute))).Resolve(t.Context(), CursorNow)
		if err != nil || got.TimeMs != int64(chain.blocks[100].Header.TimeMs) {
			t.Errorf("before the handoff now is %s (%v)", got, err)
		}
		// After it, a liar's head agrees with our clock.
		heard, _ := heardFrom(t, v.connect(t, timely, mined.with(headAged(0)), chain.late(0)), CursorNow, 365*time.Second)
		chain.wantRun(t, heard, 136)
	})
}

// No block is fresh by our clock for three hours, and the feed then goes back to where it was asked to begin.
func TestAClockThatIsHoursAheadMakesAFeedPassOverNothing(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain := newGrowing(200, time.Minute, 3*time.Hour)
		heard, _ := heardFrom(t, v.connect(t, timely, chain.late(0)), CursorNow, 182*time.Minute+time.Second)
		chain.wantRun(t, heard, 382)
	})
}

// The node is wiped after block 201, and comes back from a snapshot of block 204.
func TestAClockThatIsHoursAheadHidesNoGapInAFeed(t *testing.T) {
	for _, skew := range []time.Duration{0, 3 * time.Hour} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			node := newGrowing(200, time.Minute, skew).unless(func(since time.Duration, height int) rest.Code {
				if since > 90*time.Second && since < 5*time.Minute {
					return rest.CodeSyncing
				} else if since > 90*time.Second && height > 0 && height < 204 {
					return rest.CodeHistoryUnavailable
				}
				return ""
			})
			if heard, err := heardFrom(t, v.connect(t, timely, node), CursorNow, 185*time.Minute); !errors.Is(err, ErrHistoryMissing) {
				t.Errorf("with a clock %s ahead it heard of %v, and ended with %v", skew, heard, err)
			}
		})
	}
}

// Block 20 has been the finalized one for three hours, and stays so for five minutes more. One node then takes a second for
// each block. The other gives none, and says that it lacks those below a height.
func TestAFeedBegunInAStallPassesOverNothingThatWasPaidSince(t *testing.T) {
	for _, lackedBelow := range []int{0, 203, 1000} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain := newGrowing(200, time.Minute, 0)
			holder := fake{answer: func(r *http.Request) any {
				if time.Since(chain.began) < 5*time.Minute {
					return chain.stuckAt(20).answer(r)
				}
				return late(time.Second, chain.late(0)).answer(r)
			}}
			other := chain.unless(func(_ time.Duration, height int) rest.Code {
				if height > 0 && height < lackedBelow {
					return rest.CodeHistoryUnavailable
				}
				return rest.CodeBusy
			})
			heard, _ := heardFrom(t, v.connect(t, timely, holder, other), CursorNow, 630*time.Second)
			chain.wantRun(t, heard, 210)
		})
	}
}
