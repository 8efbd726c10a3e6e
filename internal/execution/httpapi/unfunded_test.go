package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestANodeThatIsABlockBehindTakesANewlyFundedPayersTransfer(t *testing.T) {
	for _, how := range []string{"alone", "in a batch", "in a streamed batch"} {
		for want, funded := range map[string]ledger.Address{`"pending"`: ledger.AddressOf(strangerKey), `"unfunded"`: shop} {
			t.Run(how+", "+want, func(t *testing.T) {
				p2ptest.Bubble(t, func(t *testing.T) {
					n := stakedNode(t, nil)
					funding, _ := n.sign(func(t *ledger.Transfer) { t.Payee, t.Amount = funded, 100 })
					n.post(funding, "").wantStatus(202, "pending")
					spend, _ := n.sign(nil)
					spend.Sign(n.Chain.ChainID(), strangerKey)
					path, body, header := batchPath, batchOf(spend), http.Header{}
					switch how {
					case "alone":
						path = "/v1/transfers"
						body, _ = json.Marshal(spend)
					case "in a streamed batch":
						header.Set("Accept", "text/event-stream")
					}
					n.nowMs.Add(100)
					arrived := after(time.Second, func() { n.finalize(n.propose()) })
					defer arrived()
					got := n.do(http.MethodPost, path, body, header).body
					if bytes.Count(got, []byte(`"pending"`))+bytes.Count(got, []byte(`"code":"unfunded"`)) != 1 || !bytes.Contains(got, []byte(want)) {
						t.Errorf("got %s", got)
					}
				})
			})
		}
	}
}

func TestInAStallANodeSaysUnfundedBeforeALibraryTakesItForFrozen(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const patience, roundTrip = 2 * time.Second, 500 * time.Millisecond
		n := stakedNode(t, nil)
		spend, _ := n.sign(nil)
		spend.Sign(n.Chain.ChainID(), strangerKey)
		n.nowMs.Add(100)
		began := time.Now()
		if got := n.post(spend, "").body; !bytes.Contains(got, []byte(`"unfunded"`)) || time.Since(began)+roundTrip > patience {
			t.Errorf("after %v it said %s", time.Since(began), got)
		}
	})
}
