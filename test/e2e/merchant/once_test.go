//go:build e2e

package merchant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func startHandedOff(t *testing.T) *world {
	w := startDevnet(t, devnet.Config{Nodes: 2, Validators: 3, HandoffAfter: time.Second})
	await(t, "the handoff", func() bool {
		height, _ := w.nodes.FinalHeight(patient(t))
		return height > 0
	})
	return w
}

// Each asks before the other's payment is final, and the ledger knows nothing of requests.
func TestKnownIssueTwoAccountsBothPayARequestAtOnce(t *testing.T) {
	t.Parallel()
	w, payee := startHandedOff(t), ledger.Address{0x60}
	request := strings.TrimSpace(string(w.run(t, 0, "request", "new", "--to", payee.String(), "--amount=700")))
	var arrived atomic.Int64
	both := make(chan struct{})
	gate := w.front(t, func(r *http.Request, _ []byte) (string, bool) { // Neither sends until both have asked.
		if r.Method == http.MethodPost && arrived.Add(1) == 2 {
			close(both)
		} else if r.Method == http.MethodPost {
			select {
			case <-both:
			case <-time.After(patience):
			}
		}
		return "", false
	})
	pay := []string{"pay", "--request", request, gate}
	w.atOnce(t, w.person(t, "one").withNewFolder(t, pay...), w.person(t, "two").withNewFolder(t, pay...))
	var symptom error
	if got := must(w.nodes.Account(patient(t), payee, "finalized"))(t).Balance; got > 700 {
		symptom = fmt.Errorf("a request for 700 was paid %s", got)
		if said := must(w.command(t, "request", "wait", request).CombinedOutput())(t); !bytes.Contains(said, []byte("paid again, by transfer")) {
			t.Errorf("the till names no extra payment: %s", said)
		}
	}
	knownissue.Shows(t, symptom)
}

func TestAnAccountPaysAPayeeAndReferenceOnce(t *testing.T) {
	t.Parallel()
	w := startHandedOff(t)
	for name, chapter := range map[string]func(*world, *testing.T){
		"whichever officers sign":               (*world).forgetfulOfficers,
		"by any two commands, on any machines":  (*world).pairsOfCommands,
		"if two machines pay at once":           (*world).racingMachines,
		"if a machine dies after its claim":     (*world).abandonedClaim,
		"though the nodes list nothing":         (*world).hiddenPayments,
		"though it is all that the account has": (*world).sweep,
		"if another has paid a saved request":   (*world).overtakenRequest,
		"if a till makes its request again":     (*world).remadeRequests,
		"if pay sends a payroll's open row":     (*world).rowSentByPay,
		"though a till has made the first mark": (*world).emptyMark,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chapter(w, t)
		})
	}
}

// elsewhere runs a command on a machine that has the person's key, and an empty payments folder.
func (p person) elsewhere(t *testing.T, exit int, args ...string) []byte {
	t.Helper()
	return p.run(t, exit, p.withNewFolder(t, args...)...)
}

func (p person) withNewFolder(t *testing.T, args ...string) []string {
	return append(slices.Clip(args), "--payments", t.TempDir(), "--key", p.path(p.name+".key"))
}

func (p person) signer(t *testing.T) client.Key {
	return client.KeyFromSeed(must(home.ReadSecret(p.path(p.name + ".key")))(t))
}

// atOnce returns the commands' exit codes.
func (w *world) atOnce(t *testing.T, commands ...[]string) (exits []int) {
	exits = make([]int, len(commands))
	var runs sync.WaitGroup
	for i, args := range commands {
		runs.Go(func() {
			cmd := w.command(t, args...)
			said, _ := cmd.CombinedOutput()
			exits[i] = cmd.ProcessState.ExitCode()
			t.Logf("%s", said)
		})
	}
	runs.Wait()
	return exits
}

// No officer remembers anything, as a key that has replaced another does not, and as a cheat would claim.
func (w *world) forgetfulOfficers(t *testing.T) {
	ana, ben, cai, supplier := w.person(t, "ana"), w.person(t, "ben"), w.person(t, "cai"), ledger.Address{0x61}
	board := w.path("board.json")
	keys := fmt.Sprintf("--keys=%s,%s,%s", ana.address, ben.address, cai.address)
	treasury := must(ledger.ParseAddress(field(t, w.run(t, 0, "grant", "found", board, keys, "--threshold=2", "--json"), "owner")))(t)
	w.pay(t, w.key(1), treasury, 1000)
	propose := func(exit int, file string, flags ...string) string {
		ana.elsewhere(t, exit, append([]string{"pay", "--under", board, "--to", supplier.String(), "--amount=100", named("1"), "--save", w.path(file)}, flags...)...)
		return w.path(file)
	}
	approve := func(who person, exit int, file string) {
		t.Helper()
		who.elsewhere(t, exit, "approve", file, "--id", field(t, w.run(t, 0, "approve", file, "--json"), "id"))
	}
	first, second, third := propose(3, "first.json"), propose(3, "second.json"), propose(3, "third.json")

	var bare ledger.Transfer
	must(0, json.Unmarshal(must(os.ReadFile(first))(t), &bare))(t)
	bare = must(w.nodes.Sign(patient(t), ana.signer(t), client.Order{Steps: ledger.Unmarked(bare.Steps()), Reference: bare.Reference, UniqueReference: true}))(t)
	must(0, os.WriteFile(w.path("bare.json"), must(json.Marshal(bare))(t), 0o600))(t)
	approve(ben, 1, w.path("bare.json"))

	approve(ben, 0, first)
	approve(cai, 0, second)
	for _, file := range []string{first, second} { // The ledger alone stands between these two.
		var approved ledger.Transfer
		must(0, json.Unmarshal(must(os.ReadFile(file))(t), &approved))(t)
		must(w.nodes.Settle(patient(t), approved))(t)
	}
	if said := w.run(t, 0, "pay", "--save", second, "--json"); !bytes.Contains(said, []byte(`"paid_before":true`)) {
		t.Errorf("the one that was declined says %s", said)
	}
	approve(cai, 1, third)
	propose(0, "fourth.json")
	propose(1, "fifth.json", "--memo=again")
	w.requireBalance(t, supplier, 100)
}

func (w *world) pairsOfCommands(t *testing.T) {
	firm, tax := w.person(t, "firm"), ledger.Address{0x62}
	type command func(payee ledger.Address, name string) []string
	commands := map[string]command{
		"pay": func(payee ledger.Address, name string) []string {
			return []string{"pay", "--to", payee.String(), "--amount=70", "--reference", name}
		},
		"a share": func(payee ledger.Address, name string) []string {
			return []string{"pay", "--to", tax.String(), "--amount=1", "--split", payee.String() + "=70", "--reference", name}
		},
		"payroll": func(payee ledger.Address, name string) []string {
			file := w.path(name + ".csv")
			must(0, os.WriteFile(file, fmt.Appendf(nil, "address,amount (minor),reference\n%s,70,%s\n", payee, name), 0o600))(t)
			return []string{"payroll", file, "--name", name}
		},
	}
	payee, count := ledger.Address{0x63}, 0
	for first, pays := range commands {
		count++
		name := fmt.Sprintf("%032x", count)
		firm.does(t, 0, pays(payee, name)...)
		for second, repeats := range commands {
			exit := 1
			if second == first && first != "payroll" || first == "payroll" && second == "pay" {
				exit = 0
			}
			if firm.elsewhere(t, exit, repeats(payee, name)...); second != first {
				firm.does(t, exit, repeats(payee, name)...)
			}
		}
	}
	w.requireBalance(t, payee, ledger.Amount(70*count))
}

func (w *world) racingMachines(t *testing.T) {
	racer, payee := w.person(t, "racer"), ledger.Address{0x64}
	split := []string{"--split", ledger.Address{0x65}.String() + "=10"}
	for i, more := range [][2][]string{{nil, nil}, {nil, nil}, {split, split}, {split, split}, {nil, split}} {
		pay, want := []string{"pay", "--to", payee.String(), "--amount=90", named(fmt.Sprint(i + 1))}, "[0 0]"
		exits := w.atOnce(t, racer.withNewFolder(t, slices.Concat(pay, more[0])...), racer.withNewFolder(t, slices.Concat(pay, more[1])...))
		if slices.Sort(exits); len(more[0]) != len(more[1]) {
			want = "[0 1]"
		}
		if fmt.Sprint(exits) != want {
			t.Errorf("with %v the exit codes are %v", more, exits)
		}
	}
	w.requireBalance(t, payee, 5*90)
	for _, entry := range must(w.nodes.Search(patient(t), client.Query{Account: payee}))(t)[:2] {
		if len(entry.Steps) > 0 {
			t.Errorf("a plain payment reached its payee as %+v", entry)
		}
	}
}

// front returns the flag for a node that answers some calls with a text, in place of passing them on.
func (w *world) front(t *testing.T, answer func(r *http.Request, body []byte) (text string, isAnswered bool)) string {
	node := httputil.NewSingleHostReverseProxy(must(url.Parse(w.Nodes[0].URL))(t))
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if text, isAnswered := answer(r, body); isAnswered {
			_, _ = io.WriteString(out, text)
		} else {
			node.ServeHTTP(out, r)
		}
	}))
	t.Cleanup(server.Close)
	return "--node=" + server.URL
}

func takeOnlyBundles(r *http.Request, body []byte) (string, bool) {
	return "{}", r.Method == http.MethodPost && !bytes.Contains(body, []byte(`"steps"`))
}

// A node that has pruned an account's entries lists as little as one that hides them.
func (w *world) hiddenPayments(t *testing.T) {
	payer, payee := w.person(t, "hidden"), ledger.Address{0x6c}
	hiding := w.front(t, func(r *http.Request, _ []byte) (string, bool) {
		return `{"transfers":[]}`, r.URL.Query().Has("reference")
	})
	pay := []string{"pay", "--to", payee.String(), "--amount=90", named("1")}
	payer.does(t, 3, append(pay, "--lifetime=15s", "--timeout=10s", w.front(t, takeOnlyBundles))...)
	await(t, "the payment, once its first try has expired", func() bool {
		return w.command(t, append(pay, hiding, "--key", w.path("hidden.key"), "--payments", w.path("hidden's payments"))...).Run() == nil
	})
	payer.elsewhere(t, 3, append(pay, hiding)...)
	must(0, os.WriteFile(w.path("hidden.csv"), fmt.Appendf(nil, "address,amount (minor),reference\n%s,90,%s\n", payee, strings.Repeat("1", 32)), 0o600))(t)
	payer.elsewhere(t, 3, "payroll", w.path("hidden.csv"), "--name=bills", hiding)
	w.requireBalance(t, payee, 90)
}

func (w *world) abandonedClaim(t *testing.T) {
	payer, payee := w.person(t, "mortal"), ledger.Address{0x6a}
	pay := []string{"pay", "--to", payee.String(), "--amount=90", named("1")}
	payer.does(t, 3, append(pay, "--lifetime=20s", "--timeout=10s", w.front(t, takeOnlyBundles))...)
	payer.elsewhere(t, 0, append(pay, "--memo=from another machine")...) // It waits until the first has expired.
	if left := must(w.nodes.Account(patient(t), payer.address, "finalized"))(t).Balance; left > 5000-90-1-2*5 {
		t.Errorf("%s is left, so there were not two claims", left)
	}
	payer.does(t, 1, pay...)
	w.requireBalance(t, payee, 90)
}

func (w *world) rowSentByPay(t *testing.T) {
	firm, payee, file := w.person(t, "employer"), ledger.Address{0x6d}, w.path("open.csv")
	must(0, os.WriteFile(file, fmt.Appendf(nil, "address,amount (minor),reference\n%s,90,%s\n", payee, strings.Repeat("1", 32)), 0o600))(t)
	deaf := w.front(t, func(r *http.Request, _ []byte) (string, bool) { return "{}", r.Method == http.MethodPost })
	firm.does(t, 3, "payroll", file, "--name=open", "--timeout=10s", deaf)
	firm.does(t, 0, "pay", "--to", payee.String(), "--amount=90", named("1"))
	must(w.nodes.Account(patient(t), firm.address, "finalized"))(t) // Proofs trail.
	firm.does(t, 0, "payroll", file, "--name=open")
	w.requireBalance(t, payee, 90)
}

func (w *world) sweep(t *testing.T) {
	leaver, payee := w.person(t, "leaver"), ledger.Address{0x6b}
	leaver.does(t, 0, "pay", "--to", payee.String(), "--amount=4999", named("1"))
	w.requireBalance(t, payee, 4999)
}

func (w *world) overtakenRequest(t *testing.T) {
	friend, payee := w.person(t, "friend"), ledger.Address{0x66}
	customer := person{w, "customer", must(ledger.ParseAddress(string(bytes.TrimSpace(w.run(t, 0, "keys", "new", w.path("customer.key"))))))(t)}
	request := strings.TrimSpace(string(w.run(t, 0, "request", "new", "--to", payee.String(), "--amount=700")))
	customer.does(t, 3, "pay", "--request", request)
	friend.does(t, 0, "pay", "--request", request)
	w.pay(t, w.key(1), customer.address, 1000)
	customer.does(t, 3, "pay", "--request", request)
	w.requireBalance(t, payee, 700)
}

func (w *world) remadeRequests(t *testing.T) {
	subscriber, payee := w.person(t, "subscriber"), ledger.Address{0x67}
	for _, terms := range [][]string{
		{named("1"), "--hold=72h"},
		{named("2"), "--biller", subscriber.address.String(), "--every=month", "--periods=11"},
	} {
		ask := func(exit int, more ...string) string {
			return strings.TrimSpace(string(w.run(t, exit, append(append([]string{"request", "new", "--to", payee.String(), "--amount=1000"}, terms...), more...)...)))
		}
		request, early := ask(0), ask(0)
		subscriber.elsewhere(t, 0, "pay", "--request", request, "--accept", "--subscribe")
		if remade := ask(0); remade != request {
			t.Errorf("%s was made again as %s", request, remade)
		}
		w.atOnce(t, subscriber.withNewFolder(t, "pay", "--request", early, "--accept", "--subscribe"))
	}
	w.run(t, 1, "request", "new", "--to", payee.String(), "--amount=1000", named("1"), "--hold=96h")
	if left := must(w.nodes.Account(patient(t), subscriber.address, "finalized"))(t).Balance; left < 2900 {
		t.Errorf("two requests for 1000 left %s of 5000", left)
	}
}

// A mark is no payment, and whoever may refund for an account can make one.
func (w *world) emptyMark(t *testing.T) {
	owner, payee := w.person(t, "owner"), ledger.Address{0x68}
	name := ledger.Name{Payer: owner.address, Payee: payee, Reference: must(client.ParseReference(strings.Repeat("1", 32)))(t)}
	order := client.Order{Steps: []ledger.Step{name.Mark(owner.address, 0)}, Reference: name.Reference}
	must(w.nodes.Settle(patient(t), must(w.nodes.Sign(patient(t), owner.signer(t), order))(t)))(t)
	must(w.nodes.Account(patient(t), owner.address, "finalized"))(t) // Proofs trail.
	for range 2 {
		owner.elsewhere(t, 0, "pay", "--to", payee.String(), "--amount=9", "--split", ledger.Address{0x69}.String()+"=1", named("1"))
	}
	w.requireBalance(t, payee, 9)
}
