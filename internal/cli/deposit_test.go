package cli

import (
	"context"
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
	"github.com/larchmont-pay/larchmont/internal/knownissue"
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
	first := n.first
	n.mu.Unlock()
	if id == first {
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
		answer = rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
	case strings.HasPrefix(r.URL.Path, "/v1/accounts/"):
		answer = rest.Account{Balance: 10 * ledger.DepositMin}
	case json.NewDecoder(r.Body).Decode(&transfer) == nil:
		answer = n.include(transfer)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func TestKnownIssueTwoDepositCommandsAtOnceBothPay(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	const dir, deposit = home.Home("h"), "validator deposit --home h --key owner.key"
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err = errors.Join(err, home.WriteFile(filepath.Join("h", "keys", "password"), []byte("password"), 0o600),
		keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, "password", keystore.Cheap)); err != nil {
		t.Fatal(err)
	}
	node := &minedNode{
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
		defer server.Close()
	}
	ended := make(chan string, 1)
	go func() {
		output, _ := run(t, deposit)
		ended <- output
	}()
	select {
	case <-node.held:
	case output := <-ended:
		t.Fatalf("the first command sent nothing: %s", output)
	}
	run(t, deposit)
	close(node.release)
	<-ended
	refuse(t, deposit, "no such key that still needs a deposit") // The control comes once a block has one.
	var symptom error
	if paid, _ := node.StakeRequests(t.Context(), wire.Hash{}); len(paid) > 1 {
		symptom = errors.New("one key was staked twice")
	}
	knownissue.Shows(t, symptom)
}
