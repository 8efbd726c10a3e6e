// Package operator does what a node's operator does from outside it: prepares the handoff, and
// judges whether the node and the network are ready for it.
package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// PublicAPI returns a client of the node that runs in dir. It calls the socket in that home, where
// nothing else can answer.
func PublicAPI(dir home.Home) (client.Node, error) {
	transport := engineapi.Socket(dir.APISocket()).Transport()
	transport.DisableKeepAlives = true // Nobody closes this client.
	return client.Node{URL: "http://localhost", HTTP: &http.Client{Transport: transport}}, dir.Find()
}

// BeaconPlan is what people choose about the beacon genesis. The rest follows from the chain.
type BeaconPlan struct {
	// Depth is how deeply the deposit block is buried. Nodes never reorganise past it.
	Depth   uint64
	StartIn time.Duration
	Rules   network.Rules
	// Overrule is that of [Draft].
	Overrule bool
}

// WithBeaconGenesis returns the next network file for the node that runs in dir, with a beacon genesis
// derived from the deposits on that node's chain. It also counts the validators who deposited too
// late for it, and so must wait for the handoff.
//
// A genesis that the file has already is replaced if it is deserted, and otherwise drawn again without those who are not heard.
func WithBeaconGenesis(ctx context.Context, dir home.Home, plan BeaconPlan) (file *network.File, late int, err error) {
	file, err = Draft(dir, plan.Overrule)
	if err != nil {
		return nil, 0, err
	}
	var kept []network.Validator
	var redrawn *network.Beacon
	switch {
	case plan.StartIn < 0:
		err = errors.New("the beacon chain cannot start in the past")
	case file.Handoff == nil: // The file is then the upgrade too.
		file.Handoff = new(network.Handoff)
	case file.Handoff.Deserted:
		err = retireGenesis(dir, file)
	case file.Beacon() != nil:
		redrawn = file.Beacon()
		kept, err = beginRedraw(ctx, dir, file)
	}
	if err != nil {
		return nil, 0, err
	}
	block, buried, all, err := depositsToDraw(ctx, dir, plan.Depth, redrawn)
	if err != nil {
		return nil, 0, err
	}
	beacon := &network.Beacon{Rules: plan.Rules, DepositBlock: block}
	beacon.Validators, beacon.Refunds = handoff.DeriveKeeping(file, plan.Rules, buried, kept)
	deposited, _ := handoff.DeriveKeeping(file, plan.Rules, all, kept)
	if len(beacon.Validators) == 0 && redrawn != nil {
		return nil, 0, errors.New("this node has heard none of the validators in the last day, and no others have deposited; see `larchmont handoff roll-call`")
	} else if len(beacon.Validators) == 0 {
		return nil, 0, fmt.Errorf("%d validators have deposited %s or more, and none of them %d blocks deep; wait, or lower --depth", len(deposited), plan.Rules.MinStake, plan.Depth)
	}
	beacon.TimeMs = uint64(time.Now().Add(plan.StartIn).UnixMilli()) // Last, since a long queue takes minutes to check.
	file.Handoff.Beacon = beacon
	seated := map[bls.PublicKey]bool{}
	for _, v := range beacon.Validators {
		seated[v.Key] = true
	}
	return file, len(slices.DeleteFunc(deposited, func(v network.Validator) bool { return seated[v.Key] })), file.Check()
}

// retireGenesis takes a deserted beacon genesis out of a draft, if the node would let another replace it.
func retireGenesis(dir home.Home, draft *network.File) error {
	kept, err := revisions.Open(dir)
	if err != nil {
		return err
	}
	// The old plans go with it, or the new validators could hand off at a terminal block of weeks ago.
	draft.Handoff, draft.EarlierPlans = &network.Handoff{Replaces: new(draft.Beacon().AsReplaced())}, nil
	return kept.CheckReplaceable()
}

// beginRedraw takes the beacon genesis out of a draft, and returns those of its validators that the node has heard in the last day.
func beginRedraw(ctx context.Context, dir home.Home, draft *network.File) ([]network.Validator, error) {
	if len(draft.EarlierPlans) > 0 || draft.Handoff.Plan() != (network.Plan{}) {
		return nil, network.ErrPlanned
	}
	node, err := PublicAPI(dir)
	if err != nil {
		return nil, err
	}
	old := draft.Beacon()
	call, err := node.RollCall(ctx)
	heard := rollcall.Heard(call.Heard, old)
	if heard == nil {
		return nil, errors.Join(errors.New("the network file has a beacon genesis already, and this node has not yet called its roll, "+
			"so it cannot tell whom to keep; see `larchmont handoff roll-call`"), err)
	}
	draft.Handoff = &network.Handoff{Replaces: new(draft.Handoff.AsRedrawn())}
	return slices.DeleteFunc(slices.Clone(old.Validators), func(v network.Validator) bool { return !heard[v.Key] }), nil
}

// depositsToDraw returns the deposit block, the deposits up to it, and all. A genesis that is drawn again keeps its block unless
// there is a later one. A node that hears a third of the stake or less serves no head, and so names none.
func depositsToDraw(ctx context.Context, dir home.Home, depth uint64, redrawn *network.Beacon) (block ledger.Ref, buried, all []ledger.StakeRequest, err error) {
	if block, buried, err = stakeRequests(ctx, dir, depth); err == nil {
		_, all, err = stakeRequests(ctx, dir, 0)
	}
	if redrawn == nil || err == nil && block.Height >= redrawn.DepositBlock.Height {
		return block, buried, all, err
	}
	engine := engineapi.NewClient(engineapi.Socket(dir.EngineSocket()))
	defer engine.Close()
	if buried, err = engine.StakeRequests(ctx, redrawn.DepositBlock.Hash); all == nil {
		all = buried
	}
	return redrawn.DepositBlock, buried, all, err
}

// stakeRequests lists the transfers to the staking account, up to the block that far below the head.
func stakeRequests(ctx context.Context, dir home.Home, depth uint64) (ledger.Ref, []ledger.StakeRequest, error) {
	node, err := PublicAPI(dir)
	if err != nil {
		return ledger.Ref{}, nil, err
	}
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

	engine := engineapi.NewClient(engineapi.Socket(dir.EngineSocket()))
	defer engine.Close()
	requests, err := engine.StakeRequests(ctx, block.Hash)
	if block.Height == 0 {
		return ledger.Ref{}, requests, err // A network file names the genesis block by leaving it out.
	}
	return ledger.Ref{Height: block.Height, Hash: block.Hash}, requests, err
}
