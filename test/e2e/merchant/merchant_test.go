//go:build e2e

package merchant

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// A deposit begins an era after three epochs, and three more slots are ample to finalize a block of it.
const eraAfterDepositMax = (3*16 + 3) * 2 * time.Second

// The shop starts with nothing, and the chapters give it a history.
var shop = client.KeyFromSeed([32]byte{1})

func TestAMerchantThroughTheHandoff(t *testing.T) {
	w := startDevnet(t, devnet.Config{Nodes: 5, Legacy: 1, Validators: 8, HandoffAfter: 10 * time.Second})
	for _, chapter := range []struct {
		name string
		test func(*world, *testing.T)
	}{
		{"a mined payment becomes final", (*world).minedPayment},
		{"racing runs of pay pay once", (*world).racingPays},
		{"pay exits 0 only for what is final", (*world).payGuards},
		{"statements reconcile", (*world).statements},
		{"balances are proved, or the exit code is 3", (*world).balances},
		{"webhooks outlast a crash", (*world).webhooks},
		{"a request that is killed and run again is paid once", (*world).killedPays},
		{"equal payments that run at once are each paid", (*world).equalPays},
		{"a payroll's equal rows are each paid once", (*world).equalRows},
		{"a refund goes through after a top-up", (*world).firstRefund},
		{"receipts cross an era", (*world).receipts},
		{"refunds are listed, and never pass their sale", (*world).partialRefund},
		{"splits and holds that are killed and run again are made once", (*world).killedBundles},
		{"a till hears of its own payment, or that there was none", (*world).till},
		{"Python and Java pay through the proxy, which passes on no lie", (*world).proxy},
		{"equal orders are each paid", (*world).equalOrders},
		{"a payroll that is killed, edited and run again pays each row once", (*world).killedPayroll},
		{"a feed outlasts its node", (*world).feed},
		{"a mined sale is refunded by steps, once", (*world).minedRefund},
	} {
		if !t.Run(chapter.name, func(t *testing.T) { chapter.test(w, t) }) {
			return
		}
	}
}

func (w *world) minedPayment(t *testing.T) {
	request := client.Order{Payee: shop.Address(), Amount: 1000}.Request(w.ChainID)
	w.run(t, 0, "pay", "--key", w.path("payer.key"), "--request", request, "--save", w.path("mined.json"), "--sign-only")
	if output := w.run(t, 3, "pay", "--save", w.path("mined.json")); !bytes.HasPrefix(output, []byte("included, not final")) {
		t.Fatalf("before the handoff, pay said %q", output)
	}
	w.run(t, 0, "pay", "--save", w.path("mined.json"), "--until", "included", "--trust-node")
	transfer, problem := rest.DecodeTransfer(must(os.ReadFile(w.path("mined.json")))(t))
	if problem != nil {
		t.Fatal(problem)
	}
	w.mined = must(w.nodes.Settle(patient(t), transfer))(t)
	if w.mined.Status != rest.Finalized {
		t.Fatalf("%+v", w.mined)
	}
	if block := must(client.Node{URL: w.Nodes[1].URL}.Block(t.Context(), w.mined.Block.Hash))(t); block.Kind != rest.KindWork {
		t.Fatalf("the payment is in a %s block", block.Kind)
	}
	// A deposit takes three epochs to begin an era, which the chapter on receipts needs. They pass meanwhile.
	w.run(t, 0, "validator", "create", "--home", w.Nodes[1].Home)
	w.run(t, 0, "validator", "deposit", "--home", w.Nodes[1].Home, "--key", w.path("payer.key"))
	w.deposited = time.Now()
}

func (w *world) racingPays(t *testing.T) {
	outputs := make([][]byte, 4)
	var runs sync.WaitGroup
	for i := range outputs {
		cmd := w.command(t, "pay", "--json", "--key", w.path("payer.key"), "--to", shop.Address().String(), "--amount", "200", "--save", w.path("raced.json"))
		runs.Go(func() { outputs[i], _ = cmd.Output() })
	}
	runs.Wait()
	var status rest.TransferStatus
	if json.Unmarshal(outputs[0], &status) != nil || status.Status != rest.Finalized || len(slices.CompactFunc(slices.Clone(outputs), bytes.Equal)) != 1 {
		t.Fatalf("want one finalized transfer, got %s", outputs)
	}
	w.run(t, 1, "pay", "--key", w.path("payer.key"), "--to", shop.Address().String(), "--amount", "201", "--save", w.path("raced.json"))
}

func (w *world) payGuards(t *testing.T) {
	order := []string{"pay", "--to", w.key(3).Address().String(), "--amount", "1", "--key"}
	funded := slices.Clip(append(order, w.path("payer.key")))
	w.run(t, 1, funded...) // A script must name its payment.
	if output := w.run(t, 3, append(funded, "--save", w.path("shadow.json"), "--node", w.urls[0], "--timeout", "10s")...); !bytes.HasPrefix(output, []byte("unknown")) {
		t.Errorf("on the shadow chain, pay said %q", output)
	}
	w.run(t, 1, append(funded, "--save", w.path("trusted.json"), "--network=")...)
	w.run(t, 0, append(funded, "--save", w.path("trusted.json"), "--network=", "--trust-node")...)
	w.run(t, 1, append(funded, "--save", w.path("dear.json"), "--fee", "5000000000")...)
	// The test's patience would run out long before this timeout.
	w.run(t, 0, "keys", "new", w.path("empty.key"))
	w.run(t, 3, append(order, w.path("empty.key"), "--save", w.path("empty.json"), "--timeout", "1h")...)
}

func (w *world) statements(t *testing.T) {
	other := w.key(1).Address()
	from := w.pay(t, shop, other, 50)[0].Block
	w.pay(t, shop, other, 5000) // Declined, for its fee.
	until := w.pay(t, shop, shop.Address(), 30)[0].Block
	w.awaitFinalized(t, until.Height)
	at := func(block *rest.BlockRef) string { return time.UnixMilli(int64(block.TimeMs)).Format(time.RFC3339Nano) }

	for want, period := range map[string][]string{
		"[opening 0 transfer 1000 transfer 1200 transfer 1149 transfer 1148 transfer 1147 closing 1147]": nil,
		"[opening 1200 transfer 1149 transfer 1148 closing 1148]":                                        {"--from", at(from), "--until", at(until)},
	} {
		output := w.run(t, 0, append([]string{"statement", shop.Address().String()}, period...)...)
		var got []string
		for _, row := range must(csv.NewReader(bytes.NewReader(output)).ReadAll())(t)[1:] {
			got = append(got, row[2], row[len(row)-1])
		}
		if fmt.Sprint(got) != want {
			t.Errorf("over %v, want %s, got:\n%s", period, want, output)
		}
	}
	// A node's fee account is paid by blocks, and the staking account pays by withdrawals.
	fees := must(client.Node{URL: w.Nodes[1].URL}.Block(t.Context(), w.mined.Block.Height))(t).FeeAccount
	if output := w.run(t, 0, "statement", fees.String()); !bytes.Contains(output, []byte(",fees,")) {
		t.Errorf("a miner's statement has no fees:\n%s", output)
	}
	w.run(t, 0, "statement", ledger.StakingAccount.String())
}

func (w *world) balances(t *testing.T) {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(w.Nodes[1].URL))(t))
	unproving := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		r.URL.Path = strings.TrimSuffix(r.URL.Path, "/proof") // It gives its word where the proof should be.
		honest.ServeHTTP(out, r)
	}))
	defer unproving.Close()
	address := shop.Address().String()
	if output := w.run(t, 0, "balance", address); !bytes.HasPrefix(output, []byte("1147 at finalized")) {
		t.Errorf("the balance is %q", output)
	}
	if output := w.run(t, 3, "balance", address, "--node", unproving.URL); len(output) > 0 {
		t.Errorf("without proof, the balance is %q", output)
	}
	proved := w.run(t, 0, "statement", address, "--json", "--node", w.Nodes[1].URL)
	said := w.run(t, 3, "statement", address, "--json", "--node", unproving.URL)
	upToClosing := func(output []byte) string { return strings.Split(string(output), `"closing"`)[0] }
	if upToClosing(proved) != upToClosing(said) || !bytes.Contains(proved, []byte("true")) || !bytes.Contains(said, []byte("false")) {
		t.Errorf("the proved statement is\n%s\nand the node's is\n%s", proved, said)
	}
}

func (w *world) awaitFinalized(t *testing.T, height uint64) {
	for _, url := range w.urls[1:] {
		await(t, "every node to finalize", func() bool {
			block, err := client.Node{URL: url}.Block(t.Context(), "finalized")
			return err == nil && block.Height >= height
		})
	}
}

func (w *world) webhooks(t *testing.T) {
	deliveries, answers := make(chan string, 16), make(chan int)
	var ids sync.Map // Whether the delivery with each id has been taken.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		secret, _ := os.ReadFile(w.path("secret"))
		body, _ := io.ReadAll(r.Body)
		var event rest.WebhookEvent
		verifier, err := standardwebhooks.NewWebhook(string(secret))
		if err == nil {
			err = errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &event))
		}
		id := r.Header.Get(standardwebhooks.HeaderWebhookID)
		if taken, _ := ids.LoadOrStore(id, false); taken == true {
			return // A process that was killed may repeat what it had delivered.
		}
		deliveries <- fmt.Sprint(event.Type, " ", event.Data.Amount, " ", err)
		answer := <-answers
		ids.Store(id, answer/100 == 2)
		response.WriteHeader(answer)
	}))
	defer server.Close()
	defer close(answers)
	next := func(want string) {
		t.Helper()
		select {
		case got := <-deliveries:
			if got != want+" <nil>" {
				t.Fatalf("got %q, want %q", got, want)
			}
		case <-time.After(patience):
			t.Fatalf("%q never came", want)
		}
	}
	launch := func() (kill func()) {
		cmd := w.command(t, "webhooks", "--account", shop.Address().String(), "--url", server.URL, "--secret", w.path("secret"), "--cursor", w.path("cursor"))
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		return func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	}

	kill := launch()
	for _, answer := range []int{http.StatusInternalServerError, http.StatusOK} {
		next("transfer.received 1000")
		answers <- answer
	}
	next("transfer.received 200")
	kill()
	answers <- http.StatusBadGateway

	defer launch()()
	w.pay(t, w.key(1), shop.Address(), 7)
	for _, want := range []string{"received 200", "sent 50", "declined 5000", "received 30", "received 7"} {
		next("transfer." + want)
		answers <- http.StatusNoContent
	}
	count := 0
	for range ids.Range {
		count++
	}
	if count != 6 {
		t.Errorf("six entries came under %d ids", count)
	}
}

func (w *world) receipts(t *testing.T) {
	verifier := must(receipt.NewVerifier(receipt.Config{Network: must(home.ReadNetwork(w.path("network.json")))(t)}))(t)
	first := *w.mined.Receipt
	var later rest.Receipt
	awaitBy(t, w.deposited.Add(eraAfterDepositMax), "a receipt of the next era", func() bool {
		later = must(w.nodes.Receipt(t.Context(), w.mined.ID, verifier))(t).Receipt
		return later.Era > first.Era
	})
	if later.Block != *w.mined.Block || later.Outcome != rest.Applied {
		t.Errorf("%+v", later)
	}

	save := func(proof rest.Receipt) string {
		if err := os.WriteFile(w.path("receipt.json"), must(json.Marshal(proof))(t), 0o600); err != nil {
			t.Fatal(err)
		}
		return w.path("receipt.json")
	}
	const nowhere = "--node=http://127.0.0.1:1"
	followed, taken := "--checkpoint="+w.path("followed.json"), "--checkpoint="+w.path("taken.json")
	w.run(t, 0, "receipt", "verify", save(first), followed, nowhere)
	w.run(t, 1, "receipt", "verify", save(later), followed, nowhere)
	w.run(t, 0, "receipt", "verify", save(later), followed)
	w.run(t, 0, "receipt", "verify", save(later), followed, nowhere)
	// Its signers have been replaced, so the first receipt now needs a node.
	w.run(t, 1, "receipt", "verify", save(first), followed, nowhere)
	w.run(t, 0, "receipt", "verify", save(first), followed)
	w.run(t, 0, "receipt", "checkpoint", taken, "--node", w.urls[1])
	w.run(t, 0, "receipt", "verify", save(first), taken)

	mined := must(client.Node{URL: w.urls[0]}.Tree(t.Context()))(t).Blocks
	shadow := mined[len(mined)-1]
	later.Block.Height, later.Block.Hash, later.Block.TimeMs = shadow.Height, shadow.Hash, shadow.TimeMs
	if output := w.run(t, 20, "receipt", "verify", save(later), "--json"); !bytes.Contains(output, []byte(`"verified":false`)) {
		t.Fatalf("a false receipt must be answered in JSON too, got %q", output)
	}
	w.run(t, 1, "receipt", "get", w.mined.ID.String(), "--node", w.urls[0])
}

// feed kills the node that a follower is streaming from, and pays on.
func (w *world) feed(t *testing.T) {
	payee := w.key(2).Address()
	follower := w.connect(t)
	entries, ctx := make(chan rest.FeedEntry, 100), patient(t)
	go func() {
		defer close(entries)
		_ = follower.Follow(ctx, payee, "", func(entry rest.FeedEntry) error { entries <- entry; return nil })
	}()
	var seen []rest.FeedEntry
	payAndHear := func(amounts ...ledger.Amount) {
		for range w.pay(t, w.key(1), payee, amounts...) {
			seen = append(seen, <-entries)
		}
	}

	payAndHear(1, 2, 3)
	if err := syscall.Kill(w.Nodes[0].EnginePID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	payAndHear(4, 5, 6)

	var page rest.Feed
	await(t, "the paged feed", func() bool {
		page = must(client.Node{URL: w.Nodes[3].URL}.Feed(ctx, payee, ""))(t)
		return len(page.Transfers) >= len(seen)
	})
	if !reflect.DeepEqual(seen, page.Transfers) {
		t.Errorf("streamed %+v\nbut the feed is %+v", seen, page.Transfers)
	}
}
