package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var payer = KeyFromSeed([32]byte{})

func proving(r rest.Receipt) fake { return saying(statusOf(&r)) }

// liars each give a false verdict on a transfer that was applied.
func (v vectors) liars() []fake {
	applied, relabelled := v.Valid[0], v.Valid[0]
	relabelled.Outcome = rest.Expired
	expired := func(proof *rest.Receipt) fake {
		return saying(rest.TransferStatus{ID: applied.ID, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired,
			Receipt: proof})
	}
	return []fake{
		expired(nil), expired(&relabelled), expired(&v.Valid[2]), proving(v.Valid[2]),
		saying(rest.TransferStatus{ID: applied.ID, Status: rest.Pending, Final: true}),
		saying(rest.TransferStatus{ID: applied.ID, Status: rest.Finalized, Block: &applied.Block}),
		saying(rest.TransferStatus{ID: applied.ID, Status: rest.Finalized, Final: true, Block: &applied.Block}),
		refusing(rest.CodeBadSignature), refusing(rest.CodeFeeTooLow), refusing(rest.CodeUnfunded),
	}
}

func TestWithoutProofTheOutcomeIsUnknown(t *testing.T) {
	for i := range readVectors(t).liars() {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			status, err := v.connect(t, nil, v.liars()[i]).Settle(ctx, v.Valid[0].Transfer)
			if !errors.Is(err, ErrUnknown) || status.Final || status.Status != rest.Pending {
				t.Errorf("liar %d: %+v, %v", i, status, err)
			}
		})
	}
}

func TestOneHonestNodeProvesTheOutcomeAmongLiars(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		for i, want := range []string{"finalized", "rejectedinsufficient_funds", "rejectedexpired"} {
			nodes := []fake{refusing(rest.CodeUnfunded), proving(v.Valid[i])}
			if i == 0 {
				nodes = append(v.liars(), nodes...)
			}
			status, err := v.connect(t, nil, nodes...).Settle(ctx, v.Valid[i].Transfer)
			if err != nil || string(status.Status)+status.Reason != want || !status.Final || status.Receipt == nil {
				t.Errorf("%+v, %v; want %s", status, err, want)
			}
		}
	})
}

func TestSettleSendsTheSameBytesAndNeverToAnotherChainOrTheOldRules(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		want, _ := json.Marshal(v.Valid[0].Transfer)
		expecting := func(body []byte, node fake) fake {
			return fake{answer: func(r *http.Request) any {
				if sent, _ := io.ReadAll(r.Body); !slices.Equal(sent, body) {
					t.Errorf("node %s was sent %s", r.Host, sent)
				}
				return node.answer(r)
			}}
		}
		honest := proving(v.Valid[0])
		c := v.connect(t, trusting, expecting(nil, honest).with(foreign), expecting(nil, honest).with(legacy),
			expecting(want, refusing(rest.CodeSyncing)), expecting(want, honest))
		if status, err := c.Settle(ctx, v.Valid[0].Transfer); err != nil || status.Status != rest.Finalized {
			t.Errorf("%+v, %v", status, err)
		}
		if status, err := c.Status(ctx); err != nil || status.Rules != rest.RulesUpgraded ||
			status.ChainID != v.Network.ChainID() {
			t.Errorf("%+v, %v", status, err)
		}

		altered := v.Valid[0].Transfer
		altered.Amount++
		if _, err := c.Settle(ctx, altered); !errors.Is(err, ledger.ErrBadSignature) {
			t.Errorf("an altered transfer: %v", err)
		}
	})
}

func TestFrozenNodesCostAPaymentTwoSecondsAtMost(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		holding := saying(rest.TransferStatus{ID: v.Valid[0].ID, Status: rest.Pending})
		for _, stuck := range []fake{{}, holding} {
			c, began := v.connect(t, nil, stuck, stuck, stuck, proving(v.Valid[0])), time.Now()
			_, signErr := c.Sign(ctx, payer, Order{Payee: ledger.Address{1}, Amount: 5})
			_, err := c.Settle(ctx, v.Valid[0].Transfer)
			if err = errors.Join(signErr, err); err != nil || time.Since(began) > 2*time.Second {
				t.Errorf("%v, after %s on the fake clock", err, time.Since(began))
			}
		}
	})
}

func TestAnEmptyWalletIsReportedAtOnceAndIsNotFinal(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		began := time.Now()
		status, err := v.connect(t, nil, fake{}, refusing(rest.CodeUnfunded)).Settle(ctx, v.Valid[0].Transfer)
		if !errors.Is(err, ErrUnknown) || !hasCode(err, rest.CodeUnfunded) || status.Final ||
			time.Since(began) > 2*time.Second {
			t.Errorf("%+v, %v, after %s on the fake clock", status, err, time.Since(began))
		}
	})
}

func TestALegacyNodesBlockIsNeverFinal(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.connect(t, nil,
			saying(rest.TransferStatus{ID: v.Valid[0].ID, Status: rest.Included, Block: &v.Valid[0].Block}).with(legacy))
		if status, err := c.Include(ctx, v.Valid[0].Transfer); err != nil || status.Final ||
			status.Block.View != rest.ViewHead {
			t.Errorf("%+v, %v", status, err)
		}
		if status, err := c.Settle(ctx, v.Valid[0].Transfer); !errors.Is(err, ErrUnknown) ||
			status.Status != rest.Included {
			t.Errorf("%+v, %v", status, err)
		}
	})
}

func TestNothingIsSignedThatCouldNotBeProvedOrLooksLikeASlip(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		v.Network.Genesis.MinFee = 3
		greedy := saying(nil).with(func(s *rest.Status) { s.MinFee, s.SuggestedFee = 5e9, 5e9 })
		good := Order{Payee: ledger.Address{1}, Amount: 1}
		for complaint, c := range map[string]struct {
			change func(*Config)
			order  Order
		}{
			ErrNoTrust.Error():       {func(c *Config) { c.Network = nil }, good},
			receipt.ErrStale.Error(): {func(c *Config) { c.Now = nil }, good},
			"no payee":               {nil, Order{Amount: 1}},
			"over the limit of 300":  {nil, Order{Payee: good.Payee, Amount: 1, Fee: 5e9}},
			"below the network's":    {nil, Order{Payee: good.Payee, Amount: 1, Fee: 2}},
		} {
			if _, err := v.connect(t, c.change, greedy).Sign(ctx, payer, c.order); err == nil ||
				!strings.Contains(err.Error(), complaint) {
				t.Errorf("got %v, want %q", err, complaint)
			}
		}
		for want, nodes := range map[ledger.Amount][]fake{3: {greedy, saying(nil)}, 300: {greedy}} {
			if transfer, err := v.connect(t, nil, nodes...).Sign(ctx, payer, good); err != nil || transfer.Fee != want {
				t.Errorf("a fee of %s, want %s: %v", transfer.Fee, want, err)
			}
		}
		good.Fee, good.FeeMax = 5e9, 5e9
		if transfer, err := SignOffline(ctx, &v.Network, payer, good); err != nil ||
			!transfer.Verify(transfer.ID(v.Network.ChainID())) {
			t.Errorf("a fee that was meant: %v", err)
		}
	})
}

func TestANodeThatLiesAboutFeesCostsAtMostTheLimitAndNeverASecondSignature(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		v.Network.Genesis.MinFee = 3
		for _, c := range []struct {
			lie, want ledger.Amount
			urgent    bool
		}{{5e9, 7, false}, {0, 3, false}, {0, 7, true}, {5e9, 20, true}} {
			var sent sync.Map
			suggesting := func(fee ledger.Amount) fake {
				return fake{status: func(s *rest.Status) { s.SuggestedFee = fee }, answer: func(r *http.Request) any {
					body, _ := io.ReadAll(r.Body)
					sent.Store(string(body), true)
					return rest.NewProblem(rest.CodeFeeTooLow, "sign again, and pay more")
				}}
			}
			nodes := v.connect(t, nil, suggesting(c.lie), suggesting(7))
			transfer, err := nodes.Sign(ctx, payer, Order{Payee: ledger.Address{1}, Amount: 1, FeeMax: 20, Urgent: c.urgent})
			if err != nil || transfer.Fee != c.want {
				t.Errorf("%+v: a fee of %s, %v", c, transfer.Fee, err)
			}
			if status, err := nodes.Settle(ctx, transfer); status.Final || !errors.Is(err, ErrUnknown) {
				t.Errorf("%+v: %+v, %v", c, status, err)
			}
			want, _ := json.Marshal(transfer)
			for body := range sent.Range {
				if body != string(want) {
					t.Errorf("%+v: another transfer was sent: %s", c, body)
				}
			}
		}
	})
}

func TestPaymentsShareAConnection(t *testing.T) {
	v := readVectors(t)
	var connections atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := any(statusOf(&v.Valid[0]))
		if r.URL.Path == "/v1/status" {
			answer = rest.Status{ChainID: v.Network.ChainID()}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { connections.Add(1); return ctx }
	server.Start()
	defer server.Close()
	c := v.connect(t, func(c *Config) { c.URLs, c.HTTP = []string{server.URL}, nil })
	for range 20 {
		if _, err := c.Settle(t.Context(), v.Valid[0].Transfer); err != nil {
			t.Fatal(err)
		}
	}
	// A call may begin just before the last one's connection is back in the pool.
	if connections.Load() > 4 {
		t.Errorf("20 payments made %d connections", connections.Load())
	}
}

func TestOneNodesFalseEraProofDoesNotSpoilAReceipt(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		want := v.Valid[len(v.Valid)-1]
		node := func(eras any) fake {
			return fake{answer: func(r *http.Request) any {
				if r.URL.Path == "/v1/eras" {
					return eras
				}
				return want
			}}
		}
		lie := map[string]any{"current": 1, "changes": []string{v.False["another key"]}}
		c := v.connect(t, nil, node(lie), node(v.Node["/v1/eras?from=0"]))
		if got, err := c.Receipt(ctx, want.ID, c.Verifier()); err != nil || got.Era == 0 {
			t.Fatalf("%+v, %v", got, err)
		}
	})
}

func TestARequestNamesOneOrderOnOneChain(t *testing.T) {
	reference, err := ParseReference("123E4567-e89b-12d3-a456-426614174000")
	order, chainID := Order{Payee: ledger.Address{1}, Amount: 1250, Reference: reference,
		Memo: []byte("a & b")}, wire.Hash{1}
	uri := order.Request(chainID)
	want := "larchmont:" + order.Payee.String() + "?amount=1250&chain=" + chainID.String() +
		"&memo=a+%26+b&reference=123e4567e89b12d3a456426614174000"
	if err != nil || uri != want {
		t.Fatalf("%s, %v", uri, err)
	}
	if got, err := ParseRequest(uri, chainID); err != nil || !reflect.DeepEqual(got, order) {
		t.Errorf("%+v, %v", got, err)
	}
	for _, bad := range []string{uri + "&amount=1", uri + "&fee=9", order.Request(wire.Hash{2}), uri[1:],
		strings.Replace(uri, "amount=1250&", "", 1), uri[:len(uri)-32] + strings.Repeat("0", 32)} {
		if _, err := ParseRequest(bad, chainID); err == nil {
			t.Errorf("%s was taken", bad)
		}
	}
}

func TestTheReceiptOfADeclinedDepositDoesNotBlameThePayersFunds(t *testing.T) {
	proved := rest.Receipt{Outcome: rest.Declined, Transfer: ledger.Transfer{Payee: ledger.StakingAccount}}
	if got := statusOf(&proved); got.Reason != rest.ReasonDepositDeclined {
		t.Errorf("the reason is %s", got.Reason)
	}
}

func TestAnIncludedTransferThatWasDeclinedDoesNotLookPaid(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		r := &v.Valid[1]
		for _, declined := range []bool{false, true} {
			node := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block, WouldDecline: declined})
			got, err := v.connect(t, nil, node).Include(ctx, r.Transfer)
			if got.WouldDecline != declined || errors.Is(err, ErrUnknown) != declined || got.Final || got.Reason != "" {
				t.Errorf("declined is %t: %+v, %v", declined, got, err)
			}
		}
	})
}

func TestAReceiptWithNoVerifierIsAnErrorAndNoCrash(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		want := v.Valid[0]
		c := v.connect(t, trusting, saying(want))
		if _, err := c.Receipt(ctx, want.ID, v.connect(t, nil, fake{}).Verifier()); err != nil {
			t.Errorf("control, with another client's verifier: %v", err)
		}
		if got, err := c.Receipt(ctx, want.ID, c.Verifier()); err == nil {
			t.Errorf("nothing checked %+v", got)
		}
	})
}
