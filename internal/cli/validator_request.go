package cli

import (
	"context"
	"crypto/rand"
	"encoding/binary"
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
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is for stake whose owner keeps its key from the node's operator, who is then called the provider.

// request prints what the owner must pay, in place of paying it.
func (s staking) request(cmd *cobra.Command, chosen []string, orders func(staking) ([]client.Order, error)) error {
	if len(chosen) == 0 {
		return errors.New("--owner needs --validator, since the home's other keys may be for other owners")
	}
	if s.ownerAddress.Reserved() || s.ownerAddress == (ledger.Address{}) {
		return fmt.Errorf("--owner %s is nobody's own account", s.ownerAddress)
	}
	if err := s.lookUpOrAssume(cmd.Context(), chosen); err != nil {
		return err
	}
	asked, err := orders(s)
	if err == nil && s.deposits {
		err = s.payFeesToOwner(asked)
	}
	if err != nil {
		return err
	}
	// A deposit or an exit that is printed again is the same, so it is paid only once. But a key may be staked again, so an exit's
	// reference tells which stake it ends. A stay wears off, so each has a reference of its own.
	requests := make([]string, len(asked))
	for i, order := range asked {
		transfer := &ledger.Transfer{Payer: s.ownerAddress, Payee: order.Payee, Memo: order.Memo}
		if _, isStay := transfer.Stay(); isStay {
			_, _ = rand.Read(order.Reference[:]) // It never fails.
		} else if key, isExit := registry.ParseExit(transfer); isExit {
			v := s.validators[slices.IndexFunc(s.validators, func(v admin.Validator) bool { return v.Key == key })]
			sum := wire.Sum("larchmont/exit-request/v1", key[:], binary.LittleEndian.AppendUint64(nil, uint64(v.SinceSlot)))
			copy(order.Reference[:], sum[:])
		}
		requests[i] = order.Request(s.chainID)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Nothing was sent. The owner pays each of these with `larchmont validator pay REQUEST --key FILE`.")
	return show(cmd, map[string]any{"requests": requests}, "%s", strings.Join(requests, "\n"))
}

// lookUpOrAssume takes a signer's keys to need deposits, since it has no chain to ask. A second one for a key is refunded.
func (s *staking) lookUpOrAssume(ctx context.Context, chosen []string) error {
	if !s.deposits || !s.dir.IsSigners() {
		return s.lookUp(ctx, chosen)
	}
	keys, err := heldValidators(s.dir, chosen)
	for _, key := range keys {
		s.validators = append(s.validators, admin.Validator{Key: key, Stage: operator.StageUnregistered})
	}
	return err
}

// payFeesToOwner keeps the node's fee_account from taking a customer's fees, unless the provider has chosen an account for the key.
func (s staking) payFeesToOwner(deposits []client.Order) error {
	return s.dir.ChangeFeeAccounts(func(accounts home.FeeAccounts) {
		for _, deposit := range deposits {
			key := bls.PublicKey(deposit.Memo)
			if _, chosen := accounts[key]; !chosen {
				accounts[key] = home.FeeAccount{}
			}
		}
	})
}

func validatorPayCommand() *cobra.Command {
	p := payment{isForStake: true}
	cmd := &cobra.Command{
		Use: "pay REQUEST --key FILE", Short: "Pay a provider's request for a deposit, an exit or a stay, if the stake stays yours", Args: cobra.ExactArgs(1),
		Long: "Pay a request that a provider has made by giving --owner to `validator deposit`, `exit` or `stay`.\n\n" +
			"This is `pay --request`, with the same exit codes, but it refuses all except those, for your own stake. So no\n" +
			"request can send the money to the provider. It needs no home, and pays a request only once.",
	}
	connect := p.sendingFlags(cmd)
	require(cmd, "key")
	cobra.CheckErr(cmd.Flags().MarkHidden("memo"))
	cobra.CheckErr(cmd.Flags().MarkHidden("sponsor"))
	cobra.CheckErr(cmd.Flags().MarkHidden("under"))
	cmd.Flags().Func("reference", "a UUID, or 16 bytes in `hex`, to pay a request once more, as for a key that has been paid out", p.order.SetReference)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if p.request = args[0]; p.sponsorFile != "" || p.under.path != "" || p.memo != "" {
			return errors.New("a deposit or an exit can have no --sponsor, --under or --memo")
		}
		var asked stakeRequest
		err := p.send(cmd, func() (*client.Client, error) {
			nodes, err := connect()
			if err == nil && nodes.ChainID().IsZero() {
				_, err = nodes.Status(cmd.Context()) // A trusted node says which chain this is.
			}
			if err != nil {
				return nil, err
			}
			owner, _, err := addressOfKey(p.keyFile)
			if err != nil {
				return nil, err
			}
			if asked, err = readStakeRequest(p.request, nodes.ChainID(), owner); err != nil {
				return nil, fmt.Errorf("nothing was paid: %w", err)
			}
			fmt.Fprintln(cmd.ErrOrStderr(), asked.meaning)
			return nodes, nil
		})
		if err != nil || !p.resumed {
			return err
		}
		return asked.checkInEffect(cmd.Context(), p.nodes, min(p.timeout, registryPatience))
	}
	return cmd
}

// stakeRequest is a request for a deposit, an exit or a stay.
type stakeRequest struct {
	key     bls.PublicKey
	meaning string
	// unmetAt are the stages of a validator for which the request has yet to take effect.
	unmetAt []string
}

// readStakeRequest fails unless paying a request would stake the owner's money in its own name, or ask for an exit or a stay.
func readStakeRequest(uri string, chainID wire.Hash, owner ledger.Address) (none stakeRequest, _ error) {
	order, err := client.ParseRequest(uri, chainID)
	if err != nil {
		return none, err
	}
	asked := &ledger.Transfer{Payer: owner, Payee: order.Payee, Memo: order.Memo}
	if key, isExit := registry.ParseExit(asked); isExit {
		staying := []string{registry.Queued.String(), registry.Joining.String(), registry.Active.String()}
		return stakeRequest{key, fmt.Sprintf("This retires validator %s, if it is yours.", key), staying}, nil
	} else if key, isStay := asked.Stay(); isStay {
		return stakeRequest{key: key, meaning: fmt.Sprintf("This keeps validator %x in the set for 90 days, if it is yours, even if it is silent. "+
			"A request that was paid before adds no days, so get a new one each time.", key)}, nil
	}
	if order.Payee != ledger.StakingAccount {
		return none, fmt.Errorf("this is no deposit, and no exit for %s: it would give %s to %s", owner, order.Amount, order.Payee)
	}
	key, err := bls.ParseDepositMemo(order.Memo, chainID, owner)
	if err != nil {
		return none, fmt.Errorf("this deposit was not made for %s, so ask the provider for one that is: %w", owner, err)
	}
	return stakeRequest{key, fmt.Sprintf("This stakes %s for validator %s. It can return only to %s, but whoever runs the validator can get it burned.",
		order.Amount, key, owner), []string{operator.StageUnregistered}}, nil
}

// registryPatience is how long the beacon chain has to show what a finalized transfer asked of it.
const registryPatience = 20 * time.Second

// checkInEffect is for a request that an earlier run paid. That may have been for an earlier stake of the same key, and then
// it does nothing for this one. Before the handoff, or if no node lists the validators, there is nothing to go by.
func (r stakeRequest) checkInEffect(ctx context.Context, nodes *client.Client, patience time.Duration) error {
	if status, err := nodes.Status(ctx); err != nil || status.Phase != rest.PhaseStaked {
		return nil //nolint:nilerr // The payment is final all the same.
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(syncingPollInterval) {
		listed, err := listValidators(ctx, nodes)
		stage := pickValidators(listed, []bls.PublicKey{r.key})[0].Stage
		if err != nil || !slices.Contains(r.unmetAt, stage) {
			return nil //nolint:nilerr // As above.
		} else if time.Now().After(deadline) {
			return fmt.Errorf("that transfer is an earlier run's, and validator %s is %s all the same, so nothing was done just now.\n"+
				"If it was for an earlier stake of this key, pay the request once more: add --reference and a new UUID", r.key, stage)
		}
	}
}
