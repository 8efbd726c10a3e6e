//go:build e2e

package merchant

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestGrantsFromTheCommandLine(t *testing.T) {
	t.Parallel()
	w := startDevnet(t, devnet.Config{Nodes: 2, Validators: 3, HandoffAfter: time.Second})
	await(t, "the handoff", func() bool {
		height, _ := w.nodes.FinalHeight(patient(t))
		return height > 0
	})
	for name, chapter := range map[string]func(*world, *testing.T){
		"officers on three machines pay an invoice once": (*world).treasury,
		"a biller is held to its grant":                  (*world).subscription,
		"a till refunds up to its limit":                 (*world).limitedTill,
		"a link asks for a hold or a split":              (*world).requestedSteps,
		"a proposer cannot spend an approver on fees":    (*world).proposedFee,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chapter(w, t)
		})
	}
}

// person has a key with some money, and a payments folder that nobody else sees.
type person struct {
	*world
	name    string
	address ledger.Address
}

func (w *world) person(t *testing.T, name string) person {
	address := must(ledger.ParseAddress(string(bytes.TrimSpace(w.run(t, 0, "keys", "new", w.path(name+".key"))))))(t)
	w.pay(t, w.key(1), address, 5000)
	return person{w, name, address}
}

func (p person) does(t *testing.T, exit int, args ...string) []byte {
	t.Helper()
	if args[0] != "refund" {
		args = append(args, "--payments", p.path(p.name+"'s payments"))
	}
	return p.run(t, exit, append(args, "--key", p.path(p.name+".key"))...)
}

func (p person) approves(t *testing.T, exit int, file string) {
	t.Helper()
	p.does(t, exit, "approve", file, "--id", field(t, p.run(t, 0, "approve", file, "--json"), "id"))
}

func field(t *testing.T, text []byte, name string) string {
	var fields map[string]any
	must(0, json.Unmarshal(text, &fields))(t)
	return fields[name].(string)
}

func named(digit string) string { return "--reference=" + strings.Repeat(digit, 32) }

func (w *world) treasury(t *testing.T) {
	ana, ben, cai, supplier := w.person(t, "ana"), w.person(t, "ben"), w.person(t, "cai"), ledger.Address{0x5b}
	board, keys := w.path("board.json"), "--keys="+ana.address.String()+","+ben.address.String()
	treasury := must(ledger.ParseAddress(field(t, w.run(t, 0, "grant", "found", board, keys+","+cai.address.String(), "--threshold=2", "--json"), "owner")))(t)
	w.pay(t, w.key(1), treasury, 1000)
	propose := func(who person, exit int, file string, flags ...string) string {
		who.does(t, exit, append([]string{"pay", "--under", board, "--to", supplier.String(), "--amount=100", "--save", w.path(file)}, flags...)...)
		return w.path(file)
	}
	ana.does(t, 1, "pay", "--under", board, "--to", supplier.String(), "--amount=100", named("1"))

	// Ana and Cai each propose the invoice. Whoever has signed one refuses the other, before and after it is paid.
	anas, cais := propose(ana, 3, "ana's.json", named("1")), propose(cai, 3, "cai's.json", named("1"))
	bens := w.path("ben's copy.json")
	must(0, os.WriteFile(bens, must(os.ReadFile(anas))(t), 0o600))(t)
	ben.does(t, 1, "approve", bens)
	ben.does(t, 1, "approve", bens, "--id", strings.Repeat("1", 64))
	w.run(t, 3, "pay", "--save", bens)
	ben.approves(t, 0, bens)
	ben.approves(t, 3, cais)
	ana.approves(t, 3, cais)
	w.run(t, 0, "pay", "--save", bens)
	ben.approves(t, 1, cais)
	propose(ana, 0, "ana's.json", named("1")) // Her copy still lacks a signature.
	w.requireBalance(t, supplier, 100)

	// One that nobody approves is proved to expire, and its name is then free.
	ignored := propose(ana, 3, "ignored.json", named("2"), "--lifetime=8s")
	await(t, "its expiry", func() bool {
		cmd := w.command(t, "pay", "--save", ignored, "--payments", w.path("a bystander"))
		_ = cmd.Run()
		return cmd.ProcessState.ExitCode() == 20
	})
	again := propose(cai, 3, "again.json", named("2"))
	tampered := w.path("tampered.json")
	must(0, os.WriteFile(tampered, bytes.Replace(must(os.ReadFile(again))(t), []byte(`"100"`), []byte(`"900"`), 1), 0o600))(t)
	w.run(t, 1, "approve", tampered)
	w.run(t, 1, "pay", "--save", tampered)
	ana.approves(t, 0, again)
	w.run(t, 0, "pay", "--save", again)

	// Cai's key is taken out, with a payment of the old board's still in hand.
	stale, next, change := propose(cai, 3, "stale.json", named("3")), w.path("next.json"), w.path("change.json")
	ben.approves(t, 0, stale)
	ana.does(t, 1, "grant", "revoke", board, "--under", board, "--save", w.path("stranding.json"))
	w.run(t, 0, "grant", "new", next, "--owner", treasury.String(), keys, "--threshold=2", "--full")
	ana.does(t, 3, "grant", "replace", next, "--under", board, "--save", change)
	ben.approves(t, 0, change)
	w.run(t, 0, "pay", "--save", change)
	w.run(t, 20, "pay", "--save", stale)
	w.run(t, 20, "grant", "show", board)
	w.requireBalance(t, treasury, 800)
}

func (w *world) subscription(t *testing.T) {
	customer, biller, payee := w.person(t, "customer"), w.person(t, "biller"), ledger.Address{0x5c}
	request := strings.TrimSpace(string(w.run(t, 0, "request", "new", "--to", payee.String(), "--amount=50",
		"--biller", biller.address.String(), "--every=month", "--periods=11")))
	customer.does(t, 1, "pay", "--request", request)
	customer.does(t, 0, "pay", "--request", request, "--subscribe")
	customer.does(t, 0, "pay", "--request", request, "--subscribe")
	w.run(t, 0, "request", "wait", request)
	var listed []json.RawMessage
	must(0, json.Unmarshal(w.run(t, 0, "grant", "list", customer.address.String(), "--json"), &listed))(t)
	later, now := w.path("later.json"), w.path("now.json")
	must(0, os.WriteFile(later, listed[0], 0o600))(t)
	bill := func(exit int, grant string, flags ...string) {
		biller.does(t, exit, append([]string{"pay", "--under", grant, "--to", payee.String(), "--amount=40"}, flags...)...)
	}
	bill(1, later, named("1")) // The first month is paid for.
	customer.does(t, 0, "grant", "revoke", field(t, listed[0], "id"))

	w.run(t, 0, "grant", "new", now, "--owner", customer.address.String(), "--keys", biller.address.String(),
		"--allow=pay", "--party", payee.String(), "--limit=100", "--every=1d", "--periods=9", "--start=-36h")
	bill(20, now, named("1"))
	biller.does(t, 1, "grant", "open", now)
	customer.does(t, 0, "grant", "open", now)
	bill(1, now, named("1"), "--due=-24h")
	bill(1, now, named("1"), "--split", biller.address.String()+"=1")
	bill(0, now, named("1"), "--due=-1h")
	bill(0, now, named("1"))
	bill(0, now, named("2"))
	bill(20, now, named("3"))
	customer.does(t, 0, "grant", "revoke", now)
	w.run(t, 0, "grant", "revoke", now, "--key", w.path("customer.key"), "--payments", w.path("another phone"))
	customer.does(t, 20, "grant", "open", now)
	w.requireBalance(t, payee, 50+2*40)
}

func (w *world) limitedTill(t *testing.T) {
	owner, cashier, till, spare := w.person(t, "owner"), w.person(t, "cashier"), w.path("till.json"), w.path("spare.json")
	terms := []string{"--owner", owner.address.String(), "--keys", cashier.address.String()}
	w.run(t, 0, append([]string{"grant", "new", till, "--allow=refund", "--limit=500", "--every=1d", "--periods=9", "--start=-1h"}, terms...)...)
	w.run(t, 1, append([]string{"grant", "new", till, "--full"}, terms...)...)
	w.run(t, 0, append([]string{"grant", "new", spare, "--full"}, terms...)...)
	owner.does(t, 1, "grant", "open", spare)
	cashier.does(t, 1, "pay", "--under", spare, "--to", owner.address.String(), "--amount=1", "--memo", ledger.ExitPrefix+strings.Repeat("k", 48), named("4"))
	sale := w.pay(t, w.key(1), owner.address, 1000)[0].ID.String()
	refund := func(exit int, amount, name string) {
		cashier.does(t, exit, "refund", sale, "--under", till, "--amount", amount, named(name))
	}
	refund(20, "1", "1")
	owner.does(t, 0, "grant", "open", till)
	refund(0, "499", "1")
	refund(0, "499", "1")

	// The till returns 1 under the name that a whole refund has. The owner must not then be told that all went back.
	id := must(wire.ParseHash(sale))(t)
	whole := wire.Sum("larchmont/refund/v1", id[:])
	cashier.does(t, 0, "refund", sale, "--under", till, "--amount=1", "--reference", whole.String()[:32])
	owner.does(t, 20, "refund", sale)
	refund(20, "1", "2")
	cashier.does(t, 1, "pay", "--under", till, "--to", cashier.address.String(), "--amount=1", named("3"))
	w.requireBalance(t, owner.address, 5000+1000-500-4) // Opening the grant cost 4.
}
