package chain_test

import (
	"context"
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// The file is wrong, so a check that runs to its end says so. One that is given up must not count as passed.
func TestAStopEndsTheCheckOfABeaconGenesisWithoutAVerdict(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(&network.Handoff{})
	blocks := mined(node, 4)
	wrong := withDeposit(&network.Handoff{}, blocks[3])
	wrong.Beacon.Validators = []network.Validator{{Stake: wrong.Beacon.MinStake}}
	node.Chain.Close()
	open := func(ctx context.Context, settings *network.Handoff) (*chain.Chain, error) {
		return chain.Open(ctx, chain.Config{DB: node.DB, Clock: node.Clock(), Network: &network.File{Genesis: net.Genesis, Handoff: settings}})
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running, err := open(ctx, &network.Handoff{})
	check(t, err)
	stop()
	wantError(t, running.SetSettings(wrong), chain.ErrClosed)
	running.Close()
	if _, err = open(ctx, wrong); !errors.Is(err, context.Canceled) {
		t.Errorf("a start that was stopped: %v", err)
	}
	_, err = open(t.Context(), wrong)
	wantError(t, err, handoff.ErrWrongGenesis)
}
