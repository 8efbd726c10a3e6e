package fairshare

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func initial(s string) byte { return s[0] }

func TestPartiesTakeTurnsAndEachKeepsItsOwnOrder(t *testing.T) {
	items := []string{"a1", "a2", "a3", "b1", "c1", "c2"}
	turns := ""
	for _, item := range Order(items, maphash.MakeSeed(), initial) {
		turns += item[1:]
	}
	if crowded := Crowded(items, initial); turns != "111223" || len(crowded) != 3 {
		t.Errorf("turns %s, and most crowded %v", turns, crowded)
	}
}

func TestAQuotaIsEachPartysOwnAndForgetsThoseWhoHoldNothing(t *testing.T) {
	q := NewQuota[string](3)
	if !q.Take("a", 2) || q.Take("a", 2) || q.TakeLeaving("a", 1, 1) || !q.Take("a", 1) || !q.Take("b", 3) {
		t.Errorf("holds %v", q.held)
	}
	if q.Return("a", 3); len(q.held) != 1 {
		t.Errorf("holds %v", q.held)
	}
}

func TestAPartyWithManyWaitersGetsNoMoreOfAPaceThanOneWithOne(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		pacer := NewPacer[int](10, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var got [2]atomic.Int32
		var waiters sync.WaitGroup
		for i := range 20 {
			party := min(i, 1)
			waiters.Go(func() {
				for pacer.Wait(ctx, party, 1) == nil {
					got[party].Add(1)
				}
			})
		}
		waiters.Wait()
		if one, many := got[0].Load(), got[1].Load(); one < 495 || one+many > 1001 || len(pacer.lines) > 0 {
			t.Errorf("they got %d and %d of 1000", one, many)
		}
	})
}
