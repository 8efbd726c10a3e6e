package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	stakeRequestTimeout = 2 * time.Minute
	syncingPollInterval = 250 * time.Millisecond
	shortKeyDigits      = 16
)

func validatorCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "validator", Short: "Create, stake, watch and retire a node's validators"}
	cmd.AddCommand(validatorCreateCommand(), depositCommand(), validatorStatusCommand(), validatorListCommand(),
		validatorExportCommand(), validatorImportCommand(), validatorAdoptCommand(), validatorResumeCommand(), exitCommand(),
		stayCommand(), validatorPayCommand(), validatorFeesCommand())
	return cmd
}

func validatorCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create --home DIR", Short: "Make validator keys, in EIP-2335 keystores under the home's keys/", Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	count := cmd.Flags().Uint16("count", 1, "how many")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		if *count == 0 {
			return errors.New("--count must be at least 1")
		}
		secrets, keys := make([]*bls.SecretKey, *count), make([]bls.PublicKey, *count)
		for i := range secrets {
			secrets[i] = bls.GenerateKey()
			keys[i] = secrets[i].PublicKey()
		}
		password, err := operator.PasswordForNewKeys(*dir)
		if err == nil {
			err = signing.SaveNew(*dir, secrets, password, keystore.Standard)
		}
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"validators": keys}, "%s\nBack up the home's keys/, and never run them on two nodes at once.\n"+
			"A running node loads them by itself. Next, run `larchmont validator deposit`.", lines(keys))
	}
	return cmd
}

// asOf warns of an answer that may be old. It is not refused, since an operator looks for missing stake in a stall.
func asOf(v admin.Validator) string {
	if !v.Syncing {
		return ""
	}
	return fmt.Sprintf(" (as of slot %d: the node is SYNCING)", v.FinalizedSlot)
}

func validatorStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status (--home DIR | --node URL)", Short: "Show where validators stand on the finalized beacon chain", Args: cobra.NoArgs}
	urls, dir := urlsFlag(cmd), homeOrNodeFlag(cmd)
	chosen := cmd.Flags().StringSlice("validator", nil, "a validator's key, of any node (default: all in the home)")
	cmd.Flags().String("network", "", "with --node: the network file, so that a node of another chain is refused")
	var owner ledger.Address
	cmd.Flags().Var(textFlag{&owner, "address"}, "owner", "with --node, in place of --validator: show all of this owner's")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *dir == "" {
			return showValidatorsAt(cmd, client.Config{URLs: *urls, TrustNodes: true}, *chosen, owner)
		} else if cmd.Flags().Changed("owner") && len(*chosen) == 0 {
			return errors.New("--owner goes with --node URL; with --home, name the keys with --validator")
		}
		validators, err := lookUpValidators(cmd.Context(), *dir, *chosen)
		if err != nil {
			return err
		}
		var lines []string
		for _, v := range validators {
			line := fmt.Sprintf("%s  %s", v.Key, v.Stage)
			switch v.Stage {
			case operator.StageUnregistered:
			case operator.StageDeposited:
				line += fmt.Sprintf(" %s, and waiting for the beacon genesis or, if that has passed it by, for a block after the handoff to register it", v.Stake)
			default:
				online := strconv.FormatBool(v.Online)
				if v.OnlineUnknown {
					online = "unknown"
				}
				line += fmt.Sprintf(" since slot %d, stake %s, online %s, slashed %t", v.SinceSlot, v.Stake, online, v.Slashed)
			}
			if v.SignedTwice {
				line += ", SIGNED TWICE: look for a second copy of its key"
			}
			if v.Slashed && v.Stake > 0 {
				line += fmt.Sprintf(", %s to be burned so far", v.Forfeit)
			}
			if v.WithdrawalSlot != 0 {
				line += fmt.Sprintf(", paid out at slot %d", v.WithdrawalSlot)
			}
			lines = append(lines, line+describeSilence(v.RetiresFromMs, v.RetiredForSilence)+asOf(v))
		}
		return show(cmd, map[string]any{"validators": validators}, "%s", strings.Join(lines, "\n"))
	}
	return cmd
}

// parseValidators reads whole keys, and the home's own as `validator list` shortens them.
func parseValidators(dir home.Home, texts []string) (keys []bls.PublicKey, err error) {
	keys = make([]bls.PublicKey, len(texts))
	for i, text := range texts {
		if start := strings.TrimSuffix(text, "…"); len(start) == shortKeyDigits && dir != "" {
			keys[i], err = completeKey(dir, start)
		} else {
			err = keys[i].UnmarshalText([]byte(text))
		}
		if err != nil {
			return nil, fmt.Errorf("--validator %s: %w", text, err)
		}
	}
	return keys, nil
}

// completeKey looks only among the home's keys, since a stranger could make one that starts like another.
func completeKey(dir home.Home, start string) (bls.PublicKey, error) {
	keys, err := keystore.List(dir.ValidatorDir())
	keys = slices.DeleteFunc(keys, func(key bls.PublicKey) bool { return !strings.HasPrefix(key.String(), start) })
	if len(keys) != 1 {
		return bls.PublicKey{}, cmp.Or(err, fmt.Errorf("%d keys in %s start so; give the whole key", len(keys), dir))
	}
	return keys[0], nil
}

func lines(keys []bls.PublicKey) string {
	texts := make([]string, len(keys))
	for i, key := range keys {
		texts[i] = key.String()
	}
	return strings.Join(texts, "\n")
}

func lookUpValidators(ctx context.Context, dir home.Home, chosen []string) (validators []admin.Validator, err error) {
	keys, err := parseValidators(dir, chosen)
	if err != nil {
		return nil, err
	}
	if len(chosen) == 0 {
		if keys, err = keystore.List(dir.ValidatorDir()); err == nil && len(keys) == 0 {
			err = explainNoKeys(dir)
		}
	}
	if err := cmp.Or(dir.Find(), err); err != nil {
		return nil, err
	}
	return operator.LookUpValidators(ctx, dir, keys)
}

// explainNoKeys must not have a key made in the home of a signer's node, where it would never sign.
func explainNoKeys(dir home.Home) error {
	const withSigner = "name each with --validator and its whole key, which is its file's name in the signer's keys/validators. " +
		"That works here for `larchmont validator status` and `exit`. Make and stake keys in the signer's home"
	if settings, _ := dir.ReadSettings(); settings.Signer.Listen != "" {
		return errors.New("this node's keys are with its signer, so " + withSigner)
	}
	// Flags or the environment may name a signer too. Only this file shows that.
	if _, err := os.Stat(dir.PeerKeyFile(home.SignerPart)); err == nil && !dir.IsSigners() {
		return fmt.Errorf("%s has no validator keys; if they are with a signer, %s. Otherwise run `larchmont validator create`", dir, withSigner)
	}
	return fmt.Errorf("%s has no validator keys; run `larchmont validator create`", dir)
}

// staking is what a deposit, an exit and a stay share: all are transfers that the owner signs.
type staking struct {
	dir          home.Home     // Empty for an owner who runs no node.
	file         *network.File // Nil if that owner trusts another's.
	chainID      wire.Hash
	nodes        *client.Client
	owner        client.Key // Not at hand for a request.
	ownerAddress ledger.Address
	validators   []admin.Validator
	settled      bool // The handoff is.
	deposits     bool // It is no exit or stay.
	again        bool
	saved        savedDeposits
}

func stakingCommand(use, short string, deposits bool, orders func(staking) ([]client.Order, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	var dir *home.Home
	var connect connector
	if deposits {
		dir = homeFlag(cmd)
	} else {
		connect, dir = provingFlags(cmd), homeOrNodeFlag(cmd)
	}
	keyFile := cmd.Flags().String("key", "", "the key file of the owner, who pays the stake and gets it back")
	chosen := cmd.Flags().StringSlice("validator", nil, "a validator's key")
	passwordFlag(cmd)
	var owner ledger.Address
	cmd.Flags().Var(textFlag{&owner, "address"}, "owner", "in place of --key: print requests for this owner to pay from its own wallet")
	cmd.MarkFlagsOneRequired("key", "owner")
	cmd.MarkFlagsMutuallyExclusive("key", "owner")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		s := staking{dir: *dir, deposits: deposits, ownerAddress: owner}
		if s.dir == "" && !deposits {
			s.nodes, err = connect()
		} else {
			err = s.readHome(*keyFile != "")
		}
		if err != nil {
			return err
		}
		if *keyFile == "" {
			return s.request(cmd, *chosen, orders)
		}
		if s.owner, err = readKey(cmd, *keyFile); err != nil {
			return err
		}
		s.ownerAddress = s.owner.Address()
		if deposits {
			if err := dir.CheckUser(); err != nil {
				return err
			}
			release, err := dir.LockDeposits()
			if err != nil {
				return err
			}
			defer release()
			s.again, _ = cmd.Flags().GetBool("again")
			if s.saved, err = readDeposits(*dir, s.chainID); err != nil {
				return err
			}
		}
		if err := s.lookUp(cmd.Context(), *chosen); err != nil {
			return err
		}
		toSend, err := orders(s)
		if err != nil {
			return err
		}
		return s.send(cmd, toSend)
	}
	return cmd
}

// readHome finds the home's network, and its node if anything is to be sent.
func (s *staking) readHome(sends bool) (err error) {
	if s.file, err = home.ReadNetwork(s.dir.NetworkFile()); err != nil {
		return err
	}
	switch s.chainID = s.file.ChainID(); {
	case s.dir.IsSigners() && !s.deposits:
		return operator.ErrSignersHome
	case !sends:
		return nil
	case s.dir.IsSigners():
		return errors.New("a signer's home has no node to send a deposit to; give --owner in place of --key, " +
			"and pay the requests with `larchmont validator pay`")
	}
	node, err := operator.PublicAPI(s.dir)
	if err == nil {
		s.nodes, err = client.New(client.Config{URLs: []string{node.URL}, HTTP: node.HTTP, Network: s.file, TrustNodes: true})
	}
	return err
}

// lookUp asks the home's node where the validators and the handoff stand.
func (s *staking) lookUp(ctx context.Context, chosen []string) error {
	if s.dir == "" {
		return s.lookUpAt(ctx, chosen)
	}
	if s.deposits && len(chosen) > 0 { // Only the key itself can sign its deposit.
		if err := checkHeld(s.dir, chosen); err != nil {
			return err
		}
	}
	node, err := operator.PublicAPI(s.dir)
	if err != nil {
		return err
	}
	if s.validators, err = lookUpValidators(ctx, s.dir, chosen); err != nil {
		return err
	}
	status, err := node.Status(ctx)
	s.settled = status.Phase == rest.PhaseStaked
	return err
}

func (s staking) send(cmd *cobra.Command, orders []client.Order) error {
	nodes := s.nodes
	if err := s.checkFunds(cmd.Context(), nodes, orders); err != nil {
		return err
	}
	transfers, err := s.sign(cmd.Context(), nodes, orders)
	if err != nil {
		return err
	}
	// All are sent before any is awaited, so that they share a block. Each call waits for the node's disk, so they share calls.
	for batch := range slices.Chunk(transfers, rest.BatchTransfersMax) {
		// Settling sends each again, and says what is wrong.
		_ = nodes.AnyNode(cmd.Context(), func(node client.Node) error {
			return node.SubmitBatch(cmd.Context(), batch, 0, false, func(rest.BatchEvent) {})
		})
	}
	for _, transfer := range transfers {
		status, err := awaitOutcome(cmd.Context(), nodes, transfer, stakeRequestTimeout, enoughBeforeHandoff)
		if err := showOutcome(cmd, transfer, outcome{TransferStatus: status}, err, enoughBeforeHandoff); err != nil {
			return err
		}
	}
	return nil
}

// checkFunds is needed because a mined block declines a transfer without a word: no outcome is final yet.
func (s staking) checkFunds(ctx context.Context, nodes *client.Client, orders []client.Order) error {
	account, err := onceServing(ctx, stakeRequestTimeout, func(ctx context.Context) (rest.Account, error) {
		return nodes.Account(ctx, s.owner.Address(), rest.ViewHead)
	})
	if err != nil {
		return err
	}
	left, fee := account.Balance, ledger.Amount(1)
	if s.file != nil {
		fee = s.file.Genesis.MinFee
	}
	for _, order := range orders {
		cost, fits := order.Amount.Add(fee)
		if !fits || cost > left {
			return fmt.Errorf("%s holds %s, which is too little for %d times %s and a fee; nothing was sent", account.Address, account.Balance, len(orders), order.Amount)
		}
		left -= cost
	}
	return nil
}

// onceServing repeats a question while the node is syncing, as it is for a few seconds after `validator create`.
func onceServing[Answer any](ctx context.Context, patience time.Duration, ask func(context.Context) (Answer, error)) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		answer, err := ask(ctx)
		if problem, ok := errors.AsType[*rest.Problem](err); !ok || problem.Code != rest.CodeSyncing {
			return answer, err
		}
		select {
		case <-ctx.Done():
			return answer, err
		case <-time.After(syncingPollInterval):
		}
	}
}

func depositCommand() *cobra.Command {
	var amount ledger.Amount
	var cmd *cobra.Command
	cmd = stakingCommand("deposit --home DIR (--key FILE | --owner ADDRESS)", "Stake each of the home's validators that has no deposit yet", true,
		func(s staking) (orders []client.Order, err error) {
			least := network.DefaultRules().MinStake
			if beacon := s.file.Beacon(); beacon != nil {
				least = max(beacon.MinStake, ledger.DepositMin)
			}
			if amount != 0 && amount < least {
				return nil, fmt.Errorf("the least stake is %s", least)
			}
			password, err := s.dir.Password()
			if err != nil {
				return nil, err
			}
			reader := keystore.Reader{Progress: showKeystoresOpened(cmd)}
			secrets, unopened := reader.Load(s.dir.ValidatorDir(), password, s.dir.SparePasswords()...)
			if unopened != nil && !holdsAll(secrets, s.validators) {
				return nil, unopened
			}
			for _, secret := range secrets {
				key := secret.PublicKey()
				if slices.ContainsFunc(s.validators, func(v admin.Validator) bool { return v.Key == key && v.Stage == operator.StageUnregistered }) {
					memo := bls.DepositMemo(secret, s.chainID, s.ownerAddress)
					orders = append(orders, client.Order{Payee: ledger.StakingAccount, Amount: cmp.Or(amount, least), Memo: memo})
				}
			}
			if len(orders) == 0 {
				return nil, errors.New("the home holds no such key that still needs a deposit; see `larchmont validator status`")
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Staking %s for each of %d validators, from %s.\n",
				orders[0].Amount, len(orders), s.ownerAddress)
			return orders, nil
		})
	cmd.Flags().Var(textFlag{&amount, "amount"}, "amount",
		fmt.Sprintf("the stake of each (default: the least allowed, usually %s)", ledger.DepositMin))
	// It is off because both deposits may apply. Turn it on once you are sure that the first is lost (journal/paying-once.md).
	cmd.Flags().Bool("again", false, "sign another deposit for a key whose last was paid, or is not proved to have failed")
	return cmd
}

func holdsAll(secrets []*bls.SecretKey, validators []admin.Validator) bool {
	held := map[bls.PublicKey]bool{}
	for _, secret := range secrets {
		held[secret.PublicKey()] = true
	}
	return !slices.ContainsFunc(validators, func(v admin.Validator) bool { return !held[v.Key] })
}
