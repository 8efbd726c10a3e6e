//go:build e2e

package consensus

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// reading is a merchant's command, with its exit code and something that it prints.
type reading struct {
	line string
	exit int
	says string
}

// requireReadings runs them all at once, through some nodes.
func (c *cluster) requireReadings(urls string, readings ...reading) {
	var runs sync.WaitGroup
	defer runs.Wait()
	for _, r := range readings {
		args := append(strings.Fields(strings.ReplaceAll(r.line, "PAYEE", payee.String())), "--node", urls,
			"--network", c.nodes[0].home.NetworkFile(), "--checkpoint", filepath.Join(c.TempDir(), "checkpoint"))
		runs.Go(func() {
			cmd := exec.CommandContext(c.Context(), harness.Program(), args...)
			if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != r.exit || !strings.Contains(string(output), r.says) {
				c.Errorf("want %+v, and it exited with %d:\n%s", r, cmd.ProcessState.ExitCode(), output)
			}
		})
	}
}

func (c *cluster) requireFreshAnswer(n *node, status int) {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, fmt.Sprintf("%s/v1/accounts/%s?fresh=true", n.URL, payee), nil)
	c.must(err)
	response, err := http.DefaultClient.Do(request)
	c.must(err)
	if c.must(response.Body.Close()); response.StatusCode != status {
		c.Errorf("a fresh read was answered with %d, and not %d", response.StatusCode, status)
	}
}

func TestThroughACutOffNodeAMerchantIsNeverToldNoForAFinalPayment(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 3, 0)
	others, victim := c.nodes[:2], c.nodes[2]
	serves := func(view rest.View) func(*node) bool {
		return func(n *node) bool { _, err := n.Account(t.Context(), payee, view); return err == nil }
	}
	c.startAll()
	c.awaitFinality(c.nodes...)
	c.await("it has a head", serves(rest.ViewHead), victim)
	c.requireReadings(victim.URL, reading{"balance PAYEE", 3, "0 at head"},
		reading{"find PAYEE", 3, "before the handoff"}, reading{"statement PAYEE", 3, "before the handoff"})
	c.arm()
	c.await("the handoff is final", serves(rest.ViewFinalized), c.nodes...)

	// Its engine hears no more of the validators, and goes on answering.
	c.signal(home.ConsensusPart, syscall.SIGSTOP, victim)
	paid := []wire.Hash{c.pay(others[0])}
	c.requirePaidOnce(paid, others...)
	if account, err := victim.AccountAt(t.Context(), payee, c.lastFinal(victim)); err != nil || account.Balance != 0 {
		t.Fatalf("the run is void: its last finalized block gives %+v, %v", account, err)
	}
	c.requireFreshAnswer(victim, http.StatusServiceUnavailable)
	const unsure = "cannot tell what is final now"
	c.requireReadings(victim.URL,
		reading{"find PAYEE", 3, unsure}, reading{"find PAYEE --trust-node", 3, unsure}, reading{"find " + paid[0].String(), 3, unsure},
		reading{"balance PAYEE", 3, unsure}, reading{"balance PAYEE --trust-node", 3, unsure},
		reading{"statement PAYEE", 3, unsure}, reading{"statement PAYEE --trust-node", 3, unsure},
		reading{"balance PAYEE --max-age 1h", 0, "0 at finalized"})

	right := []reading{
		{"find PAYEE", 0, paid[0].String()}, {"find PAYEE --trust-node", 0, paid[0].String()}, {"find " + paid[0].String(), 0, "finalized"},
		{"balance PAYEE", 0, "1 at finalized"}, {"statement PAYEE", 0, paid[0].String()},
		{"find " + ledger.Address{0xEE}.String(), 20, "no such transfer"},
	}
	c.requireReadings(victim.URL+","+others[0].URL, right...)
	c.signal(home.ConsensusPart, syscall.SIGCONT, victim)
	c.requirePaidOnce(paid, victim)
	c.awaitFinality(victim)
	c.requireReadings(victim.URL, right...)
	c.requireFreshAnswer(victim, http.StatusOK)
}
