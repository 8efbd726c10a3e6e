package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The stages of a key that the finalized beacon chain does not know.
const (
	// StageUnregistered has no deposit, or one that is refunded, or has been paid out.
	StageUnregistered = "unregistered"
	// StageDeposited has a deposit in a block, which the finalized beacon chain has not read yet.
	StageDeposited = "deposited"
)

// A question to the consensus process ends in one of these. A node that has lost its store knows only the beacon genesis,
// and so calls a validator active that has long left. Whether it holds a key it knows even with no chain.
const onlyHosted, onceCaughtUp, asItStands = "?hosted", "?current", ""

var (
	errStarting = errors.New("the consensus process is still starting or syncing; try again, or see `larchmont status`")
	errSyncing  = errors.New("the node is syncing, so it cannot tell whether a key that it does not know is registered; " +
		"try again, or name the other keys with --validator")
)

// LookUpValidators asks the node that runs in dir where each key stands.
func LookUpValidators(ctx context.Context, dir home.Home, keys []bls.PublicKey) ([]admin.Validator, error) {
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return nil, err
	}
	validators := make([]admin.Validator, len(keys))
	for i, key := range keys {
		validators[i] = admin.Validator{Key: key, Stage: StageUnregistered}
	}
	if file.Beacon() != nil {
		phase, serving := servedPhase(ctx, dir) // This comes first, so that the answers are no older.
		when := onceCaughtUp
		// Catching up takes the votes of validators who have left. With no handoff, the beacon genesis lists all that there were.
		if serving && phase == rest.PhaseWork && file.Handoff.Deserted {
			when = asItStands
		}
		if err := fillUnregistered(ctx, dir, validators, when); err != nil {
			return nil, err
		}
		for i := range validators {
			validators[i].Syncing = !serving && validators[i].Stage != StageUnregistered
		}
	}
	if !slices.ContainsFunc(validators, func(v admin.Validator) bool { return v.Stage == StageUnregistered }) {
		return validators, nil
	}
	// A node that is catching up has yet to hear of some validators, so it is asked again once it serves.
	switch status, err := awaitServing(ctx, dir); {
	case err != nil:
		return nil, err
	case status.Phase != rest.PhaseStaked:
		return validators, addMinedDeposits(ctx, dir, file, validators)
	case status.Syncing:
		return nil, errSyncing
	}
	return validators, addPendingDeposits(ctx, dir, file, validators)
}

// addPendingDeposits covers the blocks that a deposit takes to reach the registry after the handoff. The engine is asked
// first, so one that moves on meanwhile is seen in one place or the other.
func addPendingDeposits(ctx context.Context, dir home.Home, file *network.File, validators []admin.Validator) error {
	engine := engineapi.NewClient(engineapi.Socket(dir.EngineSocket()))
	defer engine.Close()
	requests, err := engine.PendingStakeRequests(ctx)
	if err != nil {
		return fmt.Errorf("look for deposits: %w", err)
	}
	if err := fillUnregistered(ctx, dir, validators, onceCaughtUp); err != nil {
		return err
	}
	addDeposits(file, append(make([]ledger.StakeRequest, len(file.Genesis.Deposits)), requests...), validators)
	return nil
}

// fillUnregistered asks the consensus process about each validator that is not known yet.
func fillUnregistered(ctx context.Context, dir home.Home, validators []admin.Validator, when string) (err error) {
	for i := range validators {
		if validators[i].Stage != StageUnregistered {
			continue
		}
		// New keys make the beacon node start again, which is just when an operator asks.
		poll(ctx, nodePatience, func() bool {
			err = askConsensus(ctx, dir, &validators[i], when)
			return !errors.Is(err, errStarting)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// servedPhase asks the engine, whose lease lapses by itself. A consensus process that has just been resumed may not know yet that it is behind.
func servedPhase(ctx context.Context, dir home.Home) (phase string, serving bool) {
	node, err := PublicAPI(dir)
	if err != nil {
		return "", false
	}
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	status, err := node.Status(ctx)
	return status.Phase, err == nil && !status.Syncing
}

// awaitServing returns the node's status once it is not syncing, or when the time is up.
func awaitServing(ctx context.Context, dir home.Home) (status rest.Status, _ error) {
	node, err := PublicAPI(dir)
	if err != nil {
		return status, err
	}
	poll(ctx, nodePatience, func() bool {
		status, err = node.Status(ctx)
		return err != nil || !status.Syncing
	})
	return status, err
}

// AwaitEngineAt gives a running engine a few seconds to finalize a block that its consensus process has.
func AwaitEngineAt(ctx context.Context, dir home.Home, hash wire.Hash) {
	const patience = 5 * time.Second
	node, err := PublicAPI(dir)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	poll(ctx, patience, func() bool {
		block, err := node.Block(ctx, hash)
		return block.View == rest.ViewFinalized || err != nil && !errors.As(err, new(*rest.Problem))
	})
}

// addMinedDeposits covers the weeks in which a deposit is known only to the engine. Without it an
// operator would see none, and pay again.
func addMinedDeposits(ctx context.Context, dir home.Home, file *network.File, validators []admin.Validator) error {
	_, requests, err := stakeRequests(ctx, dir, 0)
	if err != nil {
		return fmt.Errorf("look for deposits: %w", err)
	}
	// A key has deposited even if larger ones may come to have the seats, until the beacon genesis has refunded it.
	if beacon := file.Beacon(); beacon != nil {
		counted, seated := beacon.Deposited(), map[string]bool{}
		for _, v := range beacon.Validators {
			seated[string(v.Key[:])] = true
		}
		for i, request := range requests {
			if counted > 0 && !seated[namedKey(request)] {
				requests[i].Amount = 0
			}
			counted -= min(counted, request.Amount)
		}
	}
	addDeposits(file, requests, validators)
	return nil
}

func namedKey(request ledger.StakeRequest) string {
	return string(request.Memo[:min(len(request.Memo), len(bls.PublicKey{}))])
}

// addDeposits marks the unregistered validators for which some request is a sound deposit.
// The first requests are those that the network file lists, or blanks in their places.
func addDeposits(file *network.File, requests []ledger.StakeRequest, validators []admin.Validator) {
	rules := network.DefaultRules()
	if beacon := file.Beacon(); beacon != nil {
		rules = beacon.Rules
	}
	// Others' proofs can take a minute to check.
	own := map[string]bool{}
	for _, v := range validators {
		own[string(v.Key[:])] = true
	}
	for i, request := range requests {
		if !own[namedKey(request)] {
			requests[i].Amount = 0
		}
	}
	deposits, _ := handoff.Derive(&network.File{Genesis: file.Genesis}, rules, requests)
	for _, deposit := range deposits {
		for i, v := range validators {
			if v.Key == deposit.Key && v.Stage == StageUnregistered {
				validators[i] = admin.Validator{Key: v.Key, Owner: deposit.Owner, Stake: deposit.Stake, Stage: StageDeposited}
			}
		}
	}
}

// askConsensus fills in a validator, if the finalized beacon chain knows its key.
func askConsensus(ctx context.Context, dir home.Home, validator *admin.Validator, when string) error {
	transport := engineapi.Socket(dir.ConsensusSocket()).Transport()
	transport.DisableKeepAlives = true
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/validators/"+validator.Key.String()+when, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return fmt.Errorf("the consensus process is not running: %w", err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(response.Body).Decode(validator)
	case http.StatusNotFound:
		return nil
	case http.StatusServiceUnavailable:
		return errStarting
	case http.StatusMisdirectedRequest:
		return ErrSignersHome
	}
	return fmt.Errorf("the consensus process answered %s", response.Status)
}

// ErrSignersHome answers a question about the chain that is put to a signer's home.
var ErrSignersHome = errors.New("this is a signer's home, which has no chain; ask one of its nodes")
