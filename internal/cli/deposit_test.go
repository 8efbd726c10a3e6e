package cli

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// minedNode includes each transfer at once, but for the first, which it holds until release is closed.
type minedNode struct {
	engineapi.Engine

	chainID       wire.Hash
	held, release chan struct{}

	mu       sync.Mutex
	first    wire.Hash
	included map[wire.Hash]ledger.StakeRequest
	lost     bool // The first is held no longer if it comes again.
	headMs   uint64
	// lookUp is what it says of any transfer that it is asked about.
	lookUp rest.TransferStatus
}

func (n *minedNode) StakeRequests(context.Context, wire.Hash) ([]ledger.StakeRequest, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.included)), nil
}

func (n *minedNode) include(transfer ledger.Transfer) rest.TransferStatus {
	id := transfer.ID(n.chainID)
	n.mu.Lock()
	if n.first.IsZero() {
		n.first = id
		close(n.held)
	}
	hold := id == n.first && !n.lost
	n.mu.Unlock()
	if hold {
		<-n.release
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.included[id] = ledger.StakeRequest{Payer: transfer.Payer, Amount: transfer.Amount, Memo: transfer.Memo}
	return rest.TransferStatus{ID: id, Status: rest.Included, Block: &rest.BlockRef{Height: 1}}
}

func (n *minedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var answer any = rest.Block{Height: 1, Hash: wire.Hash{1}}
	var transfer ledger.Transfer
	switch {
	case r.URL.Path == "/v1/status":
		n.mu.Lock()
		answer = rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseWork, Head: &rest.BlockRef{TimeMs: n.headMs}}
		n.mu.Unlock()
	case strings.HasPrefix(r.URL.Path, "/v1/transfers/"):
		n.mu.Lock()
		answer = n.lookUp
		n.mu.Unlock()
	case strings.HasPrefix(r.URL.Path, "/v1/accounts/"):
		answer = rest.Account{Balance: 10 * ledger.DepositMin}
	case json.NewDecoder(r.Body).Decode(&transfer) == nil:
		answer = n.include(transfer)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

const depositLine = "validator deposit --home h --key owner.key"

// beginDeposit makes a home with one key, and runs a deposit until its node holds that. Then interrupt is Ctrl-C.
func beginDeposit(t *testing.T) (node *minedNode, ended chan string, interrupt func()) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	const dir = home.Home("h")
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err = errors.Join(err, home.WriteFile(filepath.Join("h", "keys", "password"), []byte("password"), 0o600),
		keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, "password", keystore.Cheap)); err != nil {
		t.Fatal(err)
	}
	node = &minedNode{
		chainID: file.ChainID(), held: make(chan struct{}), release: make(chan struct{}),
		included: map[wire.Hash]ledger.StakeRequest{},
	}
	for socket, handler := range map[string]http.Handler{dir.APISocket(): node, dir.EngineSocket(): engineapi.NewHandler(node)} {
		listener, err := engineapi.Socket(socket).Listen(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: handler}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	ctx, interrupt := context.WithCancel(t.Context())
	t.Cleanup(interrupt)
	ended = make(chan string, 1)
	go func() {
		var output strings.Builder
		Run(ctx, strings.Fields(depositLine), &output, &output)
		ended <- output.String()
	}()
	select {
	case <-node.held:
	case output := <-ended:
		t.Fatalf("the first command sent nothing: %s", output)
	}
	return node, ended, interrupt
}

func TestTwoDepositCommandsAtOncePayOnce(t *testing.T) {
	node, ended, _ := beginDeposit(t)
	refuse(t, depositLine, "another `validator deposit` is running")
	close(node.release)
	<-ended
	refuse(t, depositLine, "no such key that still needs a deposit") // The control comes once a block has one.
	if paid, _ := node.StakeRequests(t.Context(), wire.Hash{}); len(paid) != 1 {
		t.Errorf("one key was staked %d times", len(paid))
	}
}

func TestADepositIsSignedAgainOnlyOnceTheFirstCannotApply(t *testing.T) {
	for name, c := range map[string]struct {
		lookUp rest.TransferStatus
		headMs uint64
		again  bool
		doubt  string // If set, it takes --again.
	}{
		"pending":           {lookUp: rest.TransferStatus{Status: rest.Pending}},
		"control: declined": {lookUp: rest.TransferStatus{Status: rest.Included, WouldDecline: true}, again: true, doubt: "may be undone"},
		"control: refunded": {lookUp: rest.TransferStatus{Status: rest.Finalized, Final: true}, again: true, doubt: "has been paid"},
		"control: rejected": {lookUp: rest.TransferStatus{Status: rest.Rejected, Final: true}, again: true},
		"control: expired":  {headMs: 1 << 60, again: true, doubt: "has expired"},
	} {
		t.Run(name, func(t *testing.T) {
			node, ended, interrupt := beginDeposit(t)
			interrupt()
			<-ended
			node.mu.Lock()
			node.lookUp, node.headMs, node.lost = c.lookUp, c.headMs, true
			node.mu.Unlock()
			defer close(node.release)
			if !c.again {
				refuse(t, depositLine+" --amount 2000000", "may still apply")
			}
			if c.doubt == "" {
				succeed(t, depositLine)
			} else {
				refuse(t, depositLine, c.doubt)
				succeed(t, depositLine+" --again")
			}
			node.mu.Lock()
			defer node.mu.Unlock()
			if _, same := node.included[node.first]; len(node.included) != 1 || same == c.again {
				t.Errorf("%d deposits were made, and the first is among them: %t", len(node.included), same)
			}
		})
	}
}

// The node is on a lighter branch that lacks the first deposit, and is past its expiry. Then the heavier one returns.
func TestADepositThatIsRunAgainOnALosingBranchIsPaidOnce(t *testing.T) {
	node, ended, interrupt := beginDeposit(t)
	interrupt()
	<-ended
	node.mu.Lock()
	node.headMs = 1 << 60
	node.mu.Unlock()
	refuse(t, depositLine, "--again")
	close(node.release)
	if paid, _ := node.StakeRequests(t.Context(), wire.Hash{}); len(paid) > 1 {
		t.Errorf("one key was staked %d times", len(paid))
	}
	if saved, err := readDeposits("h", node.chainID); len(saved) != 1 || saved[0].ID(node.chainID) != node.first {
		t.Errorf("a second deposit was signed, though a heavier branch may hold the first: %v", err)
	}
}

func TestADepositThatWasSignedOnAFastClockDoesNotBlockItsKey(t *testing.T) {
	node, ended, interrupt := beginDeposit(t)
	interrupt()
	<-ended
	defer close(node.release)
	saved, _ := readDeposits("h", node.chainID)
	seed, _, _ := readKeyFile("owner.key")
	saved[0].ExpiresAtMs += 1 << 35
	saved[0].Sign(node.chainID, ed25519.NewKeyFromSeed(seed[:]))
	if err := saved.save("h"); err != nil {
		t.Fatal(err)
	}
	refuse(t, depositLine, "fast clock")
	succeed(t, depositLine+" --again")
}
