package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// listing gives one page after a wait, with the entries of those receipts under a false cursor.
func listing(wait time.Duration, page rest.Feed, receipts ...*rest.Receipt) fake {
	for _, r := range receipts {
		entry := rest.FeedEntry{
			Cursor: "999-0", Kind: rest.EntryTransfer, ID: &r.ID, Payer: &r.Transfer.Payer, Payee: r.Transfer.Payee,
			Amount: r.Transfer.Amount, Fee: r.Transfer.Fee, Reference: r.Transfer.Reference[:], Memo: r.Transfer.Memo,
			Block: r.Block, Outcome: ledger.Applied,
		}
		if r.Outcome == rest.Declined {
			entry.Outcome = ledger.Declined
		}
		page.Transfers = append(page.Transfers, entry)
	}
	return fake{answer: func(request *http.Request) any {
		for _, r := range receipts {
			if strings.Contains(request.URL.Path, r.ID.String()) {
				return r
			}
		}
		time.Sleep(wait)
		return page
	}}
}

func TestOneHonestNodeKeepsAListWholeAndInOrder(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		a, b := &v.Valid[0], &v.Valid[1]
		c := v.connect(t, nil, listing(0, rest.Feed{}), listing(0, rest.Feed{}, b), listing(3*time.Second, rest.Feed{}, b, a))
		oldest, err := c.Search(ctx, Query{Account: a.Transfer.Payer})
		if err != nil || len(oldest) != 2 || *oldest[0].ID != a.ID || oldest[0].Cursor == "999-0" {
			t.Fatalf("got %+v, %v", oldest, err)
		}
		for want, q := range map[*rest.Receipt]Query{a: {Limit: 1}, b: {Limit: 1, Newest: true}} {
			q.Account = a.Transfer.Payer
			inOrder := listing(time.Second, rest.Feed{}, want)
			c := v.connect(t, nil, listing(0, rest.Feed{}, a), listing(0, rest.Feed{}, b), inOrder)
			got, err := c.Search(ctx, q)
			if err != nil || len(got) != 1 || *got[0].ID != want.ID {
				t.Fatalf("%+v gave %+v, %v", q, got, err)
			}
			q.Cursor = got[0].Cursor // The nodes ignore it, so some list what has been seen.
			if got, err = c.Search(ctx, q); err != nil || len(got) != 1 || *got[0].ID == want.ID {
				t.Errorf("%+v gave %+v, %v", q, got, err)
			}
		}
	})
}

func TestAListSaysWhereHistoryEnds(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		a, b := &v.Valid[0], &v.Valid[1]
		pruned := listing(0, rest.Feed{HistoryMissing: &rest.HistoryGap{}}, b)
		q := Query{Account: a.Transfer.Payer, Newest: true}
		for _, trust := range []func(*Config){nil, trusting} {
			if got, err := v.connect(t, trust, pruned).Search(ctx, q); len(got) != 1 || !errors.Is(err, ErrHistoryMissing) {
				t.Errorf("a pruned node gave %d, and %v", len(got), err)
			}
			archive, began := listing(time.Second, rest.Feed{}, b, a), time.Now()
			emptied := listing(0, rest.Feed{HistoryMissing: &rest.HistoryGap{}})
			if got, _ := v.connect(t, trust, emptied, archive).Search(ctx, q); len(got) != 2 || time.Since(began) > 2*time.Second {
				t.Errorf("beside a node that has pruned it all, an archive gave %d after %s", len(got), time.Since(began))
			}
			if got, err := v.connect(t, trust, pruned, archive).Search(ctx, q); len(got) != 2 || err != nil {
				t.Errorf("beside an archive it gave %d, and %v", len(got), err)
			}
		}
	})
}

func TestKnownIssueWithNoHonestNodeAListCanLackATransfer(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		liar := listing(0, rest.Feed{}, &v.Valid[1])
		var symptom error
		if got, err := v.connect(t, nil, liar).Search(ctx, Query{Account: v.Valid[0].Transfer.Payer}); err == nil && len(got) < 2 {
			symptom = fmt.Errorf("it lists %d of two transfers", len(got))
		}
		knownissue.Shows(t, symptom)
	})
}

// Both transfers become final after the honest node has answered. Whoever went on from the liar's would never see the other.
func TestALiarThatAnswersLateCannotLeaveAGapInAList(t *testing.T) {
	for _, newest := range []bool{false, true} {
		for name, hides := range map[string]bool{"control": false, "it hides the first": true} {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				both, began := []*rest.Receipt{&v.Valid[0], &v.Valid[1]}, time.Now()
				if newest {
					slices.Reverse(both)
				}
				honest := fake{answer: func(r *http.Request) any {
					if time.Since(began) < 4*time.Second {
						return rest.Feed{}
					}
					return listing(0, rest.Feed{}, both...).answer(r)
				}}
				late := listing(3*time.Second, rest.Feed{}, both...)
				if hides {
					late = listing(3*time.Second, rest.Feed{}, &v.Valid[1])
				}
				got, err := v.connect(t, nil, honest, late).Search(ctx, Query{Account: v.Valid[0].Transfer.Payer, Newest: newest})
				if err != nil || len(got) != 2 || *got[0].ID != both[0].ID {
					t.Errorf("%s, newest %t: %d entries, and %v", name, newest, len(got), err)
				}
			})
		}
	}
}

func TestBesideAPrunedNodeALiarCannotHoldASearchUntilItsTimeout(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		q := Query{Account: v.Valid[0].Transfer.Payer, Newest: true}
		endless := fake{answer: func(r *http.Request) any { return rest.Feed{HasMore: sleep(r.Context(), time.Second)} }}
		pruned := listing(0, rest.Feed{HistoryMissing: &rest.HistoryGap{}}, &v.Valid[1])
		if got, err := v.connect(t, nil, listing(0, rest.Feed{}, &v.Valid[1]), endless).Search(ctx, q); len(got) != 1 || err != nil {
			t.Fatalf("beside a whole list it gave %d, and %v", len(got), err)
		}
		if got, err := v.connect(t, nil, pruned, fake{}).Search(ctx, q); len(got) != 1 || !errors.Is(err, ErrHistoryMissing) {
			t.Fatalf("beside a silent node it gave %d, and %v", len(got), err)
		}
		began := time.Now()
		got, err := v.connect(t, nil, pruned, endless).Search(ctx, q)
		if len(got) != 1 || !errors.Is(err, ErrHistoryMissing) || time.Since(began) > archivePatience+answerTimeout {
			t.Errorf("after %s it gave %d, and %v", time.Since(began), len(got), err)
		}
	})
}

// paging gives a page each second, and that many empty ones before the entry of each receipt.
func paging(empty int, receipts ...*rest.Receipt) fake {
	return fake{answer: func(r *http.Request) any {
		if strings.HasSuffix(r.URL.Path, "/receipt") {
			return listing(0, rest.Feed{}, receipts...).answer(r)
		}
		page, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
		feed := rest.Feed{NextCursor: strconv.Itoa(page + 1), HasMore: page+1 < (empty+1)*len(receipts)}
		if page%(empty+1) < empty {
			return listing(time.Second, feed).answer(r)
		}
		return listing(time.Second, feed, receipts[page/(empty+1)]).answer(r)
	}}
}

func TestAnArchiveThatIsCutShortBesideAPrunedNodeStillGivesWhatItFound(t *testing.T) {
	for empty, want := range map[int]int{8: 2, 15: 1} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			pruned, archive := listing(0, rest.Feed{HistoryMissing: &rest.HistoryGap{}}), paging(empty, &v.Valid[1], &v.Valid[0])
			q := Query{Account: v.Valid[0].Transfer.Payer, Newest: true}
			got, err := v.connect(t, nil, pruned, archive).Search(ctx, q)
			if len(got) != want || errors.Is(err, ErrHistoryMissing) != (want < 2) {
				t.Errorf("with %d empty pages before each entry it gave %d, and %v", empty, len(got), err)
			}
			if got, err = v.connect(t, nil, archive).Search(t.Context(), q); len(got) != 2 || err != nil {
				t.Errorf("alone, with %d empty pages before each entry, it gave %d, and %v", empty, len(got), err)
			}
		})
	}
}

// A new account's list is empty at first, on a node that has pruned what is of no concern to it.
func TestALiarThatAnswersLateCannotLeaveAGapBesideAPrunedNode(t *testing.T) {
	for _, missing := range []*rest.HistoryGap{nil, {}} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			page, began := rest.Feed{HistoryMissing: missing}, time.Now()
			honest := fake{answer: func(r *http.Request) any {
				if time.Since(began) < 2*time.Second {
					return page
				}
				return listing(0, page, &v.Valid[1], &v.Valid[0]).answer(r)
			}}
			c := v.connect(t, nil, honest, listing(3*time.Second, rest.Feed{}, &v.Valid[1]))
			if got, err := c.Search(ctx, Query{Account: v.Valid[0].Transfer.Payer, Newest: true}); len(got) != 2 {
				t.Errorf("with a gap of %v it gave %d, and %v", missing, len(got), err)
			}
		})
	}
}

func TestANodeThatIsBusyForAMomentDoesNotLeaveASearchToALiar(t *testing.T) {
	endless := fake{answer: func(r *http.Request) any { return rest.Feed{HasMore: sleep(r.Context(), time.Second)} }}
	for name, liar := range map[string]fake{"it lists nothing": listing(0, rest.Feed{}), "it never ends": endless} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
				began := time.Now()
				honest := fake{answer: func(r *http.Request) any {
					if time.Since(began) < 2*time.Second {
						return rest.NewProblem(rest.CodeBusy, "")
					}
					return listing(0, rest.Feed{}, &v.Valid[0]).answer(r)
				}}
				got, err := v.connect(t, nil, liar, honest).Search(ctx, Query{Account: v.Valid[0].Transfer.Payer})
				if len(got) != 1 || err != nil {
					t.Errorf("after %s it gave %d, and %v", time.Since(began), len(got), err)
				}
			})
		})
	}
}

// awayFor is an honest node that is of no use at first: busy, or on the old rules, which fails its survey as being down does.
func awayFor(span time.Duration, surveyed bool, node fake) fake {
	began := time.Now()
	return fake{
		status: func(s *rest.Status) {
			if !surveyed && time.Since(began) < span {
				legacy(s)
			}
		},
		answer: func(r *http.Request) any {
			if time.Since(began) < span {
				return rest.NewProblem(rest.CodeBusy, "")
			}
			return node.answer(r)
		},
	}
}

func TestANodeThatComesBackEndsASearchThatALiarHolds(t *testing.T) {
	for _, surveyed := range []bool{true, false} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			began, q := time.Now(), Query{Account: v.Valid[0].Transfer.Payer}
			honest := awayFor(10*time.Second, surveyed, listing(0, rest.Feed{}, &v.Valid[0]))
			got, err := v.connect(t, nil, paging(1e6, &v.Valid[0]), honest).Search(ctx, q)
			if len(got) != 1 || err != nil || time.Since(began) > 20*time.Second {
				t.Errorf("after %s it gave %d, and %v", time.Since(began), len(got), err)
			}
		})
	}
}

func TestANodeThatStaysAwayNeitherHoldsASearchNorCutsItShort(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		began, q, away := time.Now(), Query{Account: v.Valid[0].Transfer.Payer}, refusing(rest.CodeSyncing)
		got, err := v.connect(t, nil, away, listing(0, rest.Feed{}, &v.Valid[0])).Search(ctx, q)
		if len(got) != 1 || err != nil || time.Since(began) >= time.Second {
			t.Errorf("beside a prompt node it gave %d after %s, and %v", len(got), time.Since(began), err)
		}
		if _, err := v.connect(t, nil, away, fake{}, fake{}).Search(ctx, q); err == nil || time.Since(began) > 2*answerTimeout {
			t.Errorf("beside frozen nodes it ended after %s with %v", time.Since(began), err)
		}
		if got, err := v.connect(t, nil, away, paging(40, &v.Valid[0])).Search(ctx, q); len(got) != 1 || err != nil {
			t.Errorf("beside a slow archive it gave %d, and %v", len(got), err)
		}
	})
}

func TestKnownIssueALiarHoldsASearchWhileEveryHonestNodeStaysAway(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.connect(t, nil, paging(1e6, &v.Valid[0]), refusing(rest.CodeSyncing))
		var symptom error
		if _, err := c.Search(ctx, Query{Account: v.Valid[0].Transfer.Payer}); err != nil && ctx.Err() != nil {
			symptom = fmt.Errorf("it ran until its deadline: %w", err)
		}
		knownissue.Shows(t, symptom)
	})
}
