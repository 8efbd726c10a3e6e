package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// noValidators gives a client the network file from before the beacon genesis.
func noValidators(c *Config) {
	file := *c.Network
	file.Handoff, c.Network = nil, &file
}

func inPhase(phase string) func(*rest.Status) { return func(s *rest.Status) { s.Phase = phase } }

// down fails its survey at once, as a node does that refuses connections.
var down = refusing(rest.CodeBusy).with(foreign)

// payOnOldRules signs, sends and reads through two legacy nodes beside another.
func (v vectors) payOnOldRules(ctx context.Context, t *testing.T, change func(*Config), other fake) error {
	included := saying(rest.TransferStatus{ID: v.Valid[0].ID, Status: rest.Included, Block: &v.Valid[0].Block})
	c, began := v.connect(t, change, other, included.with(legacy), included.with(legacy)), time.Now()
	if _, err := c.Sign(ctx, payer, Order{Payee: shop, Amount: 5}); err != nil {
		return err
	} else if time.Since(began) > 2*time.Second {
		t.Errorf("signing took %s", time.Since(began))
	}
	_, sendErr := c.Include(ctx, v.Valid[0].Transfer)
	_, readErr := c.Account(ctx, shop, rest.ViewHead)
	return errors.Join(sendErr, readErr)
}

func TestANodeThatIsDownBlocksNoPaymentOnTheOldRules(t *testing.T) {
	for _, other := range []fake{down, {}} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			if err := v.payOnOldRules(ctx, t, noValidators, other); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestALegacyNodeDoesNotStandInForOneThatHasHandedOff(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		began := time.Now()
		dying := saying(rest.Account{}).with(func(s *rest.Status) {
			if s.Phase = rest.PhaseStaked; time.Since(began) > time.Second {
				foreign(s)
			}
		})
		c := v.connect(t, noValidators, saying(rest.Account{}).with(legacy), dying)
		if _, err := c.Account(ctx, shop, rest.ViewHead); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * surveyLife)
		if _, err := c.Account(ctx, shop, rest.ViewHead); !errors.Is(err, errLegacy) {
			t.Errorf("once the upgraded node is down: %v", err)
		}
	})
}

func TestANodeThatIsDownBlocksLegacyNodesOnceThereAreValidators(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		if v.payOnOldRules(ctx, t, nil, down) == nil {
			t.Error("it paid through nodes that may all be on a shadow chain")
		}
	})
}

func TestNothingIsSignedAfterTheHandoffWithAFileThatHasNoValidators(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		mined, staked := saying(0).with(inPhase(rest.PhaseWork)), saying(0).with(inPhase(rest.PhaseStaked))
		order := Order{Payee: ledger.Address{1}, Amount: 5}
		if _, err := v.connect(t, noValidators, staked, down).Sign(ctx, payer, order); !errors.Is(err, receipt.ErrNoValidators) {
			t.Errorf("after the handoff: %v", err)
		}
		if _, err := v.connect(t, noValidators, staked, mined).Sign(ctx, payer, order); err != nil {
			t.Errorf("before it, beside a liar: %v", err)
		}
	})
}

func TestAFeedWhoseFileHasNoValidatorsEndsAtTheHandoff(t *testing.T) {
	for _, cursor := range []string{"", CursorNow} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			if _, err := follow(ctx, v.connect(t, noValidators, serving(6, nil)), cursor); !errors.Is(err, receipt.ErrNoValidators) {
				t.Errorf("from %q, after the handoff: %v", cursor, err)
			}
			c := v.connect(t, noValidators, serving(6, nil), refusing(rest.CodeNoFinalityYet))
			if _, err := follow(ctx, c, cursor); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("from %q, before it, beside a liar: %v", cursor, err)
			}
		})
	}
}

func TestAnOldCheckpointStopsNoMinedPaymentOnceTheValidatorsHaveLeft(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		old := func(deserted bool) func(*Config) {
			return func(c *Config) {
				file := *c.Network
				file.Handoff = &network.Handoff{Beacon: file.Beacon(), Deserted: deserted}
				c.Network, c.Now = &file, func() time.Time { return time.UnixMilli(1).Add(file.CheckpointLifetime()) }
			}
		}
		r, order := v.Valid[0], Order{Payee: shop, Amount: 5}
		mined := saying(rest.TransferStatus{ID: r.ID, Status: rest.Included, Block: &r.Block}).with(inPhase(rest.PhaseWork))
		if _, err := v.connect(t, old(false), mined).Sign(ctx, payer, order); !errors.Is(err, receipt.ErrStale) {
			t.Errorf("control, while they are there: %v", err)
		}
		c := v.connect(t, old(true), mined)
		_, signErr := c.Sign(ctx, payer, order)
		if _, err := c.Include(ctx, r.Transfer); err != nil || signErr != nil {
			t.Errorf("once they have left: %v, and %v", signErr, err)
		}
		c = v.connect(t, old(true), saying(statusOf(&r)).with(inPhase(rest.PhaseStaked)))
		if _, err := c.Sign(ctx, payer, order); !errors.Is(err, receipt.ErrStale) {
			t.Errorf("if they handed off after all: %v", err)
		}
		if status, err := c.Settle(ctx, r.Transfer); err == nil || status.Final {
			t.Errorf("their receipt was believed: %v", status)
		}
	})
}

// The liar is quick to say that no era has closed.
func TestEveryUseRenewsTheCheckpointBeforeTheHandoff(t *testing.T) {
	for name, use := range map[string]func(context.Context, *Client, vectors){
		"control": func(context.Context, *Client, vectors) {},
		"sign": func(ctx context.Context, c *Client, _ vectors) {
			_, _ = c.Sign(ctx, payer, Order{Payee: shop, Amount: 5})
		},
		"send":    func(ctx context.Context, c *Client, v vectors) { _, _ = c.Include(ctx, v.Valid[0].Transfer) },
		"balance": func(ctx context.Context, c *Client, _ vectors) { _, _ = c.Account(ctx, shop, rest.ViewFinalized) },
		"look up": func(ctx context.Context, c *Client, v vectors) { _, _ = c.Lookup(ctx, v.Valid[0].ID) },
		"search":  func(ctx context.Context, c *Client, _ vectors) { _, _ = c.Search(ctx, Query{Account: shop}) },
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			var nowMs atomic.Int64
			clock := func(c *Config) { c.Now = func() time.Time { return time.UnixMilli(nowMs.Load()) } }
			honest := fake{answer: func(r *http.Request) any {
				if eras, found := v.Node[r.URL.RequestURI()]; found && r.URL.Path == "/v1/eras" && sleep(r.Context(), time.Second) {
					return eras
				}
				return rest.NewProblem(rest.CodeNoFinalityYet, "")
			}}
			c := v.connect(t, clock, saying(rest.Eras{}), fake{}, honest)
			nowMs.Store((24 * time.Hour).Milliseconds())
			use(ctx, c, v)
			nowMs.Store(v.Network.CheckpointLifetime().Milliseconds() + 1)
			if err := c.ready(); (err == nil) == (name == "control") {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
