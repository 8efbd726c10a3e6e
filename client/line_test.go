package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// wireLane is one way of a line, which all calls share packet by packet.
type wireLane struct {
	bytesPerSecond int
	mu             sync.Mutex
	free           time.Time
}

// carry reports whether that many bytes have passed before ctx ends.
func (l *wireLane) carry(ctx context.Context, size int) bool {
	for ; size > 0 && ctx.Err() == nil; size -= 1400 {
		l.mu.Lock()
		start := slices.MaxFunc([]time.Time{l.free, time.Now()}, time.Time.Compare)
		l.free = start.Add(time.Duration(min(size, 1400)) * time.Second / time.Duration(l.bytesPerSecond))
		wait := time.Until(l.free)
		l.mu.Unlock()
		sleep(ctx, wait)
	}
	return ctx.Err() == nil
}

// line lies before the nodes, and has their limits: 10 s for a body, and 30 s for each 256 kB of an answer.
type line struct {
	nodes    http.RoundTripper
	down, up wireLane
}

func newLine(downKbit, upKbit int) *line {
	return &line{down: wireLane{bytesPerSecond: downKbit * 125}, up: wireLane{bytesPerSecond: upKbit * 125}}
}

func (l *line) trusting(c *Config) {
	c.TrustNodes, l.nodes, c.HTTP.Transport = true, c.HTTP.Transport, l
}

func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	sending, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	if !l.up.carry(sending, int(r.ContentLength)) && r.Context().Err() == nil {
		busy := io.NopCloser(strings.NewReader(`{"code":"busy"}`))
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: busy}, nil
	}
	response, err := l.nodes.RoundTrip(r)
	if err == nil {
		response.Body = &lineBody{response.Body, r.Context(), &l.down, time.Now().Add(30 * time.Second), 0}
	}
	return response, err
}

type lineBody struct {
	io.ReadCloser
	ctx  context.Context
	lane *wireLane
	cut  time.Time
	read int
}

func (b *lineBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into[:min(len(into), 1400)])
	if !b.lane.carry(b.ctx, n) {
		return 0, b.ctx.Err()
	} else if time.Now().After(b.cut) {
		return 0, io.ErrUnexpectedEOF
	}
	if b.read += n; b.read >= 256<<10 {
		b.read, b.cut = 0, time.Now().Add(30*time.Second)
	}
	return n, err
}

// dripper begins every answer, and ends none.
func dripper() fake {
	return fake{answer: func(r *http.Request) any {
		stream, w := io.Pipe()
		context.AfterFunc(r.Context(), func() { _ = w.CloseWithError(r.Context().Err()) })
		go func() {
			for sleep(r.Context(), time.Second/2) {
				_, _ = io.WriteString(w, ":\n\n")
			}
		}()
		return stream
	}}
}

// holdingBlocks serves blocks of so many transfers each as a node does: 2 MB at a time, or up to the limit.
func holdingBlocks(count, transfers int) fake {
	blocks := make([]ledger.Block, count+1)
	for height := 1; height <= count; height++ {
		blocks[height] = ledger.Block{
			Header: ledger.Header{Height: uint64(height), Parent: blocks[height-1].Header.Hash(), TimeMs: 10_000},
			Body:   ledger.Body{Transfers: make([]ledger.Transfer, transfers), Outcomes: make([]ledger.Outcome, transfers)},
		}
		blocks[height].CommitBody(make([]wire.Hash, transfers))
	}
	return fake{answer: func(r *http.Request) any {
		from, err := strconv.Atoi(r.URL.Query().Get("from"))
		if err != nil {
			from = count
		}
		limit := 1 + 2<<20/wire.MustSize(&blocks[1])
		if named, err := strconv.Atoi(r.URL.Query().Get("limit")); err == nil {
			limit = min(limit, named)
		}
		return &rest.Run{Blocks: blocks[min(from, count+1):min(from+limit, count+1)]}
	}}
}

func within(t *testing.T, span time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	t.Cleanup(cancel)
	return ctx
}

func TestAFeedCatchesUpOnASlowLine(t *testing.T) {
	small, large := holdingBlocks(240, 100), holdingBlocks(3, 14_000) // 4.3 MB in all, and 2.5 MB each.
	for name, c := range map[string]struct {
		kbit   int
		nodes  []fake
		last   uint64
		within time.Duration
	}{
		"control: a quick line":           {100_000, []fake{small, small, small, small}, 240, 2 * time.Second},
		"control: one node":               {1000, []fake{small}, 240, 40 * time.Second},
		"control: a dripper, quick line":  {100_000, []fake{small, dripper()}, 240, 2 * time.Second},
		"control: drippers, a quick line": {100_000, []fake{dripper(), dripper(), dripper(), small}, 240, 2 * time.Second},
		"four nodes":                      {1000, []fake{small, small, small, small}, 240, time.Minute},
		"one node, a slower line":         {150, []fake{small}, 240, 5 * time.Minute},
		"four nodes, a slower line":       {300, []fake{small, small, small, small}, 240, 3 * time.Minute},
		"large blocks, a slower line":     {200, []fake{large, large, large, large}, 3, 15 * time.Minute},
		"a dripper among them":            {1000, []fake{small, dripper(), small, small}, 240, 90 * time.Second},
		"large blocks":                    {1000, []fake{large, large, large, large}, 3, 3 * time.Minute},
		"large blocks and a dripper":      {1000, []fake{large, dripper(), large, large}, 3, 5 * time.Minute},
	} {
		play := func(_ context.Context, t *testing.T, v vectors) {
			next, began, over := uint64(1), time.Now(), errors.New("over")
			client := v.connect(t, newLine(c.kbit, c.kbit).trusting, c.nodes...)
			err := client.FollowBlocks(within(t, c.within), 1, func(blocks []ledger.Block) error {
				if blocks[0].Header.Height != next {
					return errors.New("a gap")
				} else if next += uint64(len(blocks)); next > c.last {
					return over
				}
				return nil
			})
			if t.Log("it took", time.Since(began)); !errors.Is(err, over) {
				t.Errorf("at block %d: %v", next, err)
			}
		}
		t.Run(name, func(t *testing.T) { simulate(t, play) })
	}
}

// farLine is wide and has a long round trip. It is down until a time.
type farLine struct {
	nodes     http.RoundTripper
	roundTrip time.Duration
	up        time.Time
}

func (l *farLine) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().Before(l.up) {
		return nil, errors.New("the line is down")
	}
	sleep(r.Context(), l.roundTrip)
	return l.nodes.RoundTrip(r)
}

// The chain makes those blocks in ten minutes.
func TestAFeedRegainsItsPaceAfterADropOfALineWithALongRoundTrip(t *testing.T) {
	node := holdingBlocks(800, 1)
	for _, roundTrip := range []time.Duration{0, 1300 * time.Millisecond, 4500 * time.Millisecond} {
		for _, drop := range []time.Duration{0, 12 * time.Second} {
			simulate(t, func(_ context.Context, t *testing.T, v vectors) {
				far := func(c *Config) {
					c.TrustNodes, c.HTTP.Transport = true, &farLine{c.HTTP.Transport, roundTrip, time.Now().Add(drop)}
				}
				read, over := 0, errors.New("over")
				err := v.connect(t, far, node, node, node, node).FollowBlocks(within(t, 6*time.Minute), 1, func(blocks []ledger.Block) error {
					if read += len(blocks); read == 800 {
						return over
					}
					return nil
				})
				if !errors.Is(err, over) {
					t.Errorf("with a round trip of %s and a drop of %s it read %d blocks: %v", roundTrip, drop, read, err)
				}
			})
		}
	}
}

func TestALargeBlockArrivesOnALineThatHasRoomForOnlyOneCopy(t *testing.T) {
	large := holdingBlocks(1, 14_000)
	for _, kbit := range []int{100_000, 1000, 250} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			c := v.connect(t, newLine(kbit, kbit).trusting, large, large, large, large)
			if _, err := c.FinalBlock(within(t, 3*time.Minute), 1); err != nil {
				t.Errorf("the block, at %d kbit/s: %v", kbit, err)
			}
			if height, err := c.FinalHeight(within(t, 5*time.Minute)); height != 1 && kbit >= 1000 {
				t.Errorf("the height, at %d kbit/s: %v", kbit, err)
			}
		})
	}
}

func TestKnownIssueABlockThatTakesOverFourMinutesNeverArrives(t *testing.T) {
	large := holdingBlocks(1, 14_000)
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		ctx, cancel := context.WithCancel(within(t, 20*time.Minute))
		defer cancel()
		err := v.connect(t, newLine(80, 80).trusting, large).FollowBlocks(ctx, 1, func([]ledger.Block) error {
			cancel()
			return nil
		})
		if errors.Is(err, context.Canceled) {
			err = nil
		}
		knownissue.Shows(t, err)
	})
}

func TestAPayrollIsDeliveredOnASlowLine(t *testing.T) {
	for name, c := range map[string]struct {
		kbit, count, nodes int
		dripper            bool
		within             time.Duration
	}{
		"control: a quick line":          {100_000, 4000, 4, false, 3 * time.Second},
		"control: a dripper, quick line": {100_000, 4000, 1, true, batchHedgeDelay + time.Second},
		"four nodes":                     {1000, 4000, 4, false, 40 * time.Second},
		"one node":                       {1000, 4000, 1, false, 20 * time.Second},
		"too slow for a single batch":    {100, 500, 4, false, 2 * time.Minute},
		"a dripper first":                {1000, 4000, 3, true, time.Minute},
	} {
		play := func(ctx context.Context, t *testing.T, v vectors) {
			nodes := slices.Repeat([]fake{pondering(time.Second/2, batching(v.paid))}, c.nodes)
			if c.dripper {
				nodes = slices.Insert(nodes, 0, dripper())
			}
			began, line := time.Now(), newLine(100_000, c.kbit)
			results := settleAll(within(t, c.within), t, v.connect(t, line.trusting, nodes...), v.equalRows(c.count, 1)...)
			t.Log("it took", time.Since(began))
			if open := slices.DeleteFunc(results, func(r Result) bool { return r.Status.Final }); len(open) > 0 {
				t.Errorf("%d are open: %v", len(open), open[0].Err)
			}
		}
		t.Run(name, func(t *testing.T) { simulate(t, play) })
	}
}

// Only a timeout gives the node more time for the next call.
func TestAStreamThatIsCutInsideAnEventHasTimedOutAndIsNoLie(t *testing.T) {
	for text, want := range map[string]bool{":\n\n": true, `data: {"ind`: true, "data: {\"ind\n\n": false} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			node := fake{answer: func(r *http.Request) any {
				stream, w := io.Pipe()
				context.AfterFunc(r.Context(), func() { _ = w.CloseWithError(r.Context().Err()) })
				go func() { _, _ = io.WriteString(w, text) }()
				return stream
			}}
			err := v.connect(t, nil, node).nodes[0].SubmitBatch(ctx, make([]ledger.Transfer, 1), pollWait, true, nil)
			if err == nil || errors.Is(err, context.DeadlineExceeded) != want {
				t.Errorf("after %q: %v", text, err)
			}
		})
	}
}

// The streams of receipts share the line, and are cut and begun again. No outcome is wrong. To name one node, or settle fewer at a time, avoids it.
func TestKnownIssueOnASlowDownlinkAPayrollIsSentToEachNodeManyTimes(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		const count, nodes = 500, 4
		var sent atomic.Int64
		node := batching(func(t ledger.Transfer) any { sent.Add(1); return v.paidAtLength(t) })
		c := v.connect(t, newLine(250, 100_000).trusting, slices.Repeat([]fake{node}, nodes)...)
		settleAll(within(t, 10*time.Minute), t, c, v.equalRows(count, 1)...)
		var err error
		if sent.Load() > count*nodes {
			err = fmt.Errorf("%d transfers were sent %d times to %d nodes", count, sent.Load(), nodes)
		}
		knownissue.Shows(t, err)
	})
}

func TestALiarsRefusalEndsNoBatchThatWaitsForTheUplink(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		liar := batching(func(ledger.Transfer) any { return rest.NewProblem(rest.CodeUnfunded, "") })
		honest := batching(v.paidAtLength)
		slow := fake{answer: func(r *http.Request) any {
			sleep(r.Context(), time.Duration(r.ContentLength)*time.Second/50_000)
			return honest.answer(r)
		}}
		results := settleAll(ctx, t, v.connect(t, trusting, liar, slow), v.equalRows(1500, 1)...)
		if open := slices.DeleteFunc(results, func(r Result) bool { return r.Status.Final }); len(open) > 0 {
			t.Errorf("%d are open: %v", len(open), open[0].Err)
		}
	})
}

// late gives every answer after a time, unless the caller has gone.
func late(span time.Duration, node fake) fake {
	return fake{answer: func(r *http.Request) any {
		sleep(r.Context(), span)
		return node.answer(r)
	}}
}

func TestAPaymentThatTimedOutIsGivenMoreTime(t *testing.T) {
	for _, span := range []time.Duration{time.Second, 15 * time.Second} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			r := v.Valid[0]
			if _, err := v.connect(t, nil, late(span, saying(statusOf(&r)))).Settle(ctx, r.Transfer); err != nil {
				t.Errorf("one, after %s: %v", span, err)
			}
			if err := settleAll(ctx, t, v.connect(t, nil, late(span, v.provingAll())), r.Transfer)[0].Err; err != nil {
				t.Errorf("a batch, after %s: %v", span, err)
			}
		})
	}
}

func TestErasMayBeSlowToComeButADripperHoldsUpNoReceipt(t *testing.T) {
	for _, span := range []time.Duration{0, 20 * time.Second} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			r := v.Valid[len(v.Valid)-1]
			with := func(eras fake) fake {
				return fake{answer: func(request *http.Request) any {
					if request.URL.Path == "/v1/eras" {
						return eras.answer(request)
					}
					return r
				}}
			}
			c, began := v.connect(t, nil, with(dripper()), with(late(span, saying(v.Node["/v1/eras?from=0"])))), time.Now()
			if _, err := c.Receipt(ctx, r.ID, c.Verifier()); err != nil || time.Since(began) > span+answerTimeout {
				t.Errorf("eras that take %s: after %s: %v", span, time.Since(began), err)
			}
		})
	}
}

func TestASearchAsksForShorterPagesOnASlowLine(t *testing.T) {
	for _, kbit := range []int{100_000, 250} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			var calls atomic.Int64
			node := fake{answer: func(r *http.Request) any {
				if r.URL.Path == "/v1/ledger" {
					return holdingBlocks(1, 0).answer(r)
				}
				calls.Add(1)
				from, _ := ParseCursor(r.URL.Query().Get("cursor"))
				limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
				page := rest.Feed{HasMore: true, Block: rest.BlockRef{Height: 1}}
				for i := range uint64(limit) {
					height := from.Height + 1 + i
					page.NextCursor = Cursor{Height: height, Index: 1}.String()
					page.Transfers = append(page.Transfers, rest.FeedEntry{
						Kind: rest.EntryTransfer, ID: &wire.Hash{byte(height), byte(height >> 8)}, Payer: &shop, Cursor: page.NextCursor,
						Block: rest.BlockRef{Height: height},
					})
				}
				return page
			}}
			found, err := v.connect(t, newLine(kbit, kbit).trusting, node).Search(ctx, Query{Account: shop, Limit: 1000})
			if err != nil || len(found) != 1000 || calls.Load() > 9 {
				t.Errorf("at %d kbit/s, %d were found in %d calls: %v", kbit, len(found), calls.Load(), err)
			}
		})
	}
}
