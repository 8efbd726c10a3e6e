package fetch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	s, ms          = time.Second, time.Millisecond
	kb, mb         = 1 << 10, 1 << 20
	step           = 70 * ms
	requestTimeout = 30 * s
)

var errNo = errors.New("no")

// A peer begins each answer after a delay, and sends it at its own pace or at its share of the line.
type peer struct {
	name           string
	odds           Odds
	delay          time.Duration
	bytesPerSecond int // Zero is no limit.
	// junkBytes, unless zero, are sent in place of the answer. It falls silent after silentAfter bytes, unless that is zero.
	junkBytes, silentAfter int
	err                    error
	asked                  atomic.Int32
}

func silent(name string) *peer { return &peer{name: name, delay: time.Hour} }

// A world is one fetcher on a line. Its peers have a subnet each, and are chosen unless they are called callers.
type world struct {
	*Fetcher
	ctx                 context.Context //nolint:containedctx // It is the test's.
	began               time.Time
	lineBytesPerSecond  int
	sharers, mostAtOnce atomic.Int64
}

func play(t *testing.T, name string, lineBytesPerSecond int, test func(*testing.T, *world)) {
	t.Run(name, func(t *testing.T) {
		race.Bubble(t, func(t *testing.T) {
			test(t, &world{Fetcher: New(Config{Patience: s, Timeout: 8 * s}), ctx: t.Context(), began: time.Now(), lineBytesPerSecond: lineBytesPerSecond})
		})
	})
}

func (w *world) send(ctx context.Context, p *peer, bytes int, arrived *p2p.Arrival) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if p.asked.Add(1); !await.Sleep(ctx, p.delay) || p.err != nil {
		return errors.Join(ctx.Err(), p.err)
	}
	size := int64(max(bytes, p.junkBytes))
	arrived.Size.Store(size)
	w.mostAtOnce.Store(max(w.mostAtOnce.Load(), w.sharers.Add(1)))
	defer w.sharers.Add(-1)
	for arrived.Bytes.Load() < size {
		if !await.Sleep(ctx, step) {
			return ctx.Err()
		}
		speed := float64(w.lineBytesPerSecond) / float64(w.sharers.Load())
		if p.bytesPerSecond > 0 {
			speed = min(speed, float64(p.bytesPerSecond))
		}
		if p.silentAfter == 0 || arrived.Bytes.Load() < int64(p.silentAfter) {
			arrived.Bytes.Store(min(size, arrived.Bytes.Load()+int64(speed*step.Seconds())))
		}
	}
	if p.junkBytes > 0 {
		return errNo
	}
	return nil
}

// get returns who answered, or nothing.
func (w *world) get(want Want, bytes int, peers ...*peer) string {
	byID := map[p2p.PeerID]*peer{}
	var sources []Source
	for _, p := range peers {
		id, subnet := p2p.PeerID(p.name), p2p.SubnetOf(netip.AddrFrom4([4]byte{60, byte(len(p.name)), p.name[len(p.name)-1], 1}))
		byID[id] = p
		sources = append(sources, Source{p2p.Remote{ID: id, Subnet: subnet, Chosen: !strings.HasPrefix(p.name, "caller")}, p.odds})
	}
	want.Sources = func() []Source { return sources }
	_, from, _ := Get(w.ctx, w.Fetcher, want, func(ctx context.Context, id p2p.PeerID, arrived *p2p.Arrival) (bool, error) {
		return true, w.send(ctx, byID[id], bytes, arrived)
	})
	return string(from.ID)
}

// pull fetches pieces in order, with a window of them wanted at once. It reports whether all came.
func (w *world) pull(pieces, bytes, guess int, peers ...*peer) bool {
	const window = 24
	var next atomic.Int64
	var queue []chan string
	all := true
	for taken := range pieces {
		for i := taken + len(queue); len(queue) < window && i < pieces; i++ {
			from := make(chan string, 1)
			queue = append(queue, from)
			want := Want{Need: Ahead, Place: uint64(i), Bytes: guess, Awaited: func() bool { return int64(i) == next.Load() }}
			go func() { from <- w.get(want, bytes, peers...) }()
			synctest.Wait()
		}
		all, queue = <-queue[0] != "" && all, queue[1:]
		next.Add(1)
	}
	return all
}

func several(count int, name string, like func(*peer)) (peers []*peer) {
	for i := range count {
		p := &peer{name: fmt.Sprint(name, " ", i)}
		like(p)
		peers = append(peers, p)
	}
	return peers
}

func TestWhoseAnswerIsTakenAndWhen(t *testing.T) {
	const wide, narrow = 100 * mb, 250_000
	quick := func() *peer { return &peer{name: "quick"} }
	drips := func(name string, bytesPerSecond int) *peer {
		return &peer{name: name, bytesPerSecond: bytesPerSecond, junkBytes: 12 * mb}
	}
	for name, c := range map[string]struct {
		line, bytes int
		peers       []*peer // They are asked in this order.
		want        string
		within      time.Duration
		unasked     bool // The last peer.
	}{
		"a flowing answer is not raced":        {wide, 400 * kb, []*peer{{name: "slow", bytesPerSecond: 100 * kb}, quick()}, "slow", 4100 * ms, true},
		"nor is one that is nearly through":    {wide, 800 * kb, []*peer{{name: "slow", bytesPerSecond: 100 * kb}, quick()}, "slow", 8100 * ms, true},
		"a trickle is raced":                   {wide, mb, []*peer{{name: "slow", bytesPerSecond: 30 * kb}, quick()}, "quick", 1100 * ms, false},
		"a burst buys little silence":          {wide, mb, []*peer{{name: "burst", bytesPerSecond: 2 * mb, silentAfter: 1}, quick()}, "quick", 1400 * ms, false},
		"a dripper is raced in the end":        {wide, mb, []*peer{drips("drips", 100*kb), quick()}, "quick", 5100 * ms, false},
		"an overdue answer is kept if flowing": {wide, 2 * mb, []*peer{{name: "slow", bytesPerSecond: 100 * kb}}, "slow", 21 * s, false},
		"and dropped once it dries up":         {wide, 2 * mb, []*peer{{name: "slow", bytesPerSecond: 100 * kb, silentAfter: 800 * kb}}, "", 17100 * ms, false},
		"a refusal costs no time":              {wide, 1, []*peer{{name: "no 1", err: errNo}, {name: "no 2", err: errNo}, quick()}, "quick", step, false},
		"a late answer is still taken":         {wide, 1, []*peer{{name: "late", delay: 1800 * ms}, silent("silent")}, "late", 1900 * ms, false},
		"each silent peer costs one patience":  {wide, 1, []*peer{silent("s 1"), silent("s 2"), silent("s 3"), quick()}, "quick", 3100 * ms, false},
		"only so many are out at once": {
			wide, 1, append(several(requestsPerWantMax, "s", func(p *peer) { p.delay = 7 * s }), quick()), "s 0", 7100 * ms, true,
		},
		"and those that stay silent make way": {
			wide, 1, append(several(requestsPerWantMax, "s", func(p *peer) { p.delay = time.Hour }), quick()), "quick", 8100 * ms, false,
		},
		"there is nobody to ask": {wide, 1, nil, "", 0, false},
		"drippers cannot hold every place": {
			wide, mb, []*peer{drips("d 1", 30*kb), drips("d 2", 30*kb), drips("d 3", 30*kb), drips("d 4", 30*kb), quick()}, "quick", 15 * s, false,
		},
		"nor with a silent peer after them": {
			wide, mb, []*peer{drips("d 1", 30*kb), drips("d 2", 30*kb), silent("silent"), quick()}, "quick", 15 * s, false,
		},
		"nor with one that refuses": {
			wide, mb, []*peer{drips("d 1", 30*kb), drips("d 2", 30*kb), {name: "no", err: errNo}, quick()}, "quick", 2100 * ms, false,
		},
		"nor with a quicker one": {
			wide, mb, []*peer{drips("d 1", 30*kb), drips("d 2", 30*kb), drips("d 3", 80*kb), quick()}, "quick", 21 * s, false,
		},
		"nor can quicker ones": {wide, mb, []*peer{drips("d 1", 70*kb), drips("d 2", 100*kb), quick()}, "quick", 23 * s, false},
		"no probe displaces a slow answer on a full line": {
			narrow, 5 * mb, []*peer{{name: "first"}, {name: "second"}, {name: "third"}}, "first", 23 * s, true,
		},
	} {
		play(t, name, c.line, func(t *testing.T, w *world) {
			for i, p := range c.peers {
				p.odds = Odds(i) + Stranger
			}
			from := w.get(Want{}, c.bytes, c.peers...)
			if took := time.Since(w.began); from != c.want || took > c.within {
				t.Errorf("%q answered after %v", from, took)
			}
			if c.unasked && c.peers[len(c.peers)-1].asked.Load() > 0 {
				t.Error("the last peer was asked too")
			}
		})
	}
}

func TestASilentAnswerIsRacedOnlyOnceTheLineThatItSharesIsIdle(t *testing.T) {
	for need, want := range map[Need]time.Duration{Next: 3750 * ms, Vote: s} {
		play(t, fmt.Sprint(need), 100*mb, func(t *testing.T, w *world) {
			var other sync.WaitGroup
			defer other.Wait()
			other.Go(func() { w.get(Want{}, 600*kb, &peer{name: "other", bytesPerSecond: 200 * kb}) })
			synctest.Wait()
			from := w.get(Want{Need: need}, 1, silent("silent"), &peer{name: "quick", odds: Unlikely})
			if took := time.Since(w.began); from != "quick" || (took-want).Abs() > 400*ms {
				t.Errorf("%q answered after %v", from, took)
			}
		})
	}
}

func TestPiecesInFlightFollowWhatTheLineBringsAndNotHowLongEachTakes(t *testing.T) {
	const pieces, bytes = 100, 240 * kb
	for name, c := range map[string]struct {
		line   int
		delay  time.Duration
		within time.Duration
	}{"long": {100 * mb, 800 * ms, 6 * s}, "narrow": {250_000, 100 * ms, pieces * bytes * s / 250_000 * 11 / 10}} {
		play(t, name, c.line, func(t *testing.T, w *world) {
			peers := several(8, "peer", func(p *peer) { p.delay = c.delay })
			w.pull(2*firstRequestsMax, bytes, bytes, peers...)
			w.mostAtOnce.Store(0)
			began := time.Now()
			if all := w.pull(pieces, bytes, bytes, peers...); !all || time.Since(began) > c.within {
				t.Errorf("it took %v, and all came: %t", time.Since(began), all)
			}
			// On average half of each has come.
			if queued := time.Duration(w.mostAtOnce.Load()) * bytes / 2 * s / time.Duration(c.line); queued > horizon*5/4 {
				t.Errorf("%v of the line were on order at once", queued)
			}
		})
	}
}

func TestAShortQueueKeepsANarrowLineFullAndDoesNotHoldALongLinkBack(t *testing.T) {
	const pieces, narrow = 100, 250_000
	play(t, "narrow", narrow, func(t *testing.T, w *world) {
		const bytes = 64 * kb
		w.config.ShortQueue = true
		peers := several(8, "peer", func(p *peer) { p.delay = 100 * ms })
		w.pull(2*firstRequestsMax, bytes, bytes, peers...)
		w.mostAtOnce.Store(0)
		began := time.Now()
		if all := w.pull(pieces, bytes, bytes, peers...); !all || time.Since(began) > pieces*bytes*s/narrow*11/10 {
			t.Errorf("it took %v, and all came: %t", time.Since(began), all)
		}
		if most := w.mostAtOnce.Load(); most*bytes/2 > 2*narrow { // On average half of each has come.
			t.Errorf("%d pieces were on order at once", most)
		}
	})
	play(t, "long", 100*mb, func(t *testing.T, w *world) {
		w.config.ShortQueue, w.line.width, w.line.usedAt = true, narrow, time.Now()
		peers := several(8, "peer", func(p *peer) { p.delay = 800 * ms })
		if all := w.pull(pieces, 240*kb, 240*kb, peers...); !all || time.Since(w.began) > 8*s {
			t.Errorf("it took %v, and all came: %t", time.Since(w.began), all)
		}
	})
}

// The pieces are far larger than was guessed, and any three would time out together.
func TestLargePiecesComeOverANarrowLineWithLittleWaste(t *testing.T) {
	const pieces, bytes, line = 8, 2800 * kb, 250_000
	play(t, "", line, func(t *testing.T, w *world) {
		all := w.pull(pieces, bytes, kb, several(8, "peer", func(p *peer) { p.delay = 100 * ms })...)
		if took, floor := time.Since(w.began), pieces*bytes*s/line; !all || took > floor*5/4 {
			t.Errorf("it took %v, where the line needs %v, and all came: %t", took, floor, all)
		}
	})
}

func TestAPullOfThePeaksBlocksFromOnePeerGainsManyInEachRoundTrip(t *testing.T) {
	const trip = 800 * ms
	play(t, "", 100*mb, func(t *testing.T, w *world) {
		if !w.pull(30, 240*kb, 0, &peer{name: "lead", delay: trip - step}) || time.Since(w.began) > 5*trip {
			t.Errorf("sixty blocks took %v", time.Since(w.began))
		}
	})
}

func TestTheFirstPiecesAreAskedForFirstAndPeersWithNoScoreGetFew(t *testing.T) {
	play(t, "", 100*mb, func(t *testing.T, w *world) {
		const pieces, first = 40, 6
		peers, came := several(first/2, "peer", func(p *peer) { p.delay = 400 * ms }), make(chan int, pieces)
		for place := pieces - 1; place >= 0; place-- {
			go func() {
				w.get(Want{Need: Ahead, Place: uint64(place), Bytes: 200 * kb}, 200*kb, peers...)
				came <- place
			}()
			synctest.Wait()
		}
		for range pieces {
			if place := <-came; (place < first) != (time.Since(w.began) < 500*ms) {
				t.Errorf("piece %d came after %v", place, time.Since(w.began))
			}
		}
	})
}

// Four of the eight chosen peers send true pieces, of two blocks each.
func TestPeersThatDripTruePiecesDoNotHoldAPullToTheirPace(t *testing.T) {
	const pieces, bytes, peakBlock = 250, 240 * kb, 750 * ms
	for _, takes := range []time.Duration{500 * ms, 3500 * ms, 4900 * ms, 7900 * ms} {
		play(t, takes.String(), 100*mb, func(t *testing.T, w *world) {
			honest := several(4, "honest", func(p *peer) { p.delay = 500 * ms })
			drippers := several(4, "dripper", func(p *peer) { p.bytesPerSecond = int(bytes / takes.Seconds()) })
			if !w.pull(pieces, bytes, bytes, append(honest, drippers...)...) || time.Since(w.began)/(2*pieces) > peakBlock/10 {
				t.Errorf("a block takes %v, and the chain makes one in %v", time.Since(w.began)/(2*pieces), peakBlock)
			}
		})
	}
}

// Each of the liar's answers is slow, and another is always on its way. The honest peer is crowded, so its answer is slow too.
func TestAStreamOfSlowAnswersKeepsNoOtherWantOffTheLine(t *testing.T) {
	for _, need := range []Need{Vote, Next, Ahead} {
		play(t, fmt.Sprint(need), 100*mb, func(t *testing.T, w *world) {
			var liars sync.WaitGroup
			defer liars.Wait()
			var cancel context.CancelFunc
			w.ctx, cancel = context.WithTimeout(w.ctx, 10*time.Minute)
			defer cancel()
			for range 2 {
				liars.Go(func() {
					for w.ctx.Err() == nil {
						w.get(Want{Need: Vote}, 1, &peer{name: "liar", bytesPerSecond: 100 * kb, junkBytes: 12 * mb})
					}
				})
				time.Sleep(3 * s)
			}
			if w.get(Want{Need: Next}, 1, &peer{name: "small"}); time.Since(w.began) > 6*s+step {
				t.Errorf("a small answer waited until %v", time.Since(w.began))
			}
			want := Want{Need: need, Awaited: func() bool { return true }}
			if from := w.get(want, 2*mb, &peer{name: "crowded", bytesPerSecond: 80 * kb}); from == "" || time.Since(w.began) > 2*time.Minute {
				t.Errorf("%q answered after %v", from, time.Since(w.began))
			}
		})
	}
}

func TestAPeerThatHasStalledOrSentJunkIsAskedLastUntilThatIsForgotten(t *testing.T) {
	for name, liar := range map[string]*peer{
		"silent": silent("liar"), "late to refuse": {name: "liar", delay: s - ms, err: errNo},
		"junk": {name: "liar", bytesPerSecond: 10 * mb, junkBytes: 9 * mb},
	} {
		play(t, name, 100*mb, func(t *testing.T, w *world) {
			liar.odds = Named
			for range 10 {
				w.get(Want{}, kb, liar, &peer{name: "honest"})
			}
			time.Sleep(scoreLasts)
			if w.get(Want{}, kb, liar, &peer{name: "honest"}); liar.asked.Load() != 2 {
				t.Errorf("it was asked %d times", liar.asked.Load())
			}
		})
	}
}

func TestCallersCannotFillEveryAttempt(t *testing.T) {
	play(t, "", 100*mb, func(t *testing.T, w *world) {
		callers, chosen := several(9, "caller", func(*peer) {}), &peer{name: "chosen", delay: 800 * ms}
		for _, p := range append(callers, chosen) {
			w.get(Want{}, kb, p) // The callers earn far better scores.
		}
		for _, p := range callers {
			p.delay = math.MaxInt64
		}
		began := time.Now()
		if from := w.get(Want{}, kb, append(callers, chosen)...); from != "chosen" || time.Since(began) > 2*s {
			t.Errorf("%q answered after %v", from, time.Since(began))
		}
	})
}

func TestAWantEndsOnceItsSourcesHaveFailed(t *testing.T) {
	for name, c := range map[string]struct {
		err          error
		sourcesMax   int
		asked        int
		within, from time.Duration
	}{"they lack it": {errNo, 0, 9, 0, 0}, "it may not exist": {errNo, 6, 6, 0, 0}, "they are busy": {p2p.ErrBusy, 0, 9, 9 * s, 8 * s}} {
		play(t, name, mb, func(t *testing.T, w *world) {
			peers, asked := several(9, "peer", func(p *peer) { p.err = c.err }), 0
			from := w.get(Want{SourcesMax: c.sourcesMax}, 1, peers...)
			for _, p := range peers {
				asked += min(int(p.asked.Load()), 1)
			}
			if took := time.Since(w.began); from != "" || asked != c.asked || took < c.from || took > c.within {
				t.Errorf("it asked %d, and %q answered after %v", asked, from, took)
			}
		})
	}
}

// Nodes that came back together get each piece from one server, and then from one another.
func TestAPeerThatLackedAPieceIsAskedAgainWhileAnotherIsBusy(t *testing.T) {
	play(t, "", 100*mb, func(t *testing.T, w *world) {
		sources := []Source{{Remote: p2p.Remote{ID: "busy"}}, {Remote: p2p.Remote{ID: "behind"}}}
		_, from, err := Get(w.ctx, w.Fetcher, Want{Sources: func() []Source { return sources }},
			func(_ context.Context, id p2p.PeerID, _ *p2p.Arrival) (bool, error) {
				if id == "busy" {
					return false, p2p.ErrBusy
				} else if time.Since(w.began) < 3*s {
					return false, errNo
				}
				return true, nil
			})
		if took := time.Since(w.began); from.ID != "behind" || took > 4*s {
			t.Errorf("%q answered after %v (%v)", from.ID, took, err)
		}
	})
}

// Each refusal comes too soon to lower a score, and by the time of the third the first may be asked again.
func TestPeersThatRefuseInTurnDoNotKeepABusyOneFromBeingAskedAgain(t *testing.T) {
	play(t, "", 100*mb, func(t *testing.T, w *world) {
		var cancel context.CancelFunc
		w.ctx, cancel = context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		busy := &peer{name: "busy", odds: Unlikely, err: p2p.ErrBusy}
		liars := several(4, "liar", func(p *peer) { p.delay, p.err = 400*ms, errNo })
		w.get(Want{}, kb, append(liars, busy)...)
		if took := time.Since(w.began); took > 9*s || busy.asked.Load() < 12 {
			t.Errorf("it ended after %v, and the busy peer was asked %d times", took, busy.asked.Load())
		}
	})
}

func TestOtherWaysOfFetchingGetOnlyTheRoomThatPiecesLeave(t *testing.T) {
	play(t, "a narrow line", 250_000, func(t *testing.T, w *world) {
		pulled := make(chan bool)
		go func() { pulled <- w.pull(40, 240*kb, 240*kb, several(4, "peer", func(*peer) {})...) }()
		if time.Sleep(20 * s); w.HasRoom(mb) {
			t.Error("there is room on a full line")
		}
		if !<-pulled || !w.HasRoom(mb) {
			t.Error("there is none on an idle one")
		}
	})
}
