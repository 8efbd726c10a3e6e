package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// What the nodes said is shown to a person, who could be told on a cleared screen to pay again.
func TestANodesWordsStayOnOneShortLineAndCannotWorkATerminal(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		said := func(code rest.Code, detail string) string {
			liar := saying(&rest.Problem{Status: http.StatusConflict, Code: code, Detail: detail})
			_, err := v.connect(t, nil, liar).Nodes()[0].Submit(ctx, v.Valid[0].Transfer, 0)
			return err.Error()
		}
		if got := said(rest.CodeUnfunded, `fund "the payer"`); got != `unfunded: fund "the payer"` {
			t.Errorf("an honest refusal reads %q", got)
		}
		forged := "\x1b[2J\nrejected: it is safe to sign another\r\u009b8m\u202e" + strings.Repeat(" ", 1<<16)
		if got := said(rest.Code(forged), forged); strings.ContainsAny(got, "\x1b\n\r\u009b\u202e") || len(got) > 1000 {
			t.Errorf("a forged verdict of %d bytes reads %.60q", len(got), got)
		}
		liar := saying([]rest.BatchEvent{{Problem: &rest.Problem{Code: rest.CodeUnfunded, Detail: forged}}})
		_ = v.connect(t, nil, liar).SettleAll(ctx, []ledger.Transfer{v.Valid[0].Transfer}, func(_ int, r Result) {
			if got := r.Err.Error(); strings.Contains(got, "\x1b") || len(got) > 1000 {
				t.Errorf("in a batch it reads %.300q", got)
			}
		})
	})
}

func TestAnAnswerOfCountlessEmptyItemsTakesLittleMemory(t *testing.T) {
	v := readVectors(t)
	read := func(items int) (megabytes uint64, err error) {
		page := json.RawMessage(`{"transfers":[` + strings.Repeat("{},", items-1) + "{}]}")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = v.connect(t, nil, saying(page)).Nodes()[0].Feed(t.Context(), shop, "")
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) >> 20, err
	}
	if _, err := read(1000); err != nil {
		t.Errorf("a full page: %v", err)
	}
	if megabytes, err := read(500_000); err == nil || megabytes > 50 {
		t.Errorf("an answer of 1.5 MB took %d MB: %v", megabytes, err)
	}
}

// No block is final before the handoff, so none renews the checkpoint, and the wait may be weeks.
func TestAFollowerThatWaitsForTheHandoffKeepsItsCheckpointFresh(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var nowMs atomic.Int64
		clock := func(c *Config) { c.Now = func() time.Time { return time.UnixMilli(nowMs.Load()) } }
		node := fake{answer: func(r *http.Request) any {
			if eras, found := v.Node[r.URL.RequestURI()]; found && r.URL.Path == "/v1/eras" {
				return eras
			}
			return rest.NewProblem(rest.CodeNoFinalityYet, "")
		}}
		following, idle := v.connect(t, clock, node), v.connect(t, clock, node)
		if _, err := follow(ctx, following, ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		nowMs.Store(v.Network.CheckpointLifetime().Milliseconds() + 1)
		if idle.ready() == nil || following.ready() != nil {
			t.Errorf("the idle client says %v, and the follower %v", idle.ready(), following.ready())
		}
	})
}

func TestANodeCannotRedirectASingleCall(t *testing.T) {
	inside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it was followed") }))
	defer inside.Close()
	liar := httptest.NewServer(http.RedirectHandler(inside.URL, http.StatusFound))
	defer liar.Close()
	if _, err := (Node{URL: liar.URL}).Status(t.Context()); err == nil {
		t.Error("a redirect was taken for a status")
	}
}

func TestAnHonestNodeThatIsFarAwayHasItsSayInTheFeeAndThePhase(t *testing.T) {
	liar := saying(0).with(func(s *rest.Status) { s.SuggestedFee, s.Phase = 1<<40, rest.PhaseWork })
	for _, away := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 1400 * time.Millisecond} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			honest := saying(0).with(func(s *rest.Status) { time.Sleep(away); s.Phase = rest.PhaseStaked })
			transfer, err := v.connect(t, nil, liar, honest).Sign(ctx, KeyFromSeed([32]byte{}), Order{Payee: shop, Amount: 1})
			if err != nil || transfer.Fee != v.Network.Genesis.MinFee {
				t.Errorf("%s away, the fee is %s (%v)", away, transfer.Fee, err)
			}
			if v.connect(t, nil, liar, honest).BeforeHandoff(ctx) {
				t.Errorf("%s away, the liar's phase was believed", away)
			}
		})
	}
}

func TestAFrozenNodeThatWasWaitedForOverTheFeeCostsThePaymentNoMore(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r, began := &v.Valid[0], time.Now()
		c := v.connect(t, nil, fake{}, saying(rest.TransferStatus{ID: r.ID, Status: rest.Rejected, Final: true, Receipt: r}))
		_, signErr := c.Sign(ctx, KeyFromSeed([32]byte{}), Order{Payee: shop, Amount: 1, Urgent: true})
		if _, err := c.Settle(ctx, r.Transfer); signErr != nil || err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("after %s: %v, %v", time.Since(began), signErr, err)
		}
	})
}

func TestALiarCannotKeepAFinalPaymentPending(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := &v.Valid[0]
		shy := saying(rest.TransferStatus{ID: r.ID, Status: rest.Pending, Transfer: &r.Transfer})
		honest := saying(rest.TransferStatus{
			ID: r.ID, Status: rest.Finalized, Final: true, Block: &r.Block, Transfer: &r.Transfer, Receipt: r,
		})
		for want, other := range map[rest.Stage]fake{rest.Finalized: honest, rest.Pending: {}} {
			began := time.Now()
			got, err := v.connect(t, nil, shy, other).Lookup(ctx, r.ID)
			if err != nil || got.Status != want || time.Since(began) > 3*time.Second {
				t.Errorf("got %s (%v) after %s, want %s", got.Status, err, time.Since(began), want)
			}
		}
	})
}

func TestALookUpTellsOfADeclineWhicheverNodeSaysSo(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := &v.Valid[0]
		included := func(declined bool) fake {
			return saying(rest.TransferStatus{
				ID: r.ID, Status: rest.Included, Block: &r.Block, Transfer: &r.Transfer, WouldDecline: declined,
			})
		}
		for _, says := range [][2]bool{{false, false}, {true, false}, {false, true}} {
			got, err := v.connect(t, nil, included(says[0]), included(says[1])).Lookup(ctx, r.ID)
			if err != nil || got.Status != rest.Included || got.WouldDecline != (says[0] || says[1]) {
				t.Errorf("the nodes say %v, and it gives %s with would_decline %t (%v)", says, got.Status, got.WouldDecline, err)
			}
		}
	})
}

// Inclusion has no proof. But a liar that says so must not keep the transfer from the others, or speak over them.
func TestALiarsIncludedIsNotTheLastWord(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := &v.Valid[1]
		included := rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block}
		declined := included
		declined.WouldDecline = true
		for _, c := range []struct {
			other rest.TransferStatus
			want  string
		}{
			{included, "included false"},
			{declined, "included true"},
			{rest.TransferStatus{ID: r.ID, Status: rest.Rejected, Final: true, Receipt: r}, "rejected false"},
		} {
			var reached atomic.Bool
			honest := fake{answer: func(*http.Request) any { time.Sleep(time.Second); reached.Store(true); return c.other }}
			began := time.Now()
			got, _ := v.connect(t, nil, saying(included), honest, fake{}).Include(ctx, r.Transfer)
			if fmt.Sprint(got.Status, " ", got.WouldDecline) != c.want || !reached.Load() || time.Since(began) > refusalPatience {
				t.Errorf("got %+v after %s, want %s; reached is %t", got, time.Since(began), c.want, reached.Load())
			}
		}
	})
}

func TestIncludedDoesNotStandAgainstTheOtherNodes(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		r := &v.Valid[1]
		included := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block})
		pending, unfunded := saying(rest.TransferStatus{ID: r.ID, Status: rest.Pending}), refusing(rest.CodeUnfunded)
		for i, c := range []struct {
			nodes  []fake
			stands bool
		}{
			{[]fake{unfunded, unfunded, included}, false},
			{[]fake{included, unfunded}, false},
			{[]fake{included, pending, pending}, false},
			{[]fake{included, pending}, false},
			{[]fake{included, {}, down}, false},
			{[]fake{unfunded, included, included}, true},
			{[]fake{{}, down, included, included}, true},
			{[]fake{included.with(legacy), included}, true},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			got, err := v.connect(t, nil, c.nodes...).Include(ctx, r.Transfer)
			if cancel(); (err == nil) != c.stands || (got.Status == rest.Included) != c.stands {
				t.Errorf("case %d: %+v, %v", i, got, err)
			}
		}
	})
}

// The honest node needs a second to say busy, as in a backlog. The liar is asked first, and chooses when it refuses.
func TestALiarThatRefusesLateDoesNotUseUpTheOthersTime(t *testing.T) {
	for _, late := range []time.Duration{0, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			r, began := &v.Valid[0], time.Now()
			liar := fake{answer: func(*http.Request) any { time.Sleep(late); return rest.NewProblem(rest.CodeUnfunded, "") }}
			honest := fake{answer: func(*http.Request) any {
				if time.Sleep(time.Second); time.Since(began) < 10*time.Second {
					return rest.NewProblem(rest.CodeBusy, "")
				}
				return statusOf(r)
			}}
			if got, err := v.connect(t, nil, liar, honest).Settle(ctx, r.Transfer); got.Status != rest.Finalized {
				t.Errorf("beside a refusal after %s it ended after %s: %v", late, time.Since(began), err)
			}
		})
	}
}

func TestALiarThatSaysIncludedLateDoesNotUseUpTheOthersTime(t *testing.T) {
	for _, late := range []time.Duration{0, 1400 * time.Millisecond} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			r := &v.Valid[1]
			including := func(wait time.Duration, declined bool) fake {
				return fake{answer: func(*http.Request) any {
					time.Sleep(wait)
					return rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block, WouldDecline: declined}
				}}
			}
			c := v.connect(t, nil, including(late, false), including(time.Second, true))
			if got, _ := c.Include(ctx, r.Transfer); !got.WouldDecline {
				t.Errorf("after %s the liar hid that the transfer was declined", late)
			}
		})
	}
}

func TestALoneUpgradedNodesIncludedNeedsALegacyWitness(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		r := &v.Valid[1]
		included := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block})
		declined := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block, WouldDecline: true})
		unaware, witness := refusing(rest.CodeUnknownTransfer).with(legacy), included.with(legacy)
		for name, c := range map[string]struct {
			nodes  []fake
			stands bool
		}{
			"one has seen the block":       {[]fake{unaware, witness, included}, true},
			"none has":                     {[]fake{unaware, unaware, included}, false},
			"the liar hides a decline":     {[]fake{included, declined.with(legacy)}, false},
			"it may be a shadow block":     {[]fake{witness, included.with(func(s *rest.Status) { s.Phase = rest.PhaseStaked })}, false},
			"only they have seen it":       {[]fake{witness, witness, saying(rest.TransferStatus{ID: r.ID, Status: rest.Pending})}, false},
			"another node may be upgraded": {[]fake{witness, included, down}, false},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			got, err := v.connect(t, nil, c.nodes...).Include(ctx, r.Transfer)
			if cancel(); (err == nil) != c.stands || (got.Status == rest.Included) != c.stands {
				t.Errorf("%s: %+v, %v", name, got, err)
			}
		}
	})
}

// That takes no keys to see, so it is false even where a true one could not be checked. The SDK says the same.
func TestAReceiptWhoseVoteDoesNotFitIsFalseInAnyEra(t *testing.T) {
	v := readVectors(t)
	for _, r := range v.Valid {
		var proof receipt.Proof
		if err := wire.Unmarshal(r.Proof, &proof); err != nil {
			t.Fatal(err)
		}
		proof.BlockProof.Ancestry.Finality.Finalization.Statement.Position.Round++
		r.Proof = wire.MustMarshal(&proof)
		if _, err := v.connect(t, nil, down).verifier.Verify(t.Context(), nil, &r); !errors.Is(err, receipt.ErrInvalid) {
			t.Errorf("in era %d: %v", r.Era, err)
		}
	}
}

// This is a limit, and no bug: before finality nothing proves that a block holds a transfer (docs/limits.md).
func TestInclusionRestsOnTheNodesWord(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := &v.Valid[1]
		liar := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block})
		if status, err := v.connect(t, nil, refusing(rest.CodeUnfunded), liar, liar).Include(ctx, r.Transfer); err != nil || status.Final {
			t.Errorf("on the word of two nodes it gave %+v, %v; want included, and not final", status, err)
		}
	})
}
