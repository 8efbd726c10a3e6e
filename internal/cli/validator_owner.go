package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// This file is what a validator's owner can do through anybody's node, since its provider's may be gone.

// homeOrNodeFlag adds --home to a command that has --node. The home is empty if the command is to call that node.
func homeOrNodeFlag(cmd *cobra.Command) *home.Home {
	var dir string
	cmd.Flags().StringVar(&dir, "home", "", "the node's folder, if you run one")
	cobra.CheckErr(cmd.Flags().SetAnnotation("node", standsFor, []string{"home"}))
	cmd.Flags().Lookup("node").DefValue = "[]" // One of the two must be given.
	cmd.MarkFlagsOneRequired("home", "node")
	return (*home.Home)(&dir)
}

func exitCommand() *cobra.Command {
	return ownersCommand("exit", "Retire a validator; keep it running until its status says that it has left",
		func(v admin.Validator) (ledger.Transfer, error) { return registry.Exit(v.Owner, v.Key), nil })
}

func stayCommand() *cobra.Command {
	return ownersCommand("stay", "Give a validator that cannot be heard another 90 days before it is retired",
		func(v admin.Validator) (stay ledger.Transfer, _ error) {
			switch {
			case v.RetiresFromMs != nil:
				return registry.Stay(v.Owner, v.Key), nil
			case v.Stage == registry.Active.String():
				return stay, fmt.Errorf("validator %s needs no stay, since these rules retire nobody for silence", v.Key)
			}
			return stay, fmt.Errorf("validator %s is %s, so it has no seat to keep", v.Key, v.Stage)
		})
}

// ownersCommand sends the transfer that ask returns for each validator.
func ownersCommand(name, short string, ask func(admin.Validator) (ledger.Transfer, error)) *cobra.Command {
	use := name + " (--home DIR | --node URL --network FILE) (--key FILE | --owner ADDRESS) --validator KEY"
	cmd := stakingCommand(use, short, false, func(s staking) (orders []client.Order, _ error) {
		for i, v := range s.validators {
			switch {
			case slices.ContainsFunc(s.validators[:i], func(earlier admin.Validator) bool { return earlier.Key == v.Key }):
				continue
			case v.Stage == operator.StageUnregistered:
				return nil, fmt.Errorf("validator %s is not registered, so it cannot %s", v.Key, name)
			case v.Owner != s.ownerAddress:
				return nil, fmt.Errorf("only %s, which paid its deposit, can retire validator %s or have it stay", v.Owner, v.Key)
			case !s.settled:
				return nil, fmt.Errorf("validator %s can %s only once the handoff is settled; nothing was sent", v.Key, name)
			case v.Stage == operator.StageDeposited:
				return nil, fmt.Errorf("validator %s is not registered yet, so try again soon; nothing was sent", v.Key)
			}
			transfer, err := ask(v)
			if err != nil {
				return nil, fmt.Errorf("%w; nothing was sent", err)
			}
			orders = append(orders, client.Order{Payee: transfer.Payee, Amount: transfer.Amount, Memo: transfer.Memo})
		}
		return orders, nil
	})
	require(cmd, "validator")
	return cmd
}

// lookUpAt is [staking.lookUp] with no home. It takes a node's word, since a lie can only refuse the request or waste its fee.
func (s *staking) lookUpAt(ctx context.Context, chosen []string) error {
	nodes := s.nodes
	keys, err := parseValidators("", chosen)
	if err != nil {
		return err
	}
	listed, err := listValidators(ctx, nodes)
	if err != nil {
		return err
	}
	for i, v := range pickValidators(listed, keys) {
		s.validators = append(s.validators, admin.Validator{Key: keys[i], Owner: v.Owner, Stage: v.Stage, SinceSlot: beacon.Slot(v.SinceSlot),
			RetiresFromMs: v.RetiresFromMs})
	}
	s.chainID, s.file = nodes.ChainID(), nodes.Network()
	status, err := nodes.Status(ctx)
	s.settled = status.Phase == rest.PhaseStaked
	return err
}

func listValidators(ctx context.Context, nodes *client.Client) ([]rest.Validator, error) {
	const patience = 20 * time.Second
	answer, err := onceServing(ctx, patience, func(ctx context.Context) (answer rest.Validators, err error) {
		err = nodes.AnyNode(ctx, func(node client.Node) (err error) {
			answer, err = node.Validators(ctx)
			return err
		})
		return answer, err
	})
	return answer.Validators, err
}

// pickValidators returns a row for each key.
func pickValidators(listed []rest.Validator, keys []bls.PublicKey) (picked []rest.Validator) {
	for _, key := range keys {
		v := rest.Validator{Key: key[:], Stage: operator.StageUnregistered}
		if i := slices.IndexFunc(listed, func(v rest.Validator) bool { return slices.Equal(v.Key, key[:]) }); i >= 0 {
			v = listed[i]
		}
		picked = append(picked, v)
	}
	return picked
}

// showValidatorsAt is `validator status` with no home. Nothing proves a validator's stage, so this is the node's word.
func showValidatorsAt(cmd *cobra.Command, config client.Config, chosen []string, owner ledger.Address) error {
	if len(chosen) == 0 && owner == (ledger.Address{}) {
		return errors.New("with --node, say whose status to show: give --validator KEY, or --owner ADDRESS")
	}
	keys, err := parseValidators("", chosen)
	if err != nil {
		return err
	}
	if path, _ := cmd.Flags().GetString("network"); path != "" {
		if config.Network, err = home.ReadNetwork(path); err != nil {
			return err
		}
	}
	nodes, err := client.New(config)
	if err != nil {
		return err
	}
	validators, err := listValidators(cmd.Context(), nodes)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		validators = pickValidators(validators, keys)
	} else if validators = slices.DeleteFunc(validators, func(v rest.Validator) bool { return v.Owner != owner }); len(validators) == 0 {
		return fmt.Errorf("%s owns no validator: no deposit of its is final, or all have been paid out", owner)
	}
	lines := make([]string, len(validators))
	for i, v := range validators {
		if lines[i] = fmt.Sprintf("%x  %s", []byte(v.Key), v.Stage); v.Stage == operator.StageUnregistered {
			continue
		}
		seen := "never by this node"
		if v.LastSeenMs != nil {
			seen = formatTime(*v.LastSeenMs)
		}
		lines[i] += fmt.Sprintf(" since slot %d, stake %s, seen voting %s, slashed %t", v.SinceSlot, v.Stake, seen, v.Slashed) +
			describeSilence(v.RetiresFromMs, v.RetiredForSilence)
	}
	return show(cmd, map[string]any{"validators": validators}, "%s", strings.Join(lines, "\n"))
}

func describeSilence(retiresFromMs *uint64, retired bool) string {
	switch {
	case retired:
		return ", RETIRED for silence"
	case retiresFromMs != nil:
		return ", safe from retirement until " + formatTime(*retiresFromMs)
	}
	return ""
}
