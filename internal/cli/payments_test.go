package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"
	"golang.org/x/text/encoding/unicode"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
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
	tooLate // It is refused as past its expiry, which nothing proves before the handoff.
	undone  // It is mined, and expires once that block is undone.
)

type tillNode struct {
	chainID wire.Hash

	mu      sync.Mutex
	next    fate
	applied map[wire.Hash]bool
	paid    int

	// Until gate is closed, each call that brings a transfer says so to arrivals, and waits.
	gate, arrivals chan struct{}
	// held is the transfer that waited. It applies whatever next is, since its call may time out and come again.
	held wire.Hash
}

func (n *tillNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var transfer ledger.Transfer
	if json.NewDecoder(r.Body).Decode(&transfer) != nil {
		_ = json.NewEncoder(w).Encode(rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseWork})
		return
	}
	if gate := n.gate; gate != nil {
		n.held = transfer.ID(n.chainID)
		n.mu.Unlock()
		select {
		case n.arrivals <- struct{}{}:
			<-gate
		case <-gate:
		}
		n.mu.Lock()
	}
	status := rest.TransferStatus{ID: transfer.ID(n.chainID), Status: rest.Finalized, Final: true, Block: &rest.BlockRef{}}
	next := n.next
	if status.ID == n.held {
		next = applies
	}
	if _, known := n.applied[status.ID]; !known {
		if n.applied[status.ID] = next != expires && next != lost && next != undone; n.applied[status.ID] {
			n.paid++
		}
	}
	switch {
	case next == tooLate:
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodePastExpiry, ""))
		return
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
		"REQUEST", "pay --key owner.key --request "+order.Request(node.chainID), "OFFLINE", "--sign-only --network network.json")
}

func TestWhatARepeatOfPayPays(t *testing.T) {
	type step struct {
		line       string
		fate       fate
		exit, paid int
	}
	for name, steps := range map[string][]step{
		"a request":          {{"REQUEST", unanswered, 3, 1}, {"REQUEST", applies, 0, 1}, {"REQUEST", applies, 0, 1}, {"REQUEST --again", applies, 0, 2}},
		"no reference":       {{"PLAIN", unanswered, 3, 1}, {"PLAIN", applies, 0, 1}, {"PLAIN", applies, 0, 2}},
		"again is cut short": {{"INVOICE", applies, 0, 1}, {"INVOICE --again", unanswered, 3, 2}, {"INVOICE --again", applies, 0, 2}},
		"again is rejected":  {{"INVOICE", applies, 0, 1}, {"INVOICE --again", expires, 2, 1}, {"INVOICE", applies, 0, 1}},
		"after a rejection":  {{"INVOICE", expires, 2, 0}, {"INVOICE", applies, 0, 1}, {"INVOICE", applies, 0, 1}},
		"it expired unseen":  {{"INVOICE", lost, 3, 0}, {"INVOICE", applies, 0, 1}},
		"before the handoff": {{"PLAIN", mined, 3, 1}, {"PLAIN", mined, 3, 1}, {"PLAIN --again", mined, 3, 2}},
		"a file for each":    {{"PLAIN --save a", unanswered, 3, 1}, {"PLAIN --save b", applies, 0, 2}, {"PLAIN --save a --again", applies, 0, 2}},
		"a reference in two files": {
			{"INVOICE --save a", lost, 3, 0}, {"pay --save a", applies, 2, 0}, {"INVOICE --save b", applies, 0, 1},
			{"INVOICE --save c", applies, 0, 1}, {"INVOICE --save d --again", applies, 0, 2},
		},
		"instalments": {
			{"INVOICE", unanswered, 3, 1}, {"INVOICE --amount 6", applies, 1, 1}, {"INVOICE --amount 6 --again", applies, 0, 2},
			{"INVOICE --again", applies, 0, 2},
		},
		"an instalment expired unseen": {
			{"INVOICE", applies, 0, 1}, {"INVOICE --again", lost, 3, 1}, {"INVOICE", applies, 0, 2}, {"INVOICE", applies, 0, 2},
		},
		"an instalment in each file": {
			{"INVOICE --save a", unanswered, 3, 1}, {"INVOICE --save b --again", unanswered, 3, 2}, {"INVOICE --again", unanswered, 3, 3},
			{"INVOICE --save c --again", applies, 0, 4}, {"INVOICE --save a", applies, 0, 4}, {"INVOICE --save b --again", applies, 0, 4},
			{"INVOICE --again", applies, 0, 4},
		},
		"instalments with one expiry": {
			{"INVOICE --start 2100-01-01 --save a", unanswered, 3, 1}, {"INVOICE --start 2100-01-01 --save b --again", applies, 0, 2},
		},
		"another file's instalment expired unseen": {
			{"INVOICE", applies, 0, 1}, {"INVOICE --save b --again", lost, 3, 1}, {"INVOICE", applies, 0, 1}, {"pay --save b", applies, 2, 1},
		},
		"an instalment expired behind another file's": {
			{"INVOICE", applies, 0, 1}, {"INVOICE --again", lost, 3, 1}, {"INVOICE --again --save c", applies, 0, 2},
			{"INVOICE", applies, 0, 3}, {"INVOICE", applies, 0, 3}, {"INVOICE --again --save c", applies, 0, 3},
		},
		"an instalment expired behind another amount": {
			{"INVOICE", lost, 3, 0}, {"INVOICE --amount 6 --again --save c", applies, 0, 1}, {"INVOICE", applies, 0, 2}, {"INVOICE", applies, 0, 2},
		},
		"an instalment was undone behind another file's": {
			{"INVOICE", undone, 3, 0}, {"INVOICE --again --save c", applies, 0, 1}, {"INVOICE", applies, 0, 2}, {"INVOICE", applies, 0, 2},
		},
		"two that were only included": {
			{"PLAIN", mined, 3, 1}, {"PLAIN --again", mined, 3, 2}, {"PLAIN", applies, 0, 2}, {"PLAIN", applies, 0, 2}, {"PLAIN", applies, 0, 3},
		},
		"one was included and one lost": {{"PLAIN", mined, 3, 1}, {"PLAIN --again", lost, 3, 1}, {"PLAIN", mined, 3, 2}},
		"a later instalment was only signed": {
			{"INVOICE", applies, 0, 1}, {"INVOICE OFFLINE --again --save b", applies, 0, 1}, {"INVOICE", applies, 0, 1},
			{"INVOICE --save c", applies, 0, 1}, {"pay --save b", applies, 0, 2},
		},
		"offline": {
			{"INVOICE OFFLINE --save a", applies, 0, 0}, {"INVOICE OFFLINE --save b", applies, 0, 0}, {"INVOICE OFFLINE --save c --again", applies, 0, 0},
			{"pay --save a", applies, 0, 1}, {"pay --save b", applies, 0, 1}, {"pay --save c", applies, 0, 2},
		},
		"a request after an equal payment": {{"PLAIN", applies, 0, 1}, {"REQUEST", applies, 0, 2}, {"REQUEST", applies, 0, 2}},
		"nowhere to save":                  {{"PLAIN --payments owner.key", applies, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			node, lines := enterTill(t)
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

func TestEqualPaymentsThatRunAtOnceAreEachPaidAndEachResumed(t *testing.T) {
	for _, second := range []fate{applies, unanswered, lost} {
		node, lines := enterTill(t)
		pay, gate := lines.Replace("PLAIN"), make(chan struct{})
		set := func(next fate) (paid int) {
			node.mu.Lock()
			defer node.mu.Unlock()
			node.gate, node.next = nil, next
			return node.paid
		}
		node.gate, node.arrivals = gate, make(chan struct{})
		var first sync.WaitGroup
		first.Go(func() { succeed(t, pay) })
		<-node.arrivals
		set(second)
		_, exit := run(t, pay)
		set(applies)
		close(gate)
		if first.Wait(); exit != 0 {
			succeed(t, pay)
		}
		if paid := set(applies); paid != 2 {
			t.Errorf("two runs exited 0, and %d were paid, when the second's fate was %d", paid, second)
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
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(string(text))
	for _, resaved := range []string{wide, "\ufeff" + string(text)} {
		writeFile(t, "copy.json", resaved)
		succeed(t, "pay --save copy.json")
	}
}

func TestInstalmentsThatRunAtOnceArePaidOnceForEachFile(t *testing.T) {
	node, lines := enterTill(t)
	var runs sync.WaitGroup
	for _, file := range strings.Fields("a b c d a b c d") {
		runs.Go(func() {
			if output, exit := run(t, lines.Replace("INVOICE --again --save "+file)); exit != 0 {
				t.Errorf("exit code %d: %s", exit, output)
			}
		})
	}
	runs.Wait()
	succeed(t, lines.Replace("INVOICE"))
	if paid := node.expect(applies); paid != 4 {
		t.Errorf("four files paid %d times", paid)
	}
}

func TestAnInstalmentThatNeverReachedItsFileIsResumed(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(unanswered)
	run(t, lines.Replace("INVOICE --again --save a"))
	if err := os.Remove("a"); err != nil {
		t.Fatal(err)
	}
	node.expect(applies)
	succeed(t, lines.Replace("INVOICE --again --save ./a"))
	if paid := node.expect(applies); paid != 1 {
		t.Errorf("it was paid %d times", paid)
	}
}

func TestARepeatThatWaitsWhileItsTransferIsReplacedPaysNothingMore(t *testing.T) {
	for _, replacement := range []string{"INVOICE", "INVOICE --save b", "INVOICE --save b --again"} {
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

func TestAnInstalmentBesideOneThatIsUnderWayIsPaidAsWell(t *testing.T) {
	for _, first := range []string{"INVOICE", "INVOICE --again"} {
		for _, second := range []fate{applies, unanswered, lost} {
			node, lines := enterTill(t)
			gate := make(chan struct{})
			node.gate, node.arrivals = gate, make(chan struct{})
			var waiting sync.WaitGroup
			waiting.Go(func() { succeed(t, lines.Replace(first)) })
			<-node.arrivals
			node.mu.Lock()
			node.gate, node.next = nil, second
			node.mu.Unlock()
			_, exit := run(t, lines.Replace("INVOICE --again"))
			if node.expect(applies); exit != 0 {
				succeed(t, lines.Replace("INVOICE"))
			}
			close(gate)
			waiting.Wait()
			if paid := node.expect(applies); paid != 2 {
				t.Errorf("beside %s, with fate %d, %d were paid", first, second, paid)
			}
		}
	}
}

func TestRunsAtOncePayAReferenceOnceUnlessTheySayAgain(t *testing.T) {
	for line, want := range map[string]int{"INVOICE": 1, "INVOICE --again": 8} {
		node, lines := enterTill(t)
		var runs sync.WaitGroup
		for range 8 {
			runs.Go(func() { succeed(t, lines.Replace(line)) })
		}
		runs.Wait()
		succeed(t, lines.Replace("INVOICE"))
		if paid := node.expect(applies); paid != want {
			t.Errorf("eight runs of %s paid %d times", line, paid)
		}
	}
}

func TestTwoInstalmentsThatExpiredSideBySideAreEachReplacedOnce(t *testing.T) {
	node, lines := enterTill(t)
	t.Setenv("LARCHMONT_PAYMENTS", "kept")
	node.expect(lost)
	run(t, lines.Replace("INVOICE"))
	saved, _ := filepath.Glob("kept/*/*.json")
	alive := flock.New(strings.TrimSuffix(saved[0], "json") + "lock")
	noErrors(t, alive.Lock())
	run(t, lines.Replace("INVOICE --again"))
	noErrors(t, alive.Unlock())
	node.expect(applies)
	for _, want := range []int{1, 2, 2} {
		if succeed(t, lines.Replace("INVOICE")); node.expect(applies) != want {
			t.Fatalf("%d were paid, want %d", node.expect(applies), want)
		}
	}
}

func TestTheAdviceToSendASavedTransferNamesItsFolder(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(unanswered)
	said, _ := run(t, lines.Replace("PLAIN --payments kept"))
	_, advice, _ := strings.Cut(said, "`larchmont ")
	line, transfer, _ := strings.Cut(advice, "`")
	writeFile(t, "FILE", transfer)
	node.expect(applies)
	succeed(t, strings.ReplaceAll(line, "'", ""))
	if succeed(t, lines.Replace("PLAIN --payments kept")); node.expect(applies) != 2 {
		t.Errorf("after %s, the next payment paid nothing", line)
	}
}

func TestBeforeTheHandoffAgainGetsPastATransferThatExpiredUnsent(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(lost)
	run(t, lines.Replace("PLAIN --start 2020-01-01"))
	node.expect(tooLate)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var calls atomic.Int32
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && calls.Add(1) == 2 { // It has heard the first refusal.
			stop()
		}
		node.ServeHTTP(w, r)
	}))
	Run(ctx, strings.Fields(lines.Replace("PLAIN --node "+refusing.URL)), io.Discard, io.Discard)
	refusing.Close()
	node.expect(mined)
	if said := succeed(t, lines.Replace("PLAIN --again --until included")); strings.Contains(said, "an earlier run") {
		t.Errorf("it went on with the dead transfer: %s", said)
	}
}
