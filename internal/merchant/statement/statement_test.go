package statement

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var (
	shop, other = ledger.Address{1}, ledger.Address{2}
	// Block h is timed h seconds after 1970, holds entries[h-1], and leaves the shop with balances[h].
	entries = []rest.FeedEntry{
		{Kind: rest.EntryTransfer, Payer: &other, Payee: shop, Amount: 100, Fee: 1, Memo: []byte("=A1")},
		{Kind: rest.EntryTransfer, Payer: &shop, Payee: other, Amount: 30, Fee: 2},
		{Kind: rest.EntryTransfer, Payer: &shop, Payee: other, Amount: 999, Fee: 3, Outcome: ledger.Declined},
		{Kind: rest.EntryTransfer, Payer: &other, Payee: shop, Amount: 999, Fee: 1, Outcome: ledger.Declined},
		{Kind: rest.EntryTransfer, Payer: &shop, Payee: shop, Amount: 10, Fee: 4},
		{Kind: rest.EntryFees, Payee: shop, Amount: 5},
		{Kind: rest.EntryWithdrawal, Payer: &ledger.StakingAccount, Payee: shop, Amount: 50},
	}
	balances = []ledger.Amount{7, 107, 75, 72, 72, 68, 73, 123}
)

// node serves that history, a block to a page.
type node struct {
	prunedBelow uint64
	loses       uint64 // The height of an entry that it leaves out.
}

func (n node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	last := uint64(len(entries))
	cursor, _, _ := strings.Cut(r.FormValue("cursor"), "-")
	name, isBlock := strings.CutPrefix(r.URL.Path, "/v1/blocks/")
	if !isBlock {
		name = cursor + r.FormValue("at")
	}
	height, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		height = last
	}
	block := rest.BlockRef{Height: height, TimeMs: 1000 * height}
	var answer any
	switch {
	case height < n.prunedBelow:
		w.WriteHeader(http.StatusConflict)
		answer = rest.NewProblem(rest.CodeHistoryUnavailable, "")
	case isBlock:
		answer = block
	case cursor == "":
		answer = rest.Account{Balance: balances[height], Block: block}
	default:
		page := rest.Feed{NextCursor: fmt.Sprint(height+1, "-0"), HasMore: height < last}
		if entry := entries[height-1]; height != n.loses {
			entry.Block = block
			page.Transfers = append(page.Transfers, entry)
		}
		answer = page
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func serve(t *testing.T, n node) client.Node {
	server := httptest.NewServer(n)
	t.Cleanup(server.Close)
	return client.Node{URL: server.URL}
}

func seconds(from, until int64) Period { return Period{time.Unix(from, 0), time.Unix(until, 0)} }

func TestEveryPeriodLeadsFromItsOpeningBalanceToItsClosingOne(t *testing.T) {
	from := serve(t, node{})
	for start := int64(1); start < 8; start++ {
		for end := start; end < 8; end++ {
			s, err := Fetch(t.Context(), from, shop, seconds(start, end))
			if err != nil {
				t.Fatalf("%d to %d: %v", start, end, err)
			}
			got := []ledger.Amount{s.Opening.Balance}
			for _, row := range s.Rows {
				got = append(got, row.Balance)
			}
			if want := balances[start-1 : end]; !slices.Equal(got, want) || s.Closing.Balance != balances[end-1] {
				t.Errorf("%d to %d: %v closing at %v, want %v", start, end, got, s.Closing.Balance, want)
			}
		}
	}
}

func TestAStatementThatWouldMisleadIsAnError(t *testing.T) {
	for complaint, c := range map[string]struct {
		node   node
		period Period
	}{
		"try another node":      {node{loses: 2}, Period{}},
		"history_unavailable":   {node{prunedBelow: 4}, seconds(3, 7)},
		"may yet gain entries":  {node{}, seconds(1, 8)},
		"ends before it begins": {node{}, seconds(5, 4)},
	} {
		if _, err := Fetch(t.Context(), serve(t, c.node), shop, c.period); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
	if _, err := Fetch(t.Context(), serve(t, node{prunedBelow: 5}), shop, seconds(6, 7)); err != nil {
		t.Errorf("a period after the pruned blocks: %v", err)
	}
}

func TestTheCSVHasBothBalancesAndNoFormulas(t *testing.T) {
	s, err := Fetch(t.Context(), serve(t, node{}), shop, seconds(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	want := "time,height,kind,id,payer,payee,amount,fee,outcome,reference,memo,credit,debit,balance\n" +
		"1970-01-01T00:00:00.000Z,0,opening,,,,,,,,,,,7\n" +
		fmt.Sprintf("1970-01-01T00:00:01.000Z,1,transfer,,%s,%s,100,1,applied,,3d4131,100,0,107\n", other, shop) +
		"1970-01-01T00:00:01.000Z,1,closing,,,,,,,,,,,107\n"
	if err := s.WriteCSV(&got); err != nil || got.String() != want {
		t.Errorf("%v\n%s", err, &got)
	}
}
