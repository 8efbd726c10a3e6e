package catchup

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A stream drops a message that is too large in silence.
func TestAnOfferOfTheLargestSetFitsItsStream(t *testing.T) {
	for _, members := range []int{1500, beacon.MembersMax} {
		outline := &beacon.Block{Notarizations: []beacon.Vote{{Signers: beacon.NewBitmap(members, members-1)}}}
		size := len(wire.MustMarshal(outline))
		if t.Logf("%d validators: %d bytes", members, size); size > offerBytesMax {
			t.Errorf("want %d at most", offerBytesMax)
		}
	}
}
