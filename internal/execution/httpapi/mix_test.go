package httpapi

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Each part of these lies is true, and has its proof, but was made for another question or at another time.
func TestNoMixOfTrueExtractsChangesWhatIsRead(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n, random := hotelWithHistory(t), rand.New(rand.NewPCG(1, 2))
		var parts []*rest.Extract
		for range 2 {
			n.skipDays(1)
			n.payHotel(1)
			for from := range n.Chain.ProvedHeight() {
				x, until, err := n.Chain.ProveCount(hotel, from+1, true)
				n.check(err)
				n.check(n.Chain.Extend(x, hotel, until))
				parts = append(parts, x)
			}
		}
		lie := func(x *rest.Extract) {
			for range 1 + random.IntN(4) {
				other, cut := parts[random.IntN(len(parts))], random.IntN(len(x.Blocks)+1)
				switch ours, theirs := &x.Opening[0], other.Opening[0]; random.IntN(7) {
				case 0:
					x.Proof, x.Account = other.Proof, other.Account
				case 1:
					ours.Day, ours.Counter, x.Blocks = theirs.Day, theirs.Counter, other.Blocks
				case 2:
					ours.First = theirs.First
				case 3:
					*ours, x.Blocks = theirs, other.Blocks
				case 4:
					x.Blocks = other.Blocks
				case 5:
					x.Blocks = x.Blocks[cut:]
				case 6:
					x.Blocks = slices.Concat(x.Blocks[:max(cut-1, 0)], x.Blocks[cut:])
				}
			}
		}
		all, last := n.hotelsFeed(""), n.Chain.ProvedHeight()
		for try := range uint64(300) {
			w, first, got := tap{lies: []func(*rest.Extract){lie}}, 1+try%last, []rest.FeedEntry{}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			err := n.behind(w.attach, honest).ReadEntries(ctx, hotel, first, last, func(e rest.FeedEntry) bool { got = append(got, e); return true })
			want := slices.DeleteFunc(slices.Clone(all), func(e rest.FeedEntry) bool { return e.Block.Height < first })
			if cancel(); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("try %d gave %d of %d entries from block %d: %v", try, len(got), len(want), first, err)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
