package httpapi

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// town is a node, and some funded people.
type town struct {
	*node
	keys                                     map[ledger.Address]ed25519.PrivateKey
	owner, store, biller, ana, ben, cai, eve ledger.Address
}

const refused = "refused"

func newTown(t *testing.T) *town {
	w := &town{node: bundlingNode(t), keys: map[ledger.Address]ed25519.PrivateKey{payer: payerKey}}
	for i, who := range []*ledger.Address{&w.owner, &w.store, &w.biller, &w.ana, &w.ben, &w.cai, &w.eve} {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(50 + i)}, 32))
		*who = ledger.AddressOf(key)
		w.keys[*who] = key
		w.want("funding", "applied", by(payer), pays(payer, *who, 100_000))
	}
	return w
}

func by(signers ...ledger.Address) []ledger.Address { return signers }

func pays(from, to ledger.Address, amount ledger.Amount) ledger.Step {
	return ledger.Step{Kind: ledger.StepPay, From: from, To: to, Amount: amount}
}

func full(threshold uint8, keys ...ledger.Address) *ledger.Grant {
	return &ledger.Grant{Keys: ledger.SortKeys(keys), Threshold: threshold}
}

// signed has the first signer pay the fee.
func (w *town) signed(signers []ledger.Address, steps ...ledger.Step) ledger.Transfer {
	t := ledger.Transfer{Payer: signers[0], Fee: 70, ExpiresAtMs: w.nowMs.Load() + 600_000, Bundle: &ledger.Bundle{Steps: steps}}
	binary.BigEndian.PutUint64(t.Reference[:], w.serial.Add(1))
	for _, signer := range signers {
		_, _ = t.Cosign(w.Chain.ChainID(), w.keys[signer]) // One that is not asked for is left out.
	}
	return t
}

func (w *town) send(t ledger.Transfer) string {
	w.t.Helper()
	if r := w.post(t, ""); r.status == 400 || r.status == 422 {
		return refused
	} else if r.status != 202 {
		w.t.Fatalf("%d: %s", r.status, r.body)
	}
	block := w.propose()
	if w.finalize(block); len(block.Body.Outcomes) != 1 {
		w.t.Fatalf("the block has %d transfers", len(block.Body.Outcomes))
	}
	return block.Body.Outcomes[0].String()
}

func (w *town) want(what, outcome string, signers []ledger.Address, steps ...ledger.Step) ledger.Transfer {
	w.t.Helper()
	t := w.signed(signers, steps...)
	if got := w.send(t); got != outcome {
		w.t.Errorf("%s: %s, want %s", what, got, outcome)
	}
	return t
}

func (w *town) holds(account ledger.Address) ledger.Amount {
	balance, _, err := w.Chain.Balance(query.ViewFinalized, account)
	w.check(err)
	return balance
}

func (w *town) wantBalance(account ledger.Address, want ledger.Amount) {
	w.t.Helper()
	if got := w.holds(account); got != want {
		w.t.Errorf("the balance is %d, want %d", got, want)
	}
}

func (w *town) limited(key, party ledger.Address, kinds ...ledger.StepKind) *ledger.Grant {
	return &ledger.Grant{Keys: by(key), Threshold: 1, Kinds: ledger.KindsOf(kinds...), Party: party, Limit: 100, StartMs: w.nowMs.Load(), PeriodMs: 600_000, Periods: 2}
}

func (w *town) skipTo(timeMs uint64) {
	w.nowMs.Store(timeMs - 2*blockMs)
	w.finalize(w.propose())
}

func TestMisuseByABiller(t *testing.T) {
	w := newTown(t)
	g, b := w.limited(w.biller, w.store, ledger.StepPay), by(w.biller)
	bill := func(period uint32, amount ledger.Amount) ledger.Step {
		return under(g, period, pays(w.owner, w.store, amount))
	}
	w.want("before consent", "declined", b, bill(0, 1))
	w.want("opens it alone", refused, b, g.Open(w.owner))
	w.want("consent", "applied", by(w.owner), g.Open(w.owner))
	before := w.holds(w.owner)
	w.want("over the limit", refused, b, bill(0, 101))
	w.want("over it in two steps", "declined", b, bill(0, 60), bill(0, 41))
	w.want("two periods at once", "declined", b, bill(0, 100), bill(1, 100))
	w.want("no such period", refused, b, bill(2, 1))
	w.want("the last number", refused, b, bill(1<<32-1, 1))
	w.want("to itself", refused, b, under(g, 0, pays(w.owner, w.biller, 1)))
	w.want("to be burnt", refused, b, under(g, 0, pays(w.owner, ledger.BurnAccount, 1)))
	w.want("from another customer", "declined", b, under(g, 0, pays(w.ana, w.store, 1)))
	w.want("a hold", refused, b, under(g, 0, ledger.Step{Kind: ledger.StepHold, From: w.owner, To: w.store, Amount: 1, DeadlineMs: 1 << 52}))
	w.want("a wider grant", refused, b, under(g, 0, full(1, w.biller).Open(w.owner)))
	w.want("a count", refused, b, under(g, 0, ledger.Step{Kind: ledger.StepCount, From: w.owner, To: w.owner}))
	w.want("a step with no grant beside one", refused, b, bill(0, 1), pays(w.owner, w.store, 1))
	w.want("the owner as the fee's payer", refused, by(w.biller), pays(w.owner, w.owner, 1))
	for i, change := range []func(*ledger.Grant){
		func(g *ledger.Grant) { g.Limit++ }, func(g *ledger.Grant) { g.Periods++ }, func(g *ledger.Grant) { g.StartMs-- },
		func(g *ledger.Grant) { g.PeriodMs++ }, func(g *ledger.Grant) { g.Party = ledger.Address{} }, func(g *ledger.Grant) { g.Reference[15]++ },
		func(g *ledger.Grant) { g.Kinds = ledger.SpendingKinds }, func(g *ledger.Grant) { *g = *full(1, w.biller) },
	} {
		altered := *g
		change(&altered)
		w.want(fmt.Sprint("altered terms ", i), "declined", b, under(&altered, 0, pays(w.owner, w.store, 1)))
	}
	charged := ledger.Transfer{Payer: w.owner, Fee: 5000, ExpiresAtMs: w.nowMs.Load() + 60_000, Bundle: &ledger.Bundle{Steps: []ledger.Step{bill(0, 1)}}}
	if _, _ = charged.Cosign(w.Chain.ChainID(), w.keys[w.biller]); w.send(charged) != refused {
		t.Error("the owner was charged a fee")
	}
	w.wantBalance(w.owner, before)
	paid := w.want("a true bill", "applied", b, bill(0, 60), bill(0, 40))
	w.post(paid, "").wantStatus(200, "finalized finalized")
	w.want("money back makes no room", "declined", by(w.biller, w.store), pays(w.store, w.owner, 100), bill(0, 1))
	w.skipTo(g.StartMs + g.PeriodMs - 1)
	w.want("a millisecond early", "declined", b, bill(1, 1))
	w.skipTo(g.StartMs + 2*g.PeriodMs - 1)
	w.want("in the last millisecond", "applied", b, bill(1, 50))
	w.want("after the end", "declined", b, bill(1, 1))
	w.wantBalance(w.owner, before-150)
}

func TestMisuseByATill(t *testing.T) {
	w := newTown(t)
	g, till := w.limited(w.biller, ledger.Address{}, ledger.StepRefund, ledger.StepCapture, ledger.StepRelease), by(w.biller)
	w.want("opening", "applied", by(w.store), g.Open(w.store))
	hold := func(amount ledger.Amount) ledger.Step {
		return ledger.Step{Kind: ledger.StepHold, From: w.owner, To: w.store, Amount: amount, DeadlineMs: 1 << 52}
	}
	sold := w.want("a sale", "applied", by(w.owner), pays(w.owner, w.store, 30), hold(1000), hold(20))
	sale, _ := sold.SaleAt(0)
	invented, _ := (&ledger.Transfer{Payer: w.eve, Payee: w.store, Amount: 1<<64 - 1}).SaleAt(0)
	before := w.holds(w.store)
	diverted := sale.Refund(5, ledger.Reference{1})
	diverted.To = w.eve
	w.want("to another than the buyer", refused, till, under(g, 0, diverted))
	w.want("a payment", refused, till, under(g, 0, pays(w.store, w.eve, 1)))
	w.want("a large hold, for 1", refused, till, under(g, 0, sold.HoldAt(1).Capture(1)))
	w.want("a large hold, released", refused, till, under(g, 0, sold.HoldAt(1).Release()))
	small := sold.HoldAt(1)
	small.Amount = 1
	w.want("a large hold, called small", "declined", till, under(g, 0, small.Release()))
	w.want("an early return", "declined", till, sold.HoldAt(1).Return())
	w.want("a sum that wraps", refused, till, under(g, 0, invented.Refund(2, ledger.Reference{1})), under(g, 0, invented.Refund(1<<64-1, ledger.Reference{2})))
	w.wantBalance(w.store, before)
	w.want("a true refund", "applied", till, under(g, 0, sale.Refund(20, ledger.Reference{1})))
	w.want("its reference again", "declined", till, under(g, 0, sale.Refund(1, ledger.Reference{1})))
	w.want("more than the sale", "declined", till, under(g, 0, sale.Refund(11, ledger.Reference{2})))
	w.want("a small hold", "applied", till, under(g, 0, sold.HoldAt(2).Capture(1)))
	w.want("an invented sale, past the limit", "declined", till, under(g, 0, invented.Refund(61, ledger.Reference{1})))
	w.want("one within it, as the guide warns", "applied", till, under(g, 0, invented.Refund(60, ledger.Reference{1})))
	w.want("the owner is not bound by it", "applied", by(w.store), sale.Refund(10, ledger.Reference{2}))
	w.wantBalance(w.store, before-20+1-60-10-70-2)
}

func TestMisuseByApproversAndOldKeys(t *testing.T) {
	w := newTown(t)
	board, next := full(2, w.ana, w.ben, w.cai), full(2, w.ana, w.ben, w.owner)
	treasury := board.Account()
	w.want("capital", "applied", by(w.owner), pays(w.owner, treasury, 1000))
	take := func(g *ledger.Grant) ledger.Step { return under(g, 0, pays(treasury, w.eve, 10)) }
	w.want("one of three", refused, by(w.cai), take(board))
	w.want("one and a sponsor", refused, by(w.eve, w.cai), take(board))
	w.want("a lower threshold", "declined", by(w.cai), take(full(1, w.ana, w.ben, w.cai)))
	w.want("none", refused, by(w.cai), take(full(0, w.ana, w.ben, w.cai)))
	w.want("one key twice", refused, by(w.cai), take(full(2, w.cai, w.cai)))
	own := full(1, w.cai)
	w.want("a grant that opens itself", "declined", by(w.cai), under(own, 0, own.Open(treasury)), take(own))
	w.want("revokes the board", "declined", by(w.cai), under(own, 0, board.Revoke(treasury)))
	for _, filler := range []string{"zeros", "a copy", "another bundle's"} {
		forged := w.signed(by(w.cai), take(board))
		other := w.signed(by(w.ben), take(board))
		w.check(forged.AddSignature(w.ben, map[string]ledger.Signature{"a copy": forged.Bundle.Signatures[0], "another bundle's": other.Bundle.Signatures[0]}[filler]))
		if w.send(forged) != refused {
			t.Errorf("%s passed for a signature", filler)
		}
	}
	w.wantBalance(treasury, 1000)

	// A stripped copy that comes first keeps no good one out, and a second quorum pays nothing more.
	good := w.signed(by(w.ana, w.ben), take(board))
	stripped, second := good, good
	w.check(stripped.AddSignature(w.ben, ledger.Absent))
	w.check(second.AddSignature(w.ben, ledger.Absent))
	_, _ = second.Cosign(w.Chain.ChainID(), w.keys[w.cai])
	w.Pool.AddRemote([]ledger.Transfer{stripped})
	w.post(stripped, "").wantProblem(422, rest.CodeBadSignature)
	w.post(good, "").wantStatus(202, "pending")
	w.post(second, "").wantStatus(202, "pending")
	w.finalize(w.propose())
	w.post(second, "").wantStatus(200, "finalized finalized")
	w.finalize(w.propose())
	w.wantBalance(treasury, 990)

	kept := w.signed(by(w.cai, w.ben), take(board))
	w.want("replacing without the new quorum", refused, by(w.ana, w.cai), merchant.Replace(treasury, board, next)...)
	w.want("replacing", "applied", by(w.ana, w.ben), merchant.Replace(treasury, board, next)...)
	if got := w.send(kept); got != "declined" {
		t.Errorf("one that was signed before: %s", got)
	}
	w.want("the old quorum", "declined", by(w.cai, w.ben), take(board))
	w.want("the old key in the new grant", refused, by(w.cai, w.ben), take(next))
	w.want("opening the founder again", refused, by(w.ana, w.ben), under(next, 0, board.Open(treasury)))
	w.want("revoking it again", "declined", by(w.ana, w.ben), under(next, 0, board.Revoke(treasury)))
	w.want("revoking the new under the old", "declined", by(w.cai, w.ben), under(board, 0, next.Revoke(treasury)))
	w.want("two that revoke each other", "declined", by(w.ana, w.ben, w.cai),
		under(next, 0, own.Open(treasury)), under(next, 0, own.Revoke(treasury)), under(own, 0, next.Revoke(treasury)))
	w.want("the new quorum", "applied", by(w.owner, w.ben), take(next))
	w.wantBalance(treasury, 980)
}

func TestMisuseByAStrangerOrARevokedKey(t *testing.T) {
	w := newTown(t)
	g, e := w.limited(w.biller, w.store, ledger.StepPay), by(w.eve)
	own := full(1, w.eve)
	w.want("revoking before it opens", "declined", e, under(own, 0, g.Revoke(w.owner)))
	w.want("the same terms in another account", "applied", e, g.Open(w.eve), g.Revoke(w.eve), own.Open(w.eve))
	w.want("consent", "applied", by(w.owner), g.Open(w.owner))
	before := w.holds(w.owner)
	w.want("its own open grant, on another", "declined", e, under(own, 0, pays(w.owner, w.eve, 1)))
	w.want("revoking", refused, e, g.Revoke(w.owner))
	w.want("using up the limit", refused, e, under(g, 0, pays(w.owner, w.store, 100)))
	w.want("a hold that never was", "declined", e, ledger.Hold{ID: [32]byte{1}, Owner: w.owner, Taker: w.eve, Amount: 5, DeadlineMs: 1 << 52}.Capture(5))
	row, _ := g.Row(w.owner)
	w.want("paying the grant's id and counter", "applied", e, pays(w.eve, ledger.Address(row), 1), pays(w.eve, ledger.Address(row.PeriodCounter(0)), 100))
	founder := full(1, w.ana)
	row, _ = founder.Row(founder.Account())
	w.want("paying a founder's id", "applied", e, pays(w.eve, ledger.Address(row), 1), pays(w.eve, founder.Account(), 1))
	w.want("the founder", "applied", by(w.ana), under(founder, 0, pays(founder.Account(), w.ana, 1)))
	w.wantBalance(w.owner, before)
	w.want("the biller", "applied", by(w.biller), under(g, 0, pays(w.owner, w.store, 50)))

	// Waiting claims on the whole balance hold up no payment.
	for range 50 {
		w.post(w.signed(e, under(own, 0, pays(w.owner, w.eve, before-50))), "").wantStatus(202, "pending")
	}
	cancel := w.signed(by(w.owner), g.Revoke(w.owner))
	w.post(cancel, "").wantStatus(202, "pending")
	w.finalize(w.propose())
	w.post(cancel, "").wantStatus(200, "finalized finalized")
	w.want("after the revocation", "declined", by(w.biller), under(g, 0, pays(w.owner, w.store, 1)))
	w.want("opened again", "declined", by(w.owner), g.Open(w.owner))
}

func TestMisuseByAProposer(t *testing.T) {
	w := newTown(t)
	board, g := full(2, w.ana, w.ben, w.cai), w.limited(w.biller, w.store, ledger.StepPay)
	w.want("opening", "applied", by(w.owner), board.Open(w.owner), g.Open(w.owner))
	take := under(board, 0, pays(w.owner, w.eve, 10))
	bill := under(g, 0, pays(w.owner, w.store, 100))
	done := w.want("once", "applied", by(w.ana, w.ben), take)
	w.want("the limit", "applied", by(w.biller), bill)
	requorum := done
	w.check(requorum.AddSignature(w.ben, ledger.Absent))
	_, _ = requorum.Cosign(w.Chain.ChainID(), w.keys[w.cai])
	good := w.signed(by(w.ana, w.ben), take)
	stripped, twin := good, good
	w.check(stripped.AddSignature(w.ben, ledger.Absent))
	_, _ = twin.Cosign(w.Chain.ChainID(), w.keys[w.cai])
	resealed := stripped
	resealed.Signature = good.Signature
	build := func(candidates ...ledger.Transfer) *ledger.Block {
		block, err := w.Chain.Build(builder.Request{
			Kind: ledger.KindStaked, Version: w.version, Parent: w.head(), TimeMs: w.nowMs.Add(1), FeeAccount: w.eve, Candidates: candidates,
		})
		w.check(err)
		return block
	}
	applied := func(transfers ...ledger.Transfer) *ledger.Block {
		block := build()
		block.Body.Transfers, block.Body.Outcomes = transfers, make([]ledger.Outcome, len(transfers))
		block.CommitBody(block.Body.IDs(w.Chain.ChainID()))
		return block
	}
	for name, block := range map[string]*ledger.Block{
		"no quorum":                   build(stripped),
		"the good one's seal":         applied(resealed),
		"two quorums in one block":    applied(good, twin),
		"another quorum of an old id": applied(requorum),
		"over the limit":              applied(w.signed(by(w.biller), bill)),
		"another party":               applied(w.signed(by(w.biller), under(g, 0, pays(w.owner, w.eve, 1)))),
		"the next period":             applied(w.signed(by(w.biller), under(g, 1, pays(w.owner, w.store, 1)))),
		"an unopened grant":           applied(w.signed(by(w.eve), under(full(1, w.eve), 0, pays(w.owner, w.eve, 1)))),
	} {
		err := w.Chain.Import(block)
		if t.Logf("%s: %v", name, err); err == nil {
			t.Errorf("a block was taken with %s", name)
		}
	}
	w.check(w.Chain.Import(applied(twin)))
}

// The model is written from docs/bundles.md, and knows grants by their place in a list.
func TestMisuseAtRandom(t *testing.T) {
	tally := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { misuseAtRandom(t, rand.New(rand.NewPCG(seed, 1)), tally) })
	}
	if t.Log(tally); tally["applied under a limit"] < 100 {
		t.Error("too few applied")
	}
}

func misuseAtRandom(t *testing.T, r *rand.Rand, tally map[string]int) {
	w := newTown(t)
	people := by(w.owner, w.store, w.biller, w.ana, w.ben, w.cai, w.eve)
	pick := func(among []ledger.Address) ledger.Address { return among[r.IntN(len(among))] }
	grants := []*ledger.Grant{full(2, w.ana, w.ben, w.cai), full(1, w.eve)}
	for i := range 6 {
		g := full(uint8(1+i%2), slices.Clone(people[i%4:i%4+2+i%2])...)
		g.Kinds, g.Limit, g.StartMs, g.PeriodMs, g.Periods = ledger.SpendingKinds, 100, w.nowMs.Load()+r.Uint64N(20_000), 20_000+r.Uint64N(40_000), uint32(3+r.IntN(10))
		if i%3 == 0 {
			g.Kinds, g.Party = ledger.KindsOf(ledger.StepPay, ledger.StepRelease), w.store
		}
		grants = append(grants, g)
	}
	treasury := grants[0].Account()
	w.want("capital", "applied", by(payer), pays(payer, treasury, 3000))
	owners, all := by(w.owner, w.store, treasury), append(slices.Clone(people), treasury)
	type held struct {
		owner ledger.Address
		grant *ledger.Grant
	}
	type state struct {
		money  map[ledger.Address]ledger.Amount
		grants map[held]string
		used   map[string]ledger.Amount
		holds  []ledger.Hold
	}
	now := state{map[ledger.Address]ledger.Amount{}, map[held]string{{treasury, grants[0]}: "open"}, map[string]ledger.Amount{}, nil}
	for _, account := range all {
		now.money[account] = w.holds(account)
	}
	var everHeld []ledger.Hold
	draw := func(timeMs uint64) (s ledger.Step, actor ledger.Address) {
		actor = pick(owners)
		s = pays(actor, pick(by(w.store, w.store, w.eve, w.owner)), ledger.Amount(1+r.IntN(105)))
		switch kind := r.IntN(40); {
		case kind < 8:
			s = grants[r.IntN(len(grants))].Open(actor)
		case kind < 9:
			s = grants[r.IntN(len(grants))].Revoke(actor)
		case kind < 15:
			s.Kind, s.DeadlineMs = ledger.StepHold, timeMs+r.Uint64N(60_000)
		case kind < 21 && len(everHeld) > 0:
			h := everHeld[max(0, len(everHeld)-1-r.IntN(3))]
			s, actor = []ledger.Step{h.Release(), h.Capture(1), h.Capture(h.Amount)}[r.IntN(3)], h.Taker
		case kind < 26:
			sale, _ := (&ledger.Transfer{Payer: s.To, Payee: actor, Amount: 300}).SaleAt(0)
			s = sale.Refund(s.Amount, ledger.Reference{byte(r.IntN(9))})
		}
		if s.Grant != nil && actor != treasury && r.IntN(4) > 0 || r.IntN(12) == 0 {
			return s, actor
		}
		for range 4 {
			if s.Under = grants[r.IntN(len(grants))]; s.Grant != nil && r.IntN(3) > 0 {
				s.Under = grants[0]
			}
			if now.grants[held{actor, s.Under}] == "open" {
				break
			}
		}
		if g := s.Under; g.Kinds != 0 && timeMs >= g.StartMs {
			s.Period = uint32((timeMs-g.StartMs)/g.PeriodMs) + []uint32{1, 1<<32 - 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}[r.IntN(12)]
		}
		return s, actor
	}
	for round := range 300 {
		timeMs, signers := w.nowMs.Load()+blockMs, by(pick(people))
		for _, person := range people {
			if r.IntN(5) > 0 {
				signers = append(signers, person)
			}
		}
		var steps []ledger.Step
		var actors []ledger.Address
		for range []int{1, 1, 1, 2, 3}[r.IntN(5)] {
			s, actor := draw(timeMs)
			steps, actors = append(steps, s), append(actors, actor)
		}
		bundle := w.signed(signers, steps...)
		if len(bundle.Signers()) > ledger.SignersMax {
			continue
		}
		next := state{maps.Clone(now.money), maps.Clone(now.grants), maps.Clone(now.used), slices.Clone(now.holds)}
		valid, applies, limited := true, true, false
		take := func(from ledger.Address, amount ledger.Amount) {
			applies = applies && next.money[from] >= amount
			next.money[from] -= amount
		}
		take(signers[0], 70)
		for i, s := range steps {
			actor, other, uses := actors[i], s.To, s.Amount
			if s.Kind.EndsHold() {
				other, uses = s.From, s.Held
			}
			if g := s.Under; g == nil {
				valid = valid && slices.Contains(signers, actor)
			} else {
				absent := slices.DeleteFunc(slices.Clone(g.Keys), func(k ledger.Address) bool { return slices.Contains(signers, k) })
				valid = valid && len(g.Keys)-len(absent) >= int(g.Threshold)
				applies = applies && next.grants[held{actor, g}] == "open"
				if g.Kinds != 0 {
					valid = valid && g.Kinds>>s.Kind&1 == 1 && (g.Party == ledger.Address{} || g.Party == other) && uses <= g.Limit && s.Period < g.Periods
					name, from := fmt.Sprintf("%s %p %d", actor, g, s.Period), g.StartMs+uint64(s.Period)*g.PeriodMs
					next.used[name] += uses
					applies, limited = applies && next.used[name] <= g.Limit && from <= timeMs && timeMs < from+g.PeriodMs, true
				}
			}
			switch its := (held{actor, s.Grant}); s.Kind {
			case ledger.StepGrant:
				valid, applies = valid && its != held{treasury, grants[0]}, applies && next.grants[its] == ""
				next.grants[its] = "open"
				take(signers[0], 1)
			case ledger.StepRevoke:
				applies, next.grants[its] = applies && next.grants[its] == "open", "revoked"
				take(signers[0], 1)
			case ledger.StepHold:
				take(actor, s.Amount)
				next.holds = append(next.holds, bundle.HoldAt(i))
			case ledger.StepCapture, ledger.StepRelease:
				at := slices.IndexFunc(next.holds, func(h ledger.Hold) bool { return h.ID == s.Hold })
				if applies = applies && at >= 0 && (s.Kind == ledger.StepRelease || timeMs <= s.DeadlineMs); applies {
					next.holds = slices.Delete(next.holds, at, at+1)
				}
				if next.money[s.From] += s.Held; s.Kind == ledger.StepCapture {
					take(s.From, s.Amount)
					next.money[s.To] += s.Amount
				}
			case ledger.StepRefund:
				sale, mark := fmt.Sprint(s.From, s.To), fmt.Sprint(s.From, s.To, s.Reference)
				next.used[sale] += s.Amount
				next.used[mark]++
				applies = applies && next.used[sale] <= 300 && next.used[mark] == 1
				take(signers[0], 2)
				fallthrough
			default:
				take(actor, s.Amount)
				next.money[s.To] += s.Amount
			}
		}
		want := refused
		if valid && applies {
			want, now, everHeld = "applied", next, append(everHeld, bundle.Opens()...)
		} else if valid {
			want = "declined"
			now.money[signers[0]] -= 70
		}
		if got := w.send(bundle); got != want {
			t.Fatalf("round %d: %s, want %s: %+v", round, got, want, steps)
		}
		for _, account := range all {
			if got := w.holds(account); got != now.money[account] {
				t.Fatalf("round %d: %s has %d, want %d", round, account, got, now.money[account])
			}
		}
		if tally[want]++; limited && want == "applied" {
			tally["applied under a limit"]++
		}
	}
}

func TestMisuseALargeBoardIsReplacedInTwoBundles(t *testing.T) {
	w := newTown(t)
	old := full(3, w.owner, w.store, w.biller, w.ana, w.ben, w.cai, w.eve)
	next := full(3, w.owner, w.store, w.biller, w.ana, w.ben, payer, hotel)
	treasury, quorum := old.Account(), by(w.ana, w.ben, w.owner)
	steps := merchant.Replace(treasury, old, next)
	w.want("in one", refused, quorum, steps...)
	w.want("opening", "applied", quorum, steps[0])
	w.want("revoking", "applied", quorum, steps[1])
	w.wantGrant(treasury, old, rest.GrantRevoked)
	w.wantGrant(treasury, next, rest.GrantOpen)
}
