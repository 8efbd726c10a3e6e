package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// readFeed follows a feed to its end. After a page with entries it goes on from either of the two
// cursors that it is given, in turn.
func (n *node) readFeed(path string, limit int) (entries []string) {
	for cursor, pages := "", 0; ; pages++ {
		page := decode[rest.Feed](n.get(fmt.Sprintf("%s&limit=%d&cursor=%s", path, limit, cursor)), 200)
		for _, e := range page.Transfers {
			entries = append(entries, fmt.Sprintf("%d %s %s %s", e.Block.Height, e.Kind, e.Payee, e.Amount))
		}
		if !page.HasMore {
			return entries
		}
		if cursor = page.NextCursor; pages%2 == 1 && len(page.Transfers) > 0 {
			cursor = page.Transfers[len(page.Transfers)-1].Cursor
		}
	}
}

func TestEveryFeedIsTheFeedOfAllWithTheRestLeftOutInEitherOrder(t *testing.T) {
	n := stakedNode(t, nil)
	shops, invoice := []ledger.Address{{11}, {12}, {13}}, ledger.Reference{15: 9}
	amount := ledger.Amount(100)
	for block := range 80 { // Several of the windows in which the index is searched.
		for i := 0; i < 3 && block%26 < 2; i++ {
			amount++
			transfer, _ := n.sign(func(t *ledger.Transfer) {
				if t.Payee, t.Amount = shops[i], amount; amount == 105 {
					t.Reference = invoice
				}
			})
			n.post(transfer, "")
		}
		n.finalize(n.propose())
	}
	all := n.readFeed("/v1/feed?", 1000)
	if len(all) != 8*(3+1) {
		t.Fatalf("the feed of all has %d entries", len(all))
	}
	for path, words := range map[string][]string{
		"/v1/feed?":              {""},
		feedPath(shops[0]) + "?": {shops[0].String()},
		feedPath(maker) + "?":    {"fees"},
		fmt.Sprintf("/v1/feed?account=%s&account=%s", shops[1], shops[2]): {shops[1].String(), shops[2].String()},
		fmt.Sprintf("/v1/feed?account=%s&account=%s", payer, shops[2]):    {"transfer"},
		fmt.Sprintf("%s?reference=%x", feedPath(payer), invoice[:]):       {" 105"},
		fmt.Sprintf("%s?reference=%x", feedPath(shops[0]), invoice[:]):    nil,
	} {
		want := slices.DeleteFunc(slices.Clone(all), func(entry string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return strings.Contains(entry, word) })
		})
		for _, limit := range []int{1, 3, 1000} {
			oldest, newest := n.readFeed(path, limit), n.readFeed(path+"&order=newest", limit)
			if slices.Reverse(newest); !slices.Equal(oldest, want) || !slices.Equal(newest, want) {
				t.Errorf("%s in pages of %d: want %d entries, got %d and %d", path, limit, len(want), len(oldest), len(newest))
			}
		}
	}

	joint := n.openStream(fmt.Sprintf("/v1/feed?account=%s&account=%s", shop, ledger.Address{99}), "")
	joint.wantTransfers(n.payShop(2)...)
}

func TestAFeedRefusesWhatItCouldOnlyAnswerWrongly(t *testing.T) {
	n := stakedNode(t, nil)
	n.get("/v1/feed?order=newest&cursor=99-0").wantProblem(503, rest.CodeSyncing) // It would skip what it lacks.
	n.get("/v1/feed?account=").wantProblem(422, rest.CodeBadAddress)
	for _, query := range []string{"reference=", "order=latest", strings.Repeat("account="+shop.String()+"&", feedAccountsMax+1)} {
		n.get("/v1/feed?"+query).wantProblem(400, rest.CodeMalformed)
	}
	n.do(http.MethodGet, "/v1/feed?order=newest", nil, http.Header{"Accept": {eventStream}}).wantProblem(400, rest.CodeMalformed)
}

func TestAPageThatFindsNothingStillEndsEarly(t *testing.T) {
	n := stakedNode(t, nil)
	for range 600 {
		n.finalize(n.propose())
	}
	for _, path := range []string{"/v1/feed?order=oldest", "/v1/feed?order=newest"} {
		if page := decode[rest.Feed](n.get(path), 200); !page.HasMore || len(n.readFeed(path, 1)) > 0 {
			t.Errorf("%s read every block for one page", path)
		}
	}
}
