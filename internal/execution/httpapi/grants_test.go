package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// allowance lets the hotel's key take up to 100 a minute from the payer, for two minutes.
func (n *node) allowance() *ledger.Grant {
	return &ledger.Grant{
		Keys: []ledger.Address{hotel}, Threshold: 1, Kinds: ledger.KindsOf(ledger.StepPay), Party: hotel,
		Limit: 100, StartMs: n.nowMs.Load(), PeriodMs: 60_000, Periods: 2,
	}
}

func under(g *ledger.Grant, period uint32, step ledger.Step) ledger.Step {
	step.Under, step.Period = g, period
	return step
}

func grantsPath(owner ledger.Address) string { return fmt.Sprintf("/v1/accounts/%s/grants", owner) }

// wantGrant holds the node's word, its list and what the library proves to each other.
func (n *node) wantGrant(owner ledger.Address, g *ledger.Grant, want string) {
	n.t.Helper()
	said, library := decode[rest.GrantStatus](n.get(fmt.Sprintf("%s/%x", grantsPath(owner), g.Terms())), 200), n.merchantOf(n.goingOn())
	n.idle()
	got := said.State
	if said.Period != nil {
		got = fmt.Sprintf("open, with %s left in period %d", said.Period.Left, said.Period.Number)
	}
	if proved, err := library.Grant(n.t.Context(), owner, g); err != nil || got != want || !reflect.DeepEqual(proved, said) {
		n.t.Fatalf("the node says that it is %s, and proves %+v, %v; want %s", got, proved, err, want)
	}
	listed, err := library.Grants(n.t.Context(), owner)
	if err != nil || slices.ContainsFunc(listed, func(s rest.GrantStatus) bool { return s.ID == said.ID }) != (said.State == rest.GrantOpen) {
		n.t.Fatalf("it is %s, and the list has %+v, %v", got, listed, err)
	}
}

func TestAGrantIsRefusedUntilVersion4AndThenOpened(t *testing.T) {
	n := workNode(t, nil)
	n.version = ledger.Version3
	n.handOff()
	g := n.allowance()
	opening, _ := n.bundle(g.Open(payer))
	n.post(opening, "").wantProblem(409, rest.CodeNoBundlesYet)
	n.settle(rest.Applied, payStep(1))
	n.wantGrant(payer, g, rest.GrantUnopened)
	n.version = ledger.Version4
	n.finalize(n.propose())
	n.post(opening, "").wantStatus(202, "pending")
	n.finalize(n.propose())
	n.wantGrant(payer, g, "open, with 100 left in period 0")
}

func TestAGrantsStatusFollowsItsLifeAndTheFeedsExplainIt(t *testing.T) {
	n := bundlingNode(t)
	g := n.allowance()
	n.settle(rest.Declined, under(g, 0, payStep(1)))
	n.wantGrant(payer, g, rest.GrantUnopened)
	n.settle(rest.Applied, g.Open(payer), under(g, 0, payStep(60)))
	n.settle(rest.Declined, under(g, 0, payStep(41)))
	n.settle(rest.Declined, under(g, 1, payStep(1)))
	n.wantGrant(payer, g, "open, with 40 left in period 0")
	n.nowMs.Add(60_000)
	n.finalize(n.propose())
	n.settle(rest.Declined, under(g, 0, payStep(1)))
	n.settle(rest.Applied, under(g, 1, payStep(100)))
	n.wantGrant(payer, g, "open, with 0 left in period 1")
	n.nowMs.Add(60_000)
	n.finalize(n.propose())
	n.wantGrant(payer, g, rest.GrantEnded)
	n.settle(rest.Applied, g.Revoke(payer))
	n.settle(rest.Declined, g.Open(payer))
	n.wantGrant(payer, g, rest.GrantRevoked)
	n.wantExplained(hotel, 0)
	n.wantExplained(payer, 1_000_000)
	for _, path := range []string{"/zz", fmt.Sprintf("/%x00", g.Terms()), fmt.Sprintf("/%x", (&ledger.Grant{Keys: g.Keys}).Terms()), "?cursor=1"} {
		n.get(grantsPath(payer)+path).wantProblem(400, rest.CodeMalformed)
	}
}

func TestAFoundingGrantIsListedOnceUsedAndCanBeReplaced(t *testing.T) {
	n := bundlingNode(t)
	old, next := &ledger.Grant{Keys: []ledger.Address{hotel}, Threshold: 1}, &ledger.Grant{Keys: []ledger.Address{payer}, Threshold: 1}
	treasury := old.Account()
	spend := ledger.Step{Kind: ledger.StepPay, From: treasury, To: shop, Amount: 1}
	n.settle(rest.Applied, ledger.Step{Kind: ledger.StepPay, From: payer, To: treasury, Amount: 9}, under(old, 0, spend))
	n.wantGrant(treasury, old, rest.GrantOpen)
	n.settle(rest.Applied, merchant.Replace(treasury, old, next)...)
	n.wantGrant(treasury, old, rest.GrantRevoked)
	n.wantGrant(treasury, next, rest.GrantOpen)
	n.settle(rest.Declined, under(old, 0, spend))
	n.settle(rest.Applied, under(next, 0, spend))
	n.wantExplained(treasury, 0)
}

func TestLongListsOfGrantsAndHoldsComeInPagesAndLeaveOutWhatEnded(t *testing.T) {
	const count = 130
	n := bundlingNode(t)
	var steps []ledger.Step
	for i := range count {
		g := n.allowance()
		g.Reference[0] = byte(i)
		steps = append(steps, g.Open(payer), ledger.Step{Kind: ledger.StepHold, From: payer, To: hotel, Amount: 1, DeadlineMs: n.nowMs.Load() + 1e6})
	}
	var last ledger.Transfer
	for _, some := range merchant.InBundles(payer, steps) {
		last = n.settle(rest.Applied, some...)
	}
	n.settle(rest.Applied, last.Opens()[0].Release(), steps[0].Grant.Revoke(payer))
	if page := decode[rest.Grants](n.get(grantsPath(payer)), 200); len(page.Grants) != 100 || page.NextCursor == nil || page.HistoryMissing != nil {
		t.Errorf("the first page has %d, and then %+v", len(page.Grants), page.TermsPage)
	}
	library := n.merchantOf(n.goingOn())
	grants, err := library.Grants(t.Context(), payer)
	n.check(err)
	for _, account := range []ledger.Address{payer, hotel} {
		if holds, err := library.Holds(t.Context(), account); len(holds) != count-1 || len(grants) != count-1 || err != nil {
			t.Errorf("%d holds and %d grants are listed: %v", len(holds), len(grants), err)
		}
	}
}

func TestAProposalsOutcomeIsProvedThoughItLacksSignatures(t *testing.T) {
	n := bundlingNode(t)
	board := &ledger.Grant{Keys: ledger.SortKeys([]ledger.Address{payer, hotel}), Threshold: 2}
	n.settle(rest.Applied, board.Open(payer))
	propose := func() (own, approved ledger.Transfer) {
		approved, _ = n.bundle(under(board, 0, payStep(5)))
		own = approved
		n.check(own.AddSignature(hotel, ledger.Absent))
		return own, approved
	}
	outcome := func(proposal ledger.Transfer) string {
		status, err := n.merchantOf(n.url).Outcome(t.Context(), proposal)
		return fmt.Sprint(status.Status, status.Reason, " ", errors.Is(err, merchant.ErrUnknown))
	}
	paid, approved := propose()
	ignored, _ := propose()
	n.post(paid, "").wantProblem(422, rest.CodeBadSignature)
	n.post(approved, "").wantStatus(202, "pending")
	n.finalize(n.propose())
	if a, b := outcome(paid), outcome(ignored); a != "finalized false" || b != "pending true" {
		t.Errorf("before their expiry they are %s and %s", a, b)
	}
	n.nowMs.Add(120_000)
	n.finalize(n.propose())
	if a, b := outcome(paid), outcome(ignored); a != "finalized false" || b != "rejectedexpired false" {
		t.Errorf("after their expiry they are %s and %s", a, b)
	}
	ignored.Fee++
	if _, err := n.merchantOf(n.url).Outcome(t.Context(), ignored); !errors.Is(err, ledger.ErrBadSignature) {
		t.Errorf("one that was altered: %v", err)
	}
}

func TestTheWordiestBundleOfGrantsFitsInARequest(t *testing.T) {
	n := bundlingNode(t)
	full, g := &ledger.Grant{Keys: []ledger.Address{hotel}, Threshold: 1, Reference: ledger.Reference{1}}, n.allowance()
	g.Kinds, g.Reference, g.Limit, g.StartMs, g.PeriodMs, g.Periods = ledger.SpendingKinds, ledger.Reference{1}, 1<<64-1, 1<<52, 1<<52, 1<<31
	for _, step := range []ledger.Step{under(full, 0, g.Revoke(payer)), under(g, 1<<30, payStep(1<<63))} {
		wordy, _ := n.bundle(merchant.InBundles(payer, slices.Repeat([]ledger.Step{step}, ledger.StepsMax))[0]...)
		if text, err := json.MarshalIndent(wordy, "", " "); err != nil || len(text) > rest.TransferTextMax {
			t.Errorf("it takes %d bytes: %v", len(text), err)
		}
		n.post(wordy, "").wantStatus(202, "pending")
	}
}

func TestALiarCanListNoClosedGrantHideNoOpenOneAndEndNoProposal(t *testing.T) {
	n := bundlingNode(t)
	open, revoked, board := n.allowance(), n.allowance(), &ledger.Grant{Keys: ledger.SortKeys([]ledger.Address{payer, hotel}), Threshold: 2}
	revoked.Limit++
	n.settle(rest.Applied, open.Open(payer), revoked.Open(payer), revoked.Revoke(payer))
	lapsed, _ := n.bundle(payStep(1))
	n.nowMs.Add(61_000)
	n.finalize(n.propose())
	text, _ := json.Marshal(lapsed)
	anothersExpiry := n.do(http.MethodPost, "/v1/receipts", text, nil)
	liar := n.proxy(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/receipts" {
			_, _ = w.Write(anothersExpiry.body)
		} else if r.URL.Path == grantsPath(payer) {
			_ = json.NewEncoder(w).Encode(rest.Grants{Grants: []rest.GrantStatus{{Grant: *revoked, State: rest.GrantOpen}, {Grant: *board, State: rest.GrantOpen}}})
		}
		return r.URL.Path == "/v1/receipts" || r.URL.Path == grantsPath(payer)
	})
	if listed, err := n.merchantOf(liar, n.goingOn()).Grants(t.Context(), payer); err != nil || len(listed) != 1 || listed[0].Grant.Limit != open.Limit {
		t.Errorf("%+v, %v", listed, err)
	}
	proposal, _ := n.bundle(under(board, 0, payStep(5)))
	n.check(proposal.AddSignature(hotel, ledger.Absent))
	if status, err := n.merchantOf(liar).Outcome(t.Context(), proposal); decode[rest.Receipt](anothersExpiry, 200).Outcome != rest.Expired || status.Final || !errors.Is(err, merchant.ErrUnknown) {
		t.Errorf("%+v, %v", status, err)
	}
}
