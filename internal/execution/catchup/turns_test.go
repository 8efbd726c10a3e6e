package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// freeHeaders makes a chain of difficulty one on a header, which takes no hashing. It is oldest first.
func freeHeaders(parent ledger.Header, count int) []ledger.Header {
	line := make([]ledger.Header, count)
	for i := range line {
		parent.Parent, parent.Height, parent.TimeMs = parent.Hash(), parent.Height+1, parent.TimeMs+1000
		parent.Difficulty, parent.TotalWork = 1, parent.TotalWork+1
		line[i] = parent
	}
	return line
}

// fetchOf is a bid for a proved chain of that many blocks, on one of several forks.
func fetchOf(t *testing.T, fork byte, blocks int, work ledger.Work, gainedAt time.Time) *bid {
	held := ledger.Header{Parent: wire.Hash{fork}, Difficulty: 1}
	line := freeHeaders(held, blocks)
	w, err := headers.Begin(&line[blocks-1], headers.Terms{BlockTimeMs: 1000, DueMs: math.MaxUint64})
	for i := blocks - 2; i >= 0 && err == nil; i-- {
		err = w.Step(&line[i])
	}
	chain, joinErr := w.Join(&held)
	if err != nil || joinErr != nil {
		t.Fatal(err, joinErr)
	}
	return &bid{work: work, chain: chain, gainedAt: gainedAt}
}

func TestALongWalkKeepsItsTurnOnlyByTheWorkThatItProves(t *testing.T) {
	now := time.Unix(1000, 0)
	walk := func(hashes float64, askedAt time.Time) *bid {
		return &bid{work: 500, longWalk: true, hashes: hashes, waited: time.Second, askedAt: askedAt}
	}
	for name, c := range map[string]struct {
		other *bid
		want  turn
	}{
		"invented headers":               {walk(100, now), proceed},
		"a quicker peer":                 {walk(2000, now), wait},
		"a quicker peer that went quiet": {walk(2000, now.Add(-5*time.Second)), proceed},
		"a quicker walk that is waiting": {walk(2000, time.Time{}), proceed},
		"a lighter chain is arriving":    {fetchOf(t, 1, 100, 499, now), proceed},
		"a chain as heavy is arriving":   {fetchOf(t, 1, 100, 500, now), wait},
		"a heavier chain is withheld":    {fetchOf(t, 1, 100, 900, now.Add(-stalledAfter)), proceed},
	} {
		ours := walk(1000, time.Time{})
		if got := (turns{c.other, ours}).toWalk(ours, now); got != c.want {
			t.Errorf("%s: turn %d, want %d", name, got, c.want)
		}
	}
}

func TestTheHeaviestChainThatIsArrivingIsFetchedAndNoneWaitsForAWithheldOne(t *testing.T) {
	now, notYet := time.Unix(1000, 0), time.Time{}
	stalled := func(fork byte) *bid { return fetchOf(t, fork, 100, 900, now.Add(-stalledAfter)) }
	for name, c := range map[string]struct {
		all  turns // Ours is the last.
		want turn
	}{
		"a light fork came first":        {turns{fetchOf(t, 1, 900, 100, now), fetchOf(t, 2, 100, 500, notYet)}, proceed},
		"a heavier chain has come since": {turns{fetchOf(t, 1, 100, 900, notYet), fetchOf(t, 2, 100, 500, now)}, wait},
		"a longer fork ties":             {turns{fetchOf(t, 1, 900, 500, now), fetchOf(t, 2, 100, 500, notYet)}, proceed},
		"an equal came first":            {turns{fetchOf(t, 1, 100, 500, now), fetchOf(t, 2, 100, 500, notYet)}, wait},
		"a heavier chain is withheld":    {turns{stalled(1), fetchOf(t, 2, 100, 500, notYet)}, proceed},
		"too many hold memory":           {turns{stalled(1), stalled(2), stalled(3), fetchOf(t, 4, 100, 500, now)}, giveUp},
		"a short gap waits for no fork":  {turns{fetchOf(t, 1, 100, 900, now), fetchOf(t, 2, 3, 500, notYet)}, proceed},
		"its blocks are on their way":    {turns{fetchOf(t, 1, 2, 400, now), fetchOf(t, 1, 3, 500, notYet)}, wait},
		"its blocks have failed to come": {turns{fetchOf(t, 1, 2, 400, now.Add(-sharedFor)), fetchOf(t, 1, 3, 500, notYet)}, proceed},
	} {
		if got := c.all.toFetch(c.all[len(c.all)-1], now); got != c.want {
			t.Errorf("%s: turn %d, want %d", name, got, c.want)
		}
	}
}
