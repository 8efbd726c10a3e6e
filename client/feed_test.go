package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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
