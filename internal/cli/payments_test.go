package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fate is what a [tillNode] does with the transfers that are new to it, and how it answers.
type fate int

const (
	applies    fate = iota
	unanswered      // It applies, and the command is not told.
	expires
	lost // It expires, and the command is not told.
	mined
	undone // It is mined, and expires once that block is undone.
)

type tillNode struct {
	chainID      wire.Hash
	predecessors []network.Predecessor
	height       atomic.Uint64 // Of the block that applies a transfer.

	mu      sync.Mutex
	next    fate
	applied map[wire.Hash]bool
	paid    int
}

func (n *tillNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var transfer ledger.Transfer
	if json.NewDecoder(r.Body).Decode(&transfer) != nil {
		if r.URL.Path == "/v1/network" {
			_ = json.NewEncoder(w).Encode(map[string]any{"file": network.File{Predecessors: n.predecessors}})
			return
		}
		_ = json.NewEncoder(w).Encode(rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseWork})
		return
	}
	status := rest.TransferStatus{ID: transfer.ID(n.chainID), Status: rest.Finalized, Final: true, Block: &rest.BlockRef{Height: n.height.Load()}}
	next, isClaim := n.next, len(transfer.Steps()) == 1 && transfer.Steps()[0].IsMark()
	if !transfer.Verify(status.ID) { // A call from before a relaunch has come late.
		return
	}
	if _, known := n.applied[status.ID]; !known {
		if n.applied[status.ID] = next != expires && next != lost && next != undone; n.applied[status.ID] && !isClaim {
			n.paid++
		}
	}
	switch {
	case next == unanswered || next == lost:
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeUnfunded, ""))
		return
	case !n.applied[status.ID] && next != undone:
		status.Status, status.Reason = rest.Rejected, rest.ReasonExpired
	case next == mined || next == undone:
		status.Status, status.Final = rest.Included, false
	}
	_ = json.NewEncoder(w).Encode(status)
}

// expect sets the fate of the transfers to come, and returns how many have been paid.
func (n *tillNode) expect(next fate) (paid int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.next = next
	return n.paid
}

func enterTill(t *testing.T) (*tillNode, *strings.Replacer) {
	enterNetwork(t)
	file, err := home.ReadNetwork("network.json")
	if err != nil {
		t.Fatal(err)
	}
	node := &tillNode{chainID: file.ChainID(), applied: map[wire.Hash]bool{}}
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("LARCHMONT_NODE", server.URL)
	t.Setenv("LARCHMONT_TRUST_NODE", "true")
	order := client.Order{Payee: ledger.Address{1}, Amount: 5}
	plain := "pay --key owner.key --amount 5 --to " + order.Payee.String()
	return node, strings.NewReplacer("PLAIN", plain, "INVOICE", plain+" --reference "+strings.Repeat("1", 32),
		"SPONSORED", "--sponsor sponsor.key --start 2100-01-01",
		"OTHER", plain+" --reference "+strings.Repeat("2", 32),
		"REQUEST", "pay --key owner.key --request "+order.Request(node.chainID), "OFFLINE", "--sign-only --network network.json")
}

func TestWhatARepeatOfPayPays(t *testing.T) {
	type step struct {
		line       string
		fate       fate
		exit, paid int
	}
	for name, steps := range map[string][]step{
		"a request":           {{"REQUEST", unanswered, 3, 1}, {"REQUEST", applies, 0, 1}, {"REQUEST", applies, 0, 1}, {"REQUEST --again", applies, 1, 1}},
		"no name":             {{"PLAIN", applies, 1, 0}},
		"a reference":         {{"INVOICE", unanswered, 3, 1}, {"INVOICE", applies, 0, 1}, {"INVOICE", applies, 0, 1}, {"INVOICE --again", applies, 1, 1}},
		"two references":      {{"INVOICE", unanswered, 3, 1}, {"OTHER", applies, 0, 2}, {"INVOICE", applies, 0, 2}},
		"after a rejection":   {{"INVOICE", expires, 20, 0}, {"INVOICE", applies, 0, 1}, {"INVOICE", applies, 0, 1}},
		"it expired unseen":   {{"INVOICE", lost, 3, 0}, {"INVOICE", applies, 0, 1}, {"INVOICE", applies, 0, 1}},
		"it expires twice":    {{"INVOICE", lost, 3, 0}, {"INVOICE", expires, 20, 0}, {"INVOICE", applies, 0, 1}},
		"its block is undone": {{"INVOICE", undone, 3, 0}, {"INVOICE", applies, 0, 1}, {"INVOICE", applies, 0, 1}},
		"before the handoff":  {{"INVOICE", mined, 3, 1}, {"INVOICE", mined, 3, 1}, {"OTHER", mined, 3, 2}, {"INVOICE", applies, 0, 2}},
		"a file for each":     {{"PLAIN --save a", unanswered, 3, 1}, {"PLAIN --save b", applies, 0, 2}, {"PLAIN --save a", applies, 0, 2}},
		"a reference in two files": {
			{"INVOICE --save a", lost, 3, 0}, {"pay --save a", applies, 20, 0}, {"INVOICE --save b", applies, 0, 1},
			{"INVOICE --save c", applies, 0, 1}, {"INVOICE", applies, 0, 1},
		},
		"another amount": {
			{"INVOICE", unanswered, 3, 1}, {"INVOICE --amount 6", applies, 1, 1}, {"INVOICE --amount 6 --save a", applies, 1, 1}, {"INVOICE", applies, 0, 1},
			{"INVOICE --amount 6", applies, 1, 1},
		},
		"files with one expiry": {{"PLAIN --start 2100-01-01 --save a", unanswered, 3, 1}, {"PLAIN --start 2100-01-01 --save b", applies, 0, 2}},
		"a sponsored one with a fixed expiry": {
			{"INVOICE SPONSORED", expires, 20, 0}, {"INVOICE SPONSORED", expires, 20, 0}, {"INVOICE SPONSORED", applies, 0, 1},
		},
		"offline": {
			{"INVOICE OFFLINE --save a", applies, 0, 0}, {"INVOICE OFFLINE --save b", applies, 0, 0}, {"OTHER OFFLINE --save c", applies, 0, 0},
			{"pay --save a", applies, 0, 1}, {"pay --save b", applies, 0, 1}, {"pay --save c", applies, 0, 2},
		},
		"a request after an equal payment": {{"INVOICE", applies, 0, 1}, {"REQUEST", applies, 0, 2}, {"REQUEST", applies, 0, 2}},
		"nowhere to save":                  {{"INVOICE --payments owner.key", applies, 1, 0}},
		"included without trust":           {{"INVOICE --until included --trust-node=false --network network.json", mined, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			node, lines := enterTill(t)
			succeed(t, "keys new sponsor.key")
			for i, step := range steps {
				node.mu.Lock()
				node.next = step.fate
				node.mu.Unlock()
				output, exit := run(t, lines.Replace(step.line))
				node.mu.Lock()
				if exit != step.exit || node.paid != step.paid {
					t.Errorf("step %d, %+v, exited %d with %d paid: %s", i, step, exit, node.paid, output)
				}
				node.mu.Unlock()
			}
		})
	}
}

func TestAtATerminalEachPaymentIsGivenANameThatItsRepeatCanUse(t *testing.T) {
	node, lines := enterTill(t)
	refuse(t, lines.Replace("PLAIN"), "no name")
	refuse(t, "hold open --key owner.key --amount 5 --deadline 1h --to "+ledger.Address{1}.String(), "no name")
	defer func(usual func(*cobra.Command) bool) { isAtTerminal = usual }(isAtTerminal)
	isAtTerminal = func(*cobra.Command) bool { return true }
	node.expect(unanswered)
	said, exit := run(t, lines.Replace("PLAIN"))
	name := regexp.MustCompile(`repeat must add (--reference \w+)`).FindStringSubmatch(said)
	if node.expect(applies); exit != exitNotKnown || name == nil {
		t.Fatalf("exit code %d: %s", exit, said)
	}
	for _, step := range []struct {
		line string
		paid int
	}{{"PLAIN " + name[1], 1}, {"PLAIN", 2}, {"PLAIN", 3}, {"PLAIN " + name[1], 3}} {
		if succeed(t, lines.Replace(step.line)); node.expect(applies) != step.paid {
			t.Errorf("after %s, %d were paid", step.line, node.expect(applies))
		}
	}
}

func TestPaySaysThatItPaidBeforeAndSignsNothingOverADamagedRecord(t *testing.T) {
	_, lines := enterTill(t)
	pay := lines.Replace("INVOICE --json --payments kept")
	if first, second := succeed(t, pay), succeed(t, pay); strings.Contains(first, "paid_before") || !strings.Contains(second, `"paid_before":true`) {
		t.Errorf("it said %s, and then %s", first, second)
	}
	files, _ := filepath.Glob("kept/*/*.json")
	text, _ := os.ReadFile(files[0])
	for _, damaged := range []string{"", strings.Replace(string(text), `"5"`, `"7"`, 1)} {
		writeFile(t, files[0], damaged)
		leaveOpen(t, pay, "may have been paid")
	}
	writeFile(t, "cut.json", string(text[:len(text)/2]))
	if said, exit := run(t, "pay --save cut.json"); exit != exitNotKnown || !strings.Contains(said, "Put back a copy") || strings.Contains(said, "same command again") {
		t.Errorf("exit code %d: %s", exit, said)
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(string(text))
	for _, resaved := range []string{wide, "\ufeff" + string(text)} {
		writeFile(t, "copy.json", resaved)
		succeed(t, "pay --save copy.json")
	}
}

func TestAPaymentThatNeverReachedItsFileIsResumed(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(unanswered)
	run(t, lines.Replace("INVOICE --save a"))
	if err := os.Remove("a"); err != nil {
		t.Fatal(err)
	}
	node.expect(applies)
	succeed(t, lines.Replace("INVOICE --save ./a"))
	if paid := node.expect(applies); paid != 1 {
		t.Errorf("it was paid %d times", paid)
	}
}

func TestARepeatThatWaitsWhileItsTransferIsReplacedPaysNothingMore(t *testing.T) {
	for _, replacement := range []string{"INVOICE", "INVOICE --save b"} {
		node, lines := enterTill(t)
		t.Setenv("LARCHMONT_PAYMENTS", "kept")
		node.expect(lost)
		run(t, lines.Replace("INVOICE"))
		node.expect(applies)
		arrived, gate := make(chan struct{}), make(chan struct{})
		arrive := sync.OnceFunc(func() { close(arrived) })
		slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				arrive()
				<-gate
			}
			node.ServeHTTP(w, r)
		}))
		t.Cleanup(slow.Close)
		var repeat sync.WaitGroup
		repeat.Go(func() { succeed(t, lines.Replace("INVOICE --node "+slow.URL)) })
		<-arrived
		saved, _ := filepath.Glob("kept/*/*.json")
		_, expired := run(t, "pay --save "+saved[0])
		_, replaced := run(t, lines.Replace(replacement))
		close(gate)
		repeat.Wait()
		if paid := node.expect(applies); expired != exitRejected || replaced != 0 || paid != 1 {
			t.Errorf("%s: exit codes %d and %d, with %d paid", replacement, expired, replaced, paid)
		}
	}
}

func TestRunsAtOncePayEachNameOnce(t *testing.T) {
	for _, first := range []fate{applies, lost} { // After lost, they all find the same transfer expired.
		node, lines := enterTill(t)
		node.expect(first)
		if first == lost {
			run(t, lines.Replace("INVOICE"))
		}
		node.expect(applies)
		var runs sync.WaitGroup
		for range 8 {
			for _, line := range []string{"INVOICE", "OTHER", "OTHER --save a", "OTHER --save b", "PLAIN --save c", "PLAIN --save d"} {
				runs.Go(func() { succeed(t, lines.Replace(line)) })
			}
		}
		runs.Wait()
		if paid := node.expect(applies); paid != 4 {
			t.Errorf("four names paid %d times", paid)
		}
	}
}

func TestARunDoesNotTakeAnotherAmountThatWasSavedWhileItSigned(t *testing.T) {
	_, lines := enterTill(t)
	file, err := home.ReadNetwork("network.json")
	p := payment{keyFile: "owner.key", payments: "kept", network: file, order: client.Order{Payee: ledger.Address{1}, Amount: 5}}
	noErrors(t, err, p.order.SetReference(strings.Repeat("1", 32)))
	cmd := payCommand()
	cmd.SetContext(t.Context())
	_, err = p.transfer(cmd, file.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		succeed(t, lines.Replace("INVOICE --amount 6 --save a --payments kept"))
		return client.SignOffline(t.Context(), file, key, order)
	})
	if err == nil || !strings.Contains(err.Error(), "another payment, of 6") {
		t.Errorf("got %v", err)
	}
}

func TestTheAdviceToSendASavedTransferNamesItsFolder(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(unanswered)
	said, _ := run(t, lines.Replace("INVOICE --payments kept"))
	_, advice, _ := strings.Cut(said, "`larchmont ")
	line, transfer, _ := strings.Cut(advice, "`")
	writeFile(t, "FILE", transfer)
	node.expect(applies)
	succeed(t, strings.ReplaceAll(line, "'", ""))
	if said := succeed(t, lines.Replace("INVOICE --payments kept")); !strings.Contains(said, "paid before") {
		t.Errorf("after %s, the folder lacks the outcome: %s", line, said)
	}
}
