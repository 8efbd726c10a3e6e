//go:build slow

package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// twoBlocks has its last deposit in block 2, and the rest in block 1.
type twoBlocks struct{ queuedEngine }

func (e *twoBlocks) StakeRequests(_ context.Context, block wire.Hash) ([]ledger.StakeRequest, error) {
	return e.deposits[:len(e.deposits)-2+int(block[0])], nil
}

func TestALateDepositIsCountedThoughTheFirstSetIsFull(t *testing.T) {
	file, payer, engine := upgradedFile(), ledger.Address{1}, &twoBlocks{}
	for i := range ledger.Amount(beacon.MembersMax + 1) {
		memo := bls.DepositMemo(bls.GenerateKey(), file.ChainID(), payer)
		engine.deposits = append(engine.deposits, ledger.StakeRequest{Payer: payer, Amount: ledger.DepositMin + i, Memo: memo})
	}
	dir := homeThatRuns(t, file)
	serveOn(t, dir.EngineSocket(), engineapi.NewHandler(engine).ServeHTTP)
	serveOn(t, dir.APISocket(), func(w http.ResponseWriter, r *http.Request) {
		block := rest.Block{Height: 2, Hash: wire.Hash{2}}
		if strings.HasSuffix(r.URL.Path, "/1") {
			block = rest.Block{Height: 1, Hash: wire.Hash{1}}
		}
		_ = json.NewEncoder(w).Encode(block)
	})
	if _, late, err := WithBeaconGenesis(t.Context(), dir, BeaconPlan{Depth: 1, Rules: network.DefaultRules()}); late != 1 || err != nil {
		t.Errorf("%d came late: %v", late, err)
	}
}
