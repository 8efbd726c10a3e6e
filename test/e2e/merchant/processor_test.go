//go:build e2e

package merchant

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/merchant/webhook"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	processorAccounts  = 40_000
	transfersPerSecond = 1000
	processorTransfers = 120 * transfersPerSecond
	residentMBMax      = 200
)

// merchantOf gives each account an address, a secret and, unless its server is dead, a URL of its own.
// One in twenty is behind one server that never answers, and one in twenty on a port that is closed.
func merchantOf(number int, serverURL string) (s webhook.Subscription, alive bool) {
	s.Account = ledger.Address(wire.Sum("merchant", binary.BigEndian.AppendUint32(nil, uint32(number))))
	s.Secret = "whsec_" + base64.StdEncoding.EncodeToString(s.Account[:])
	switch number % 20 {
	case 0:
		s.URL = serverURL + "/frozen"
	case 1:
		s.URL = fmt.Sprint("http://127.0.0.1:1/", number)
	default:
		s.URL, alive = fmt.Sprint(serverURL, "/", number), true
	}
	return s, alive
}

// merchants is all the merchants' servers. Transfer n pays n+1 to merchant n mod [processorAccounts].
type merchants struct {
	b *testing.B

	mu       sync.Mutex
	expected map[wire.Hash]int // The numbers of the transfers that are still to be delivered.
	last     map[int]client.Cursor
	lags     []time.Duration // From a block's time to each of its deliveries.
}

func (m *merchants) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if r.URL.Path == "/frozen" || err != nil {
		<-r.Context().Done()
		return
	}
	number, _ := strconv.Atoi(r.URL.Path[1:])
	merchant, _ := merchantOf(number, "")
	verifier, _ := standardwebhooks.NewWebhook(merchant.Secret)
	var event rest.WebhookEvent
	if err := errors.Join(verifier.Verify(body, r.Header), json.Unmarshal(body, &event)); err != nil {
		m.b.Errorf("refused %s: %v", body, err)
		return
	}
	at, _ := client.ParseCursor(event.Data.Cursor)
	m.mu.Lock()
	defer m.mu.Unlock()
	n, expected := m.expected[*event.Data.ID]
	last := m.last[number]
	if !expected || n%processorAccounts != number || event.Account != merchant.Account ||
		event.Type != "transfer.received" ||
		event.Data.Amount != ledger.Amount(n+1) || at.Height < last.Height || at.Height == last.Height &&
		at.Index <= last.Index {
		m.b.Errorf("merchant %d got an event that is false, repeated or out of order: %s", number, body)
	}
	delete(m.expected, *event.Data.ID)
	m.last[number], m.lags = at, append(m.lags, time.Since(event.Timestamp))
}

// BenchmarkOneWebhooksProcessServesAPaymentProcessor takes three minutes and about four cores:
//
//	go test -tags e2e -run '^$' -bench Processor -benchtime 1x ./test/e2e/merchant
func BenchmarkOneWebhooksProcessServesAPaymentProcessor(b *testing.B) {
	w := startDevnet(b, devnet.Config{Nodes: 2, Validators: 2, HandoffAfter: time.Second})
	m := &merchants{b: b, expected: map[wire.Hash]int{}, last: map[int]client.Cursor{}}
	server := httptest.NewServer(m)
	defer server.Close()
	var accounts bytes.Buffer
	for number := range processorAccounts {
		merchant, _ := merchantOf(number, server.URL)
		_ = json.NewEncoder(&accounts).Encode(merchant)
	}
	if err := os.WriteFile(w.path("accounts"), accounts.Bytes(), 0o600); err != nil {
		b.Fatal(err)
	}
	hooks := exec.CommandContext(b.Context(), w.program, "webhooks", "--accounts", w.path("accounts"), "--cursor",
		w.path("cursor"))
	hooks.Env = w.environment()
	if err := hooks.Start(); err != nil {
		b.Fatal(err)
	}
	stop := sync.OnceFunc(func() { _, _ = hooks.Process.Kill(), hooks.Wait() })
	defer stop()
	await(b, "the handoff", func() bool { _, err := os.Stat(w.path("cursor")); return err == nil })

	began := time.Now()
	m.pay(w)
	b.ReportMetric(processorTransfers/time.Since(began).Seconds(), "transfers/s")
	await(b, "every delivery", func() bool { m.mu.Lock(); defer m.mu.Unlock(); return len(m.expected) == 0 })
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", hooks.Process.Pid)))(b)
	peakKB := must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))(b)
	stop()
	slices.Sort(m.lags)
	b.ReportMetric(float64(len(m.lags)), "deliveries")
	b.ReportMetric(m.lags[len(m.lags)/2].Seconds(), "lag-p50-s")
	b.ReportMetric(m.lags[len(m.lags)*99/100].Seconds(), "lag-p99-s")
	b.ReportMetric((hooks.ProcessState.UserTime()+hooks.ProcessState.SystemTime()).Seconds()/time.Since(began).Seconds(), "cores")
	if b.ReportMetric(float64(peakKB)/1000, "peak-MB"); peakKB > residentMBMax*1000 {
		b.Errorf("the process reached %d MB", peakKB/1000)
	}
}

func (m *merchants) pay(w *world) {
	file := must(home.ReadNetwork(w.path("network.json")))(m.b)
	nodes, began := w.nodes.Nodes(), time.Now()
	var sending errgroup.Group
	sending.SetLimit(128)
	for n := range processorTransfers {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / transfersPerSecond)))
		sending.Go(func() error {
			merchant, alive := merchantOf(n%processorAccounts, "")
			order := client.Order{Payee: merchant.Account, Amount: ledger.Amount(n + 1)}
			transfer, err := client.SignOffline(m.b.Context(), file, w.key(n%len(w.Accounts)), order)
			if err != nil {
				return err
			}
			if alive {
				m.mu.Lock()
				m.expected[transfer.ID(w.ChainID)] = n
				m.mu.Unlock()
			}
			for range 100 { // A node that is short of time says busy.
				if _, err = nodes[n%len(nodes)].Submit(m.b.Context(), transfer, 0); err == nil {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
	}
	if err := sending.Wait(); err != nil {
		m.b.Fatal(err)
	}
}
