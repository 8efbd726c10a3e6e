package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var shop = ledger.Address{1}

// history has no finalization, so only a trusting client takes it. Block h pays the shop h, twice.
func history() []ledger.Block {
	blocks := make([]ledger.Block, 7)
	for height := 1; height < len(blocks); height++ {
		paid := ledger.Transfer{Payee: shop, Amount: ledger.Amount(height)}
		blocks[height] = ledger.Block{
			Header: ledger.Header{Height: uint64(height), Parent: blocks[height-1].Header.Hash()},
			Body:   ledger.Body{Transfers: []ledger.Transfer{paid, paid}, Outcomes: make([]ledger.Outcome, 2)},
		}
		blocks[height].CommitBody(make([]wire.Hash, 2))
	}
	return blocks
}

// serving gives the history up to a height, three blocks at a time, as alter leaves them.
func serving(last int, alter func([]ledger.Block) []ledger.Block) fake {
	return fake{answer: func(r *http.Request) any {
		from, err := strconv.Atoi(r.URL.Query().Get("from"))
		if err != nil {
			from = last
		}
		blocks := history()[min(from, last+1):min(from+3, last+1)]
		if alter != nil && len(blocks) > 1 {
			blocks = alter(blocks)
		}
		return &rest.Run{Blocks: blocks}
	}}
}

// follow returns the cursors that are visited until ctx ends or the last block is seen.
func follow(ctx context.Context, c *Client, cursor string) (string, error) {
	var cursors []string
	err := c.Follow(ctx, shop, cursor, func(entry rest.FeedEntry) error {
		if cursors = append(cursors, entry.Cursor); entry.Cursor == "6-2" {
			return context.Canceled
		}
		return nil
	})
	return strings.Join(cursors, " "), err
}

func TestNoNodeCanSilenceAFeedOrLeaveAGapInIt(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		began := time.Now()
		got, _ := follow(ctx, v.connect(t, trusting,
			fake{}, serving(0, nil), refusing(rest.CodeHistoryUnavailable),
			serving(6, func(b []ledger.Block) []ledger.Block { return b[1:] }),
			serving(6, func(b []ledger.Block) []ledger.Block { return slices.Insert(b[2:], 0, b[0]) }),
			serving(6, func(b []ledger.Block) []ledger.Block { b[0].Body = ledger.Body{}; return b }),
			serving(6, nil),
		), "2-1")
		if want := "2-2 3-1 3-2 4-1 4-2 5-1 5-2 6-1 6-2"; got != want || time.Since(began) > 3*time.Second {
			t.Errorf("got %s after %s on the fake clock, want %s", got, time.Since(began), want)
		}
	})
}

func TestBlocksThatNoValidatorFinalizedAreNotFollowed(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		if got, err := follow(ctx, v.connect(t, nil, serving(6, nil)), ""); got != "" ||
			!errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestFollowEndsOnlyWhenNoUpgradedNodeCanEverServeTheCursor(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		old, pruned := refusing(rest.CodeNoFinalityYet).with(legacy), refusing(rest.CodeHistoryUnavailable)
		if _, err := follow(ctx, v.connect(t, nil, old, pruned), ""); !errors.Is(err, ErrHistoryMissing) {
			t.Errorf("past a gap: %v", err)
		}
		if _, err := follow(ctx, v.connect(t, nil, pruned), "x"); err == nil ||
			!strings.Contains(err.Error(), "not a cursor") {
			t.Errorf("with a bad cursor: %v", err)
		}
		if _, err := follow(ctx, v.connect(t, nil, fake{}, pruned), ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("while a node is down: %v", err)
		}
	})
}

func TestNowIsTheLatestThatAnyNodeProvesOrElseTheBeginning(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		early := refusing(rest.CodeNoFinalityYet)
		for want, c := range map[string]*Client{
			"6-0": v.connect(t, trusting, early, serving(2, nil), fake{}, serving(5, nil)),
			"0-0": v.connect(t, nil, early, serving(5, nil)),
		} {
			if got, err := c.Resolve(ctx, CursorNow); err != nil || got.String() != want {
				t.Errorf("got %s, %v; want %s", got, err, want)
			}
		}
	})
}

// growing is a chain that has made a block every period since it had height blocks, at the moment of the call.
// Its clock is skew behind ours, and block h pays the shop h.
type growing struct {
	blocks []ledger.Block
	began  time.Time
	height int
	period time.Duration
}

func newGrowing(height int, period, skew time.Duration) growing {
	g := growing{blocks: make([]ledger.Block, 2*height), began: time.Now(), height: height, period: period}
	for h := 1; h < len(g.blocks); h++ {
		at := g.began.Add(time.Duration(h-height)*period - skew)
		g.blocks[h] = ledger.Block{
			Header: ledger.Header{Height: uint64(h), Parent: g.blocks[h-1].Header.Hash(), TimeMs: uint64(at.UnixMilli()), Kind: ledger.KindStaked},
			Body: ledger.Body{
				Transfers: []ledger.Transfer{{Payee: shop, Amount: ledger.Amount(h)}}, Outcomes: make([]ledger.Outcome, 1),
			},
		}
		g.blocks[h].CommitBody(make([]wire.Hash, 1))
	}
	return g
}

// run gives one block.
func (g growing) run(r *http.Request) *rest.Run {
	last := min(g.height+int(time.Since(g.began)/g.period), len(g.blocks)-1)
	from, err := strconv.Atoi(r.URL.Query().Get("from"))
	if err != nil {
		from = last
	}
	return &rest.Run{Blocks: g.blocks[min(from, last+1):min(from+1, last+1)]}
}

// late waits before it looks up its newest block.
func (g growing) late(wait time.Duration) fake {
	return fake{answer: func(r *http.Request) any {
		if r.URL.Query().Get("from") == "finalized" {
			time.Sleep(wait)
		}
		return g.run(r)
	}}
}

func TestASlowNodeCannotMakeNowTooLate(t *testing.T) {
	const slow = 1800 * time.Millisecond
	for name, c := range map[string]struct {
		waits []time.Duration
		skew  time.Duration
		// early is by how many blocks. A lone slow answer looks the same as one to a clock that is a little ahead.
		early uint64
	}{
		"with prompt nodes":         {waits: []time.Duration{0, 100 * time.Millisecond}},
		"beside a prompt one":       {waits: []time.Duration{slow, 0}},
		"alone":                     {waits: []time.Duration{slow}, early: 1},
		"though our clock is ahead": {waits: []time.Duration{slow, 0}, skew: time.Minute},
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newGrowing(20, 500*time.Millisecond, c.skew)
			var nodes []fake
			for _, wait := range c.waits {
				nodes = append(nodes, chain.late(wait))
			}
			if got, err := v.connect(t, trusting, nodes...).Resolve(ctx, CursorNow); err != nil || got.Height != 21-c.early {
				t.Errorf("%s: now is %s (%v), and block 21 was made after the call began", name, got, err)
			}
		})
	}
}

func TestNodesThatWereDownCannotMakeNowTooLate(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newGrowing(40, time.Second, skew)
			node := fake{answer: func(r *http.Request) any {
				if time.Since(chain.began) < 30*time.Second {
					return rest.NewProblem(rest.CodeSyncing, "")
				}
				return chain.run(r)
			}}
			if got, err := v.connect(t, trusting, node).Resolve(ctx, CursorNow); err != nil || got.Height != 41 {
				t.Errorf("with a clock %s ahead, now is %s (%v), and block 41 was made after the call began", skew, got, err)
			}
		})
	}
}

// The feed waits across the handoff. Block 41 is mined after it began, and is dated before.
func TestAMinersSlowClockCannotMakeNowTooLate(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newGrowing(40, time.Second, 0)
		for h := 1; h <= 50; h++ {
			chain.blocks[h].Header.Kind = ledger.KindWork
			chain.blocks[h].Header.TimeMs -= 10_000
		}
		node := fake{answer: func(r *http.Request) any {
			if time.Since(chain.began) < 30*time.Second {
				return rest.NewProblem(rest.CodeSyncing, "")
			}
			return chain.run(r)
		}}
		if got, err := v.connect(t, trusting, node).Resolve(ctx, CursorNow); err != nil || got != (Cursor{}) {
			t.Errorf("now is %s (%v), and not the beginning", got, err)
		}
	})
}

func TestWithAClockAheadNoFirstAnswerMakesNowTooLate(t *testing.T) {
	for _, period := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond} {
		for wait := time.Duration(0); wait < 2*time.Second; wait += 150 * time.Millisecond {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				chain := newGrowing(50, period, time.Minute)
				// Block 51 is the first that is made after the call. Block 50, made just before, may count too.
				if got, err := v.connect(t, trusting, chain.late(wait)).Resolve(ctx, CursorNow); err != nil ||
					got.Height != 50 && got.Height != 51 {
					t.Errorf("with a block each %s and a wait of %s, now is %s (%v)", period, wait, got, err)
				}
			})
		}
	}
}

func TestAFeedBegunBeforeTheHandoffPassesOverPrunedBlocksOnlyIfTheyAreOlder(t *testing.T) {
	// Of blocks that are 25 minutes apart, 17 is the last that is over an hour old.
	for prunedBelow, want := range map[int]string{0: "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20",
		10: "1 18 19 20", 19: "1"} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newGrowing(20, 25*time.Minute, 0)
			node := fake{answer: func(r *http.Request) any {
				from, _ := strconv.Atoi(r.URL.Query().Get("from"))
				if time.Since(chain.began) < time.Second {
					return rest.NewProblem(rest.CodeNoFinalityYet, "")
				} else if from > 1 && from < prunedBelow { // It prunes once it has given block 1.
					return rest.NewProblem(rest.CodeHistoryUnavailable, "")
				}
				return chain.run(r)
			}}
			var heard []string
			err := v.connect(t, trusting, node).Follow(ctx, shop, CursorNow, func(entry rest.FeedEntry) error {
				heard = append(heard, entry.Amount.String())
				return nil
			})
			if got := strings.Join(heard, " "); got != want || errors.Is(err, ErrHistoryMissing) != (prunedBelow == 19) {
				t.Errorf("pruned below %d, it heard of %s, and ended with %v", prunedBelow, got, err)
			}
		})
	}
}

// The search for a moment looks far back, where the honest node has pruned, though the answer is recent.
func TestALiarCannotKeepARecentBlockFromBeingFoundOnAPrunedChain(t *testing.T) {
	for name, lie := range map[string]func(*http.Request) any{
		"control":         refusing(rest.CodeHistoryUnavailable).answer,
		"it says busy":    refusing(rest.CodeBusy).answer,
		"it says nothing": func(r *http.Request) any { <-r.Context().Done(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				chain := newGrowing(1000, time.Second, 0)
				keeping := func(older func(*http.Request) any) fake {
					return fake{answer: func(r *http.Request) any {
						if from, err := strconv.Atoi(r.URL.Query().Get("from")); err == nil && from < 800 {
							return older(r)
						}
						return chain.run(r)
					}}
				}
				c := v.connect(t, trusting, keeping(lie), keeping(refusing(rest.CodeHistoryUnavailable).answer))
				if got, err := LastBefore(ctx, c, chain.began.Add(-100*time.Second), 1000); err != nil || got.Height != 899 {
					t.Errorf("after %s it gave block %d: %v", time.Since(chain.began), got.Height, err)
				}
				_, err := LastBefore(t.Context(), c, chain.began.Add(-300*time.Second), 1000)
				if err == nil || errors.Is(err, ErrHistoryMissing) != (name == "control") {
					t.Errorf("for a block that is pruned: %v", err)
				}
			})
		})
	}
}

func TestTheBlockBeforeAMomentIsFoundHoweverSlowTheArchiveIs(t *testing.T) {
	for seed := range uint64(40) {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain, dice := newGrowing(64, time.Hour, 0), rand.New(rand.NewPCG(seed, 0))
			want, slowest := dice.Uint64N(65), []time.Duration{time.Second, 8 * time.Second, 50 * time.Second}[seed%3]
			archive := fake{answer: func(r *http.Request) any {
				if !sleep(r.Context(), slowest) {
					return nil
				}
				return chain.run(r)
			}}
			c := v.connect(t, trusting, refusing(rest.CodeHistoryUnavailable), archive)
			at := chain.began.Add(time.Duration(int(want)-64)*time.Hour + time.Minute)
			if got, err := LastBefore(t.Context(), c, at, 64); err != nil || got.Height != want {
				t.Errorf("seed %d gave block %d for %d: %v", seed, got.Height, want, err)
			}
		})
	}
}

// besideALiar returns a liar that puts now at the beginning, and an honest node that is busy just then and has pruned the first blocks.
func besideALiar(lie func(growing, *http.Request) any) []fake {
	chain := newGrowing(1000, time.Minute, 0)
	liar := fake{answer: func(r *http.Request) any {
		if r.URL.Query().Get("from") == "finalized" {
			return rest.NewProblem(rest.CodeNoFinalityYet, "")
		}
		return lie(chain, r)
	}}
	honest := fake{answer: func(r *http.Request) any {
		if from, err := strconv.Atoi(r.URL.Query().Get("from")); time.Since(chain.began) < time.Second {
			return rest.NewProblem(rest.CodeBusy, "")
		} else if err == nil && from < 500 {
			return rest.NewProblem(rest.CodeHistoryUnavailable, "")
		}
		return chain.run(r)
	}}
	return []fake{liar, honest}
}

// heldByALiar returns an error if a feed has not come to a new payment in three minutes, and what it logged.
func heldByALiar(t *testing.T, lie func(growing, *http.Request) any) (logged string, held error) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		var log strings.Builder
		c := v.connect(t, func(c *Config) { c.TrustNodes, c.Logger = true, slog.New(slog.NewTextHandler(&log, nil)) }, besideALiar(lie)...)
		heard, err := heardFromNow(t, c, 3*time.Minute)
		if at := slices.Index(heard, 1001); at < 60 || heard[at-60] != 941 {
			held = fmt.Errorf("it heard of %v, and ended with %w", heard, err)
		}
		logged = log.String()
	})
	return logged, held
}

func lacking(growing, *http.Request) any    { return rest.NewProblem(rest.CodeHistoryUnavailable, "") }
func sayingBusy(growing, *http.Request) any { return rest.NewProblem(rest.CodeBusy, "") }
func dripping(g growing, r *http.Request) any {
	sleep(r.Context(), 20*time.Second)
	return g.run(r)
}

func TestAFeedSaysWhichOldBlocksItPassesOverWhenEveryNodeLacksThem(t *testing.T) {
	if logged, held := heldByALiar(t, lacking); held != nil || !strings.Contains(logged, "first=1 last=939") {
		t.Errorf("%v; it logged %q", held, logged)
	}
}

// The liar may hold the old blocks, so the feed waits for each of them. It must say so all the while.
func TestALiarsEarlyNowCannotHoldUpAFeedInSilence(t *testing.T) {
	for _, test := range []struct {
		lie      func(growing, *http.Request) any
		heard    []ledger.Amount
		warning  string
		warnings int
	}{
		{sayingBusy, nil, `no node proves a new finalized block; trying on" height=1 `, 6},            // Every 30 s.
		{dripping, []ledger.Amount{1, 2, 3, 4, 5, 6, 7, 8, 9}, "still reading blocks from before", 4}, // With every second block.
	} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			var log strings.Builder
			c := v.connect(t, func(c *Config) { c.TrustNodes, c.Logger = true, slog.New(slog.NewTextHandler(&log, nil)) }, besideALiar(test.lie)...)
			heard, err := heardFromNow(t, c, 190*time.Second)
			if !slices.Equal(heard, test.heard) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("it heard of %v, and ended with %v", heard, err)
			}
			if logged := log.String(); strings.Count(logged, test.warning) != test.warnings || strings.Count(logged, "level=WARN") != test.warnings {
				t.Errorf("it logged %q", logged)
			}
		})
	}
}

func TestKnownIssueALiarHoldsUpAFeedWhoseNowItMadeTooEarly(t *testing.T) {
	for _, lie := range []func(growing, *http.Request) any{sayingBusy, dripping} {
		_, held := heldByALiar(t, lie)
		knownissue.Shows(t, held)
	}
}

func TestKnownIssueALiarHoldsUpAFeedFromASavedCursorThatItMadeTooEarly(t *testing.T) {
	follow := func(lie func(growing, *http.Request) any) (ended error) {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			nodes := besideALiar(lie)
			saved, err := v.connect(t, trusting, nodes...).Resolve(ctx, CursorNow)
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			ended = v.connect(t, trusting, nodes...).Follow(ctx, shop, saved.String(), func(rest.FeedEntry) error {
				return errors.New("it heard of a payment")
			})
		})
		return ended
	}
	if err := follow(lacking); !errors.Is(err, ErrHistoryMissing) {
		t.Fatalf("control, when every node lacks the blocks: %v", err)
	}
	var symptom error
	if errors.Is(follow(sayingBusy), context.DeadlineExceeded) {
		symptom = errors.New("in five minutes it heard of no payment, and did not end")
	}
	knownissue.Shows(t, symptom)
}

// By our clock every block is over an hour older than the feed, and the node is away for a while.
func TestAClockThatIsHoursAheadMakesAFeedPassOverNothing(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain := newGrowing(100, 10*time.Second, 3*time.Hour)
		node := fake{answer: func(r *http.Request) any {
			if since := time.Since(chain.began); since > 15*time.Second && since < 5*time.Minute && !r.URL.Query().Has("limit") &&
				r.URL.Query().Get("from") != "finalized" {
				return rest.NewProblem(rest.CodeBusy, "")
			}
			return chain.run(r)
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute+time.Second)
		defer cancel()
		var heard []ledger.Amount
		_ = v.connect(t, trusting, node).Follow(ctx, shop, CursorNow, func(entry rest.FeedEntry) error {
			heard = append(heard, entry.Amount)
			return nil
		})
		if len(heard) != 36 || heard[0] != 101 {
			t.Errorf("it heard of %v", heard)
		}
	})
}

// heardFromNow returns the amounts that a feed hears of within a span.
func heardFromNow(t *testing.T, c *Client, span time.Duration) (heard []ledger.Amount, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	err := c.Follow(ctx, shop, CursorNow, func(entry rest.FeedEntry) error {
		heard = append(heard, entry.Amount)
		return nil
	})
	return heard, err
}

// The node is wiped after block 101, and comes back from a snapshot of block 120.
func TestAClockThatIsHoursAheadHidesNoGapInAFeed(t *testing.T) {
	for _, skew := range []time.Duration{0, 3 * time.Hour} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain := newGrowing(100, 10*time.Second, skew)
			node := fake{answer: func(r *http.Request) any {
				from, err := strconv.Atoi(r.URL.Query().Get("from"))
				if since := time.Since(chain.began); since > 15*time.Second && since < 5*time.Minute {
					return rest.NewProblem(rest.CodeSyncing, "")
				} else if since > 15*time.Second && err == nil && from < 120 {
					return rest.NewProblem(rest.CodeHistoryUnavailable, "")
				}
				return chain.run(r)
			}}
			if heard, err := heardFromNow(t, v.connect(t, trusting, node), 6*time.Minute); !errors.Is(err, ErrHistoryMissing) {
				t.Errorf("with a clock %s ahead it heard of %v, and ended with %v", skew, heard, err)
			}
		})
	}
}

// skippedAfterAStall returns an error if a feed passes over a block that one node holds, and takes wait to give.
// Block 20 has been the finalized one for three hours. The rest become final after the feed has begun.
// A second node gives no block, and says that it lacks those below a height.
func skippedAfterAStall(t *testing.T, wait time.Duration, lackedBelow int) (err error) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain := newGrowing(200, time.Minute, 0)
		holder := fake{answer: func(r *http.Request) any {
			if time.Since(chain.began) > 10*time.Second {
				sleep(r.Context(), wait)
				return chain.run(r)
			} else if r.URL.Query().Get("from") == "finalized" {
				return &rest.Run{Blocks: chain.blocks[20:21]}
			}
			return &rest.Run{}
		}}
		other := fake{answer: func(r *http.Request) any {
			if from, err := strconv.Atoi(r.URL.Query().Get("from")); err == nil && from < lackedBelow {
				return rest.NewProblem(rest.CodeHistoryUnavailable, "")
			}
			return rest.NewProblem(rest.CodeBusy, "")
		}}
		if heard, _ := heardFromNow(t, v.connect(t, trusting, holder, other), 10*time.Minute); slices.Index(heard, 200) != 179 {
			err = fmt.Errorf("with %s for each block it heard of %v", wait, heard)
		}
	})
	return err
}

func TestAFeedBegunInAStallPassesOverNothingThatItsNodesHold(t *testing.T) {
	err := errors.Join(skippedAfterAStall(t, 0, 0), skippedAfterAStall(t, time.Second, 0), skippedAfterAStall(t, time.Second, 25))
	if err != nil {
		t.Error(err)
	}
}

func TestOneNodesWordMakesAFeedPassOverNothing(t *testing.T) {
	if err := skippedAfterAStall(t, time.Second, 1000); err != nil {
		t.Error(err)
	}
}
