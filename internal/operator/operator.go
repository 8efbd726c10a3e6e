// Package operator does what a node's operator does from outside it: prepares the handoff, and
// judges whether the node and the network are ready for it.
package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// PublicAPI returns a client of the node that runs in dir.
func PublicAPI(dir home.Home) (client.Node, error) {
	settings, err := dir.ReadSettings()
	return client.Node{URL: "http://" + settings.API.Listen}, err
}

// BeaconPlan is what people choose about the beacon genesis. The rest follows from the chain.
type BeaconPlan struct {
	// Depth is how deeply the deposit block is buried. Nodes never reorganise past it.
	Depth   uint64
	StartIn time.Duration
	Rules   network.Rules
}

// WithBeaconGenesis returns the network file of the node that runs in dir, with a beacon genesis
// derived from the deposits on that node's chain.
func WithBeaconGenesis(ctx context.Context, dir home.Home, plan BeaconPlan) (*network.File, error) {
	file, err := home.ReadNetwork(dir.NetworkFile())
	switch {
	case err != nil:
		return nil, err
	case file.Handoff == nil:
		return nil, errors.New("this node is on the old rules; run `larchmont network upgrade` on its network file first")
	case file.Beacon() != nil:
		return nil, errors.New("the network file has a beacon genesis already, and a chain has only one")
	}
	block, requests, err := buriedRequests(ctx, dir, plan.Depth)
	if err != nil {
		return nil, err
	}
	beacon := &network.Beacon{Rules: plan.Rules, DepositBlock: block}
	beacon.Validators, beacon.Refunds = registry.Derive(file, plan.Rules, requests)
	beacon.TimeMs = uint64(time.Now().Add(plan.StartIn).UnixMilli())
	file.Handoff.Beacon = beacon
	return file, file.Check()
}

func buriedRequests(ctx context.Context, dir home.Home, depth uint64) (ledger.Ref, []ledger.StakeRequest, error) {
	settings, err := dir.ReadSettings()
	if err != nil {
		return ledger.Ref{}, nil, err
	}
	node := client.Node{URL: "http://" + settings.API.Listen}
	block, err := node.Block(ctx, "head")
	if err == nil && block.Height < depth {
		err = fmt.Errorf("the chain has %d blocks, so none is %d deep; wait, or lower --depth", block.Height, depth)
	}
	if err == nil {
		block, err = node.Block(ctx, block.Height-depth)
	}
	if err != nil {
		return ledger.Ref{}, nil, err
	}

	secret, err := dir.JWTSecret()
	if err != nil {
		return ledger.Ref{}, nil, err
	}
	engine := engineapi.NewClient(settings.Engine.Listen, secret, nil)
	defer engine.Close()
	requests, err := engine.StakeRequests(ctx, block.Hash)
	return ledger.Ref{Height: block.Height, Hash: block.Hash}, requests, err
}
