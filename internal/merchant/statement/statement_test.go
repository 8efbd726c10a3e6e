package statement

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var (
	shop, other = ledger.Address{1}, ledger.Address{2}
	// Block h is timed h seconds after 1970, and leaves the shop with balances[h].
	blocks = chainOf(
		paying(ledger.Transfer{Payer: other, Payee: shop, Amount: 100, Fee: 1, Memo: []byte("=A1")}, ledger.Applied),
		paying(ledger.Transfer{Payer: shop, Payee: other, Amount: 30, Fee: 2, Memo: []byte("seeds, für Mai")},
			ledger.Applied),
		paying(ledger.Transfer{Payer: shop, Payee: other, Amount: 999, Fee: 3}, ledger.Declined),
		paying(ledger.Transfer{Payer: other, Payee: shop, Amount: 999, Fee: 1}, ledger.Declined),
		paying(ledger.Transfer{Payer: shop, Payee: shop, Amount: 10, Fee: 4}, ledger.Applied),
		ledger.Block{Header: ledger.Header{FeeAccount: shop}, Body: paying(ledger.Transfer{Fee: 5}, ledger.Applied).Body},
		ledger.Block{Body: ledger.Body{Withdrawals: []ledger.Withdrawal{{Payee: shop, Amount: 50}}}},
	)
	balances = []ledger.Amount{7, 107, 75, 72, 72, 68, 73, 123}
)

func paying(transfer ledger.Transfer, outcome ledger.Outcome) ledger.Block {
	return ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{transfer}, Outcomes: []ledger.Outcome{outcome}}}
}

func chainOf(blocks ...ledger.Block) []ledger.Block {
	blocks = slices.Insert(blocks, 0, ledger.Block{})
	for height := range blocks {
		blocks[height].Header.Height, blocks[height].Header.TimeMs = uint64(height), 1000*uint64(height)
	}
	return blocks
}

// node serves that history, a block to a page.
type node struct {
	loses uint64                // The height of an entry that it leaves out.
	adds  ledger.Amount         // To every balance.
	edits func(*rest.FeedEntry) // Optional.
	label wire.Hash             // The block that it gives with every balance, if not the true one.
	// It has the blocks below this height, and not their balances.
	snapshotAt uint64
	// It moves every balance from before the entry that it loses, so that its rows reconcile.
	covers ledger.Amount
	// The balances below this height are without adds.
	shiftsFrom uint64
}

func (n node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	cursor, _, _ := strings.Cut(r.FormValue("cursor"), "-")
	height, _ := strconv.ParseUint(cursor+r.FormValue("at"), 10, 64)
	if cursor == "" && height < n.snapshotAt {
		w.WriteHeader(http.StatusGone)
		_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeHistoryUnavailable, ""))
		return
	}
	if cursor == "" {
		if height < n.shiftsFrom {
			n.adds = 0
		}
		if height < n.loses {
			n.adds += n.covers
		}
		if n.label.IsZero() && height > 0 {
			n.label = blocks[height].Header.Hash()
		}
		_ = json.NewEncoder(w).Encode(rest.Account{Balance: balances[height] + n.adds, Block: rest.BlockRef{Hash: n.label}})
		return
	}
	page := rest.Feed{NextCursor: fmt.Sprint(height+1, "-0"), HasMore: int(height) < len(blocks)-1}
	for _, entry := range client.Entries(wire.Hash{}, &blocks[height], client.Cursor{}, func(a ledger.Address) bool { return a == shop }) {
		if n.edits != nil {
			n.edits(&entry.FeedEntry)
		}
		if height != n.loses {
			page.Transfers = append(page.Transfers, entry.FeedEntry)
		}
	}
	_ = json.NewEncoder(w).Encode(page)
}

// source proves the true blocks, whatever its nodes say.
type source struct {
	nodes       []client.Node
	prunedBelow uint64
	// anchorAt is the height at which a balance is proved. If it is 0 none is.
	anchorAt uint64
	// readsUpTo, if not 0, is the last block that comes in time.
	readsUpTo uint64
	// endsAt, if not 0, is named as the finalized block.
	endsAt uint64
}

func (s source) Verifier() *receipt.Verifier { return new(receipt.Verifier) }
func (s source) Network() *network.File      { return new(network.File) }

func (s source) Account(context.Context, ledger.Address, rest.View) (rest.Account, error) {
	if s.anchorAt == 0 {
		return rest.Account{}, rest.NewProblem(rest.CodeSyncing, "")
	}
	return rest.Account{Balance: balances[s.anchorAt], Block: rest.BlockRef{Height: s.anchorAt}}, nil
}

func (s source) ReadEntries(_ context.Context, account ledger.Address, first, last uint64, visit func(rest.FeedEntry) bool) error {
	for ; first <= last; first++ {
		if first > cmp.Or(s.readsUpTo, 7) {
			return fmt.Errorf("blocks %d to %d were not read", first, last)
		}
		for _, entry := range client.Entries(wire.Hash{}, &blocks[first], client.Cursor{}, func(a ledger.Address) bool { return a == account }) {
			visit(entry.FeedEntry)
		}
	}
	return nil
}

// trusted has statements drafted at once.
type trusted struct{ source }

func (trusted) Verifier() *receipt.Verifier { return nil }

func (s source) Nodes() []client.Node { return s.nodes }
func (s source) ChainID() wire.Hash   { return wire.Hash{} }

func (source) CheckCovers(context.Context, time.Time) error { return nil }

func (s source) FinalHeight(context.Context) (uint64, error) {
	return cmp.Or(s.endsAt, uint64(len(blocks)-1)), nil
}

func (s source) FinalBlock(_ context.Context, height uint64) (*ledger.Block, error) {
	if height < s.prunedBelow {
		return nil, rest.NewProblem(rest.CodeHistoryUnavailable, "")
	}
	return &blocks[height], nil
}

// RoundTrip answers without a socket, so that no stall of the machine can time a call out.
func (n node) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	n.ServeHTTP(w, r)
	return w.Result(), nil
}

func serve(nodes ...node) (served []client.Node) {
	for i, n := range nodes {
		served = append(served, client.Node{URL: "http://" + strconv.Itoa(i), HTTP: &http.Client{Transport: n}})
	}
	return served
}

func fetch(t *testing.T, period Period, prunedBelow uint64, nodes ...node) (*Statement, error) {
	return Fetch(t.Context(), trusted{source{nodes: serve(nodes...), prunedBelow: prunedBelow}}, shop, period, time.Minute)
}

func seconds(from, until int64) Period { return Period{time.Unix(from, 0), time.Unix(until, 0)} }

func TestEveryPeriodLeadsFromItsOpeningBalanceToItsClosingOne(t *testing.T) {
	for start := int64(1); start < 8; start++ {
		for end := start; end < 8; end++ {
			s, err := fetch(t, seconds(start, end), 0, node{})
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
		nodes       []node
		period      Period
		prunedBelow uint64
	}{
		"try another node":      {nodes: []node{{loses: 2}}},
		"disagree":              {nodes: []node{{adds: 1000}, {}}},
		"blocks do not hold":    {nodes: []node{{edits: func(e *rest.FeedEntry) { e.Kind = "=A1" }}}},
		"history_unavailable":   {[]node{{}}, seconds(3, 7), 4},
		"may yet gain entries":  {[]node{{}}, seconds(1, 8), 0},
		"ends before it begins": {[]node{{}}, seconds(5, 4), 0},
	} {
		if _, err := fetch(t, c.period, c.prunedBelow, c.nodes...); err == nil ||
			!strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
	if _, err := fetch(t, seconds(6, 7), 5, node{}); err != nil {
		t.Errorf("a period after the pruned blocks: %v", err)
	}
}

func TestOneHonestNodeOutweighsLiarsWhoseStatementsReconcile(t *testing.T) {
	want, err := fetch(t, Period{}, 0, node{})
	if err != nil {
		t.Fatal(err)
	}
	// Block 4's entry was declined, so the balances reconcile without it.
	got, err := fetch(t, Period{}, 0, node{loses: 4}, node{edits: func(e *rest.FeedEntry) { e.Reference = []byte{1} }},
		node{})
	if err != nil || !reflect.DeepEqual(got.Rows, want.Rows) || strings.Count(got.LeftOut.Error(), "http://") != 2 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestANodeOnAnotherChainIsLeftOut(t *testing.T) {
	foreign := node{label: wire.Hash{1}, adds: 1000}
	if got, err := fetch(t, seconds(3, 7), 0, foreign, node{}); err != nil || got.Closing.Balance != balances[6] {
		t.Errorf("beside a node that has everything: %+v, %v", got, err)
	}
	if got, err := fetch(t, seconds(3, 7), 0, foreign, node{snapshotAt: 7}); err == nil {
		t.Errorf("beside one that has no balances: %+v", got)
	}
}

func TestAnArchiveWithNoOldBalancesStillCatchesALiar(t *testing.T) {
	for complaint, nodes := range map[string][]node{
		"closing balances":                   {{adds: 1000}, {snapshotAt: 5}},
		"omits finalized entries of block 1": {{loses: 1, covers: 100}, {snapshotAt: 7}},
	} {
		if got, err := fetch(t, seconds(1, 7), 0, nodes...); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %+v and %v, want %q", got, err, complaint)
		}
	}
	if got, err := fetch(t, seconds(1, 7), 0, node{}, node{snapshotAt: 5}); err != nil || len(got.Rows) != 6 {
		t.Errorf("beside an honest node: %+v, %v", got, err)
	}
}

func TestWithOnlyALiarEveryPeriodIsStillProvedRight(t *testing.T) {
	// The second hides a declined payment, which moves no balance.
	for _, liar := range [][]client.Node{serve(node{loses: 1, covers: 100}), serve(node{loses: 4})} {
		for start := int64(1); start < 8; start++ {
			for end := start; end < 8; end++ {
				want, err := fetch(t, seconds(start, end), 0, node{})
				if err != nil {
					t.Fatal(err)
				}
				want.Proved = true
				for at := uint64(1); at < 8; at++ {
					got, err := Fetch(t.Context(), source{nodes: liar, anchorAt: at}, shop, seconds(start, end), time.Minute)
					if err != nil || !reflect.DeepEqual(got, want) {
						t.Fatalf("%d to %d, anchored at %d: %v\ngot  %+v\nwant %+v", start, end, at, err, got, want)
					}
				}
			}
		}
	}
}

func TestAStatementThatIsOnlyTheNodesWordSaysSo(t *testing.T) {
	liar := serve(node{loses: 1, covers: 100})
	for why, from := range map[string]source{
		"no node proves a balance":    {nodes: liar},
		"blocks 7 to 7 were not read": {nodes: liar, anchorAt: 7, readsUpTo: 6},
	} {
		got, err := Fetch(t.Context(), from, shop, seconds(1, 7), time.Second)
		if err != nil || got.Proved || !strings.Contains(fmt.Sprint(got.Unproved), why) {
			t.Errorf("got %+v and %v, want %q", got, err, why)
		}
	}
}

func TestANodeThatMislabelsGenesisIsLeftOut(t *testing.T) {
	got, err := fetch(t, Period{}, 0, node{label: wire.Hash{1}}, node{})
	if err != nil || got.Opening.Block.Hash != blocks[1].Header.Parent || got.LeftOut == nil {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestTheCSVHasBothBalancesAndMemosAsTextButNoFormulas(t *testing.T) {
	s, err := fetch(t, seconds(1, 3), 0, node{})
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	zeros := strings.Repeat("0", 32)
	want := "time,height,kind,id,payer,payee,amount,fee,outcome,reference,memo,memo_text,credit,debit,balance\n" +
		"1970-01-01T00:00:00.000Z,0,opening,,,,,,,,,,,,7\n" +
		fmt.Sprintf("1970-01-01T00:00:01.000Z,1,transfer,%s,%s,%s,100,1,applied,%s,3d4131,,100,0,107\n", s.Rows[0].ID,
			other, shop, zeros) +
		fmt.Sprintf("1970-01-01T00:00:02.000Z,2,transfer,%s,%s,%s,30,2,applied,%s,%x,%[5]q,0,32,75\n", s.Rows[1].ID, shop,
			other, zeros, "seeds, für Mai") +
		"1970-01-01T00:00:02.000Z,2,closing,,,,,,,,,,,,75\n"
	if err := s.WriteCSV(&got, Locale{Zone: time.UTC}); err != nil || got.String() != want {
		t.Errorf("%v\n%s", err, &got)
	}
	for _, memo := range []string{"+1", " -1", "@a", "\t=1", "a;=1", `a,"=1`, "\x1b[2J", "\xff"} {
		if text := plainText([]byte(memo)); text != "" {
			t.Errorf("%q was shown as text", text)
		}
	}
}

func TestTheCSVHasALineForEachOfABundlesStepsThatConcernsTheAccount(t *testing.T) {
	tax := ledger.Address{3}
	hold := ledger.Hold{ID: wire.Hash{1}, Owner: other, Taker: shop, Amount: 500}
	steps := []ledger.Step{
		hold.Capture(400),
		{Kind: ledger.StepPay, From: shop, To: tax, Amount: 40},
		{Kind: ledger.StepPay, From: other, To: tax, Amount: 9},
		{Kind: ledger.StepRefund, From: shop, To: other, Amount: 100},
	}
	for outcome, want := range map[ledger.Outcome]string{
		ledger.Applied:  "bundle_fee shop  0 7 0 7 0; capture other shop 400 0 400 0 400; pay shop tax 40 0 0 40 360; refund shop other 100 0 0 102 258",
		ledger.Declined: "bundle_fee shop  0 7 0 7 0; capture other shop 400 0 0 0 0; pay shop tax 40 0 0 0 0; refund shop other 100 0 0 0 0",
	} {
		row := Row{FeedEntry: rest.FeedEntry{Kind: rest.EntryTransfer, Payer: &shop, Fee: 7, Steps: steps, Outcome: outcome}}
		row.Credit, row.Debit = row.Moved(shop)
		row.Balance = 7 + row.Credit - row.Debit
		var text strings.Builder
		if err := (&Statement{Opening: rest.Account{Address: shop}, Rows: []Row{row}}).WriteCSV(&text, Locale{Zone: time.UTC}); err != nil {
			t.Fatal(err)
		}
		named := strings.NewReplacer(shop.String(), "shop", other.String(), "other", tax.String(), "tax").Replace(text.String())
		var got []string
		for _, line := range strings.Split(named, "\n")[2:] {
			if cells := strings.Split(line, ","); line != "" && cells[2] != "closing" {
				got = append(got, strings.Join(slices.Concat(cells[2:3], cells[4:8], cells[12:]), " "))
			}
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("%s: %q", outcome, got)
		}
	}
}

func TestALiarsRowsAreNotKept(t *testing.T) {
	server := httptest.NewServer(node{edits: func(e *rest.FeedEntry) { e.Memo = make([]byte, 1<<20) }})
	defer server.Close()
	b := books{address: shop, opening: rest.BlockRef{Height: 1, Hash: blocks[1].Header.Hash()},
		closing: rest.BlockRef{Height: 7, Hash: blocks[7].Header.Hash()}}
	var d draft
	live := func() int64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // The second frees what pools held.
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	before := live()
	err := b.draft(t.Context(), client.Node{URL: server.URL}, &d)
	if kept := live() - before; err != nil || len(d.mentions) != 6 || kept > 3<<20 {
		t.Errorf("%d rows with a megabyte each take %d bytes: %v", len(d.mentions), kept, err)
	}
}

// The honest node's newest block may be large, and come too late, while its proof of a balance is small.
func TestALiarsOldBlockDoesNotEndAStatementEarly(t *testing.T) {
	for _, from := range []int64{1, 5} {
		period := Period{From: time.Unix(from, 0)}
		for _, named := range []uint64{7, 2} {
			got, err := Fetch(t.Context(), source{anchorAt: 7, endsAt: named}, shop, period, time.Minute)
			if err != nil || got.Opening.Balance != balances[from-1] || got.Closing.Balance != balances[7] {
				t.Errorf("from %d s, with block %d named as the last: %+v, %v", from, named, got, err)
			}
		}
	}
	if got, err := Fetch(t.Context(), source{anchorAt: 2, endsAt: 2}, shop, Period{From: time.Unix(5, 0)}, time.Minute); err == nil {
		t.Errorf("with no block of the period proved: %+v", got)
	}
}

// lagging has yet to get the newest block when it is first asked, and the node that named that block holds it back.
type lagging struct {
	source

	asked bool
}

func (l *lagging) FinalBlock(ctx context.Context, height uint64) (*ledger.Block, error) {
	if !l.asked {
		l.asked = true
		return nil, fmt.Errorf("it did not give block %d", height)
	}
	return l.source.FinalBlock(ctx, height)
}

func TestALiarThatIsAMomentAheadCannotFailAStatement(t *testing.T) {
	if got, err := Fetch(t.Context(), &lagging{source: source{anchorAt: 7}}, shop, Period{}, time.Minute); err != nil || !got.Proved {
		t.Errorf("%+v, %v", got, err)
	}
}

// dated is a source whose genesis has a time.
type dated struct{ source }

func (dated) Network() *network.File {
	file := new(network.File)
	file.Genesis.TimeMs = 1
	return file
}

func TestAProvedPeriodThatEndsBeforeTheFirstBlockClosesAtTheTimeOfGenesis(t *testing.T) {
	for end, wantMs := range map[int64]uint64{1: 1, 2: 1000} {
		s, err := Fetch(t.Context(), dated{source{nodes: serve(node{}), anchorAt: 7}}, shop, seconds(1, end), time.Minute)
		if err != nil || !s.Proved || s.Opening.Block.TimeMs != 1 || s.Closing.Block.TimeMs != wantMs {
			t.Errorf("until second %d: %+v, %v", end, s, err)
		}
	}
}

func TestTheCSVNamesEachLinesGrantAndShowsNoStrangersStepAsTheAccounts(t *testing.T) {
	till := &ledger.Grant{Keys: []ledger.Address{other}, Threshold: 1}
	id, _ := till.Row(shop)
	steps := []ledger.Step{till.Open(shop), {Kind: ledger.StepPay, From: shop, To: other, Amount: 5, Under: till}}
	for outcome, want := range map[ledger.Outcome]string{ledger.Applied: "grant till 0; pay till 5", ledger.Declined: "grant  0"} {
		row := rowOf(shop, rest.FeedEntry{Kind: rest.EntryTransfer, Payer: &other, Fee: 7, Steps: steps, Outcome: outcome})
		var text strings.Builder
		if err := (&Statement{Opening: rest.Account{Address: shop}, Rows: []Row{row}, WithGrants: true}).WriteCSV(&text, Locale{Zone: time.UTC}); err != nil {
			t.Fatal(err)
		}
		records, err := csv.NewReader(strings.NewReader(strings.ReplaceAll(text.String(), wire.Hash(id).String(), "till"))).ReadAll()
		if err != nil || records[0][4] != "grant" {
			t.Fatalf("%v: %s", err, &text)
		}
		var got []string
		for _, cells := range records[2 : len(records)-1] {
			got = append(got, cells[2]+" "+cells[4]+" "+cells[len(cells)-2])
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("%s: %q", outcome, got)
		}
	}
}
