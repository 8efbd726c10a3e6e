package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

const finalized = `{"status": "finalized", "final": true}`

// threeNodes returns merchants whose nodes all answer by one handler.
func threeNodes(t *testing.T, handle http.HandlerFunc) *Merchants {
	t.Helper()
	return merchants(t, slices.Repeat([]string{serve(t, handle)}, 3))
}

func TestEachTransferOfABatchIsAnsweredAndRetriedByItself(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		m := threeNodes(t, func(w http.ResponseWriter, r *http.Request) {
			var batch struct{ Transfers []json.RawMessage }
			if _ = json.NewDecoder(r.Body).Decode(&batch); r.URL.Path != "/v1/transfers/batch" {
				fmt.Fprint(w, finalized)
				return
			}
			if len(batch.Transfers) > 3 {
				t.Errorf("a batch of 3 had %d transfers", len(batch.Transfers))
			}
			// The first is refused, the second becomes final, and the third is left pending.
			fmt.Fprint(w, `data: {"index": 0, "problem": {"status": 429, "code": "busy"}}`+"\n\n")
			for i := 1; i < len(batch.Transfers); i++ {
				fmt.Fprintf(w, `data: {"index": %d, "status": {"status": "pending"}}`+"\n\n", i)
			}
			fmt.Fprint(w, `data: {"index": 1, "status": `+finalized+"}\n\n")
		})
		m.Plan.Loads[0].Batch = 3
		source := newSource(m, 0)
		for range 31 {
			p := source.draw(time.Now())
			source.route(p)
			m.pay(t.Context(), p)
		}
		m.calls.Wait()
		stories := map[string]int{}
		for _, transfer := range m.transfers {
			var story string
			for _, a := range transfer.Answers {
				story += a.Code + a.Status + " "
			}
			stories[story]++
		}
		if len(stories) != 3 || stories["busy finalized "]*stories["finalized "]*stories["pending finalized "] == 0 {
			t.Errorf("the answers were %v", stories)
		}
	})
}

func TestATillTriesItsOwnNodesInTurnBeforeAnyOther(t *testing.T) {
	m := merchants(t, []string{""})
	m.Plan.Loads[0].NodesPerMerchant, m.Plan.Loads[0].Fee = 2, 7
	source, tills := newSource(m, 0), map[string][]int{}
	for range 500 {
		for _, p := range source.arrive(time.Now()) {
			if p.draft.Fee != 7 || (p.till == nil) != (p.Kind == record.Conflict) {
				t.Fatalf("a transfer of kind %s has the fee %d and the till %v", p.Kind, p.draft.Fee, p.till)
			}
			if p.till == nil {
				continue
			}
			tried := []int{p.entry, m.next(p, p.entry)}
			if earlier, known := tills[p.draft.Payee.String()]; tried[0] == tried[1] || known && !slices.Equal(earlier, tried) {
				t.Fatalf("one merchant tried %v, and then %v", earlier, tried)
			}
			tills[p.draft.Payee.String()] = tried
		}
	}
}

func TestATransferSentAsTheTerminalBlockAppearsIsWaitedForAtOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		terminal := make(chan struct{})
		m := threeNodes(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("wait") {
				fmt.Fprint(w, finalized)
				return
			}
			close(terminal) // It panics if a second call is not held either.
			fmt.Fprint(w, `{"status": "pending"}`)
		})
		arrival := time.Now()
		m.Terminal, m.Finality = terminal, nil
		m.TerminalAt = func() (time.Time, bool) { return arrival.Add(time.Second), closed(terminal) }
		p := newSource(m, 0).draw(arrival)
		m.pay(t.Context(), p)
		// A parked merchant would have moved on to another node.
		if len(p.Answers) != 2 || p.Outcome() == nil || p.Outcome().Node != p.entry {
			t.Errorf("the answers were %+v", p.Answers)
		}
	})
}
