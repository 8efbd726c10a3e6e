package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "network", Short: "Make the network file, and take it toward the handoff"}
	cmd.AddCommand(networkInitCommand(), networkUpgradeCommand(), beaconGenesisCommand(),
		signersCommand(), timeServersCommand(), signCommand(), showNetworkCommand(), installCommand())
	return cmd
}

func networkInitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "init (--balances FILE | --account ADDRESS=BALANCE…)", Short: "Write the network file of a new chain, on the old rules", Args: cobra.NoArgs}
	genesis := network.Genesis{MinFee: 1}
	flags := cmd.Flags()
	out := flags.String("out", "network.json", "the file to write")
	accounts := flags.StringArray("account", nil, "an opening balance, as ADDRESS=BALANCE")
	blockTime := flags.Duration("block-time", 2*time.Second, "the mean time that the miners take to find a block")
	flags.Uint64Var((*uint64)(&genesis.Difficulty), "difficulty", 10_000, "the first difficulty: all miners' hashes in one block time")
	flags.Var(textFlag{&genesis.MinFee, "amount"}, "min-fee", "the least fee (default 1)")
	flags.Uint64Var(&genesis.Filler.Count, "filler", 0, "add this many ownerless accounts, to test with state of real size")
	var currency network.Currency
	flags.StringVar(&currency.Unit, "unit", "", "what people call the money, such as LAR")
	flags.Uint8Var(&currency.Decimals, "decimals", 0, "how many decimals the unit has")
	signers, timeServers := signerFlags(cmd), timeServerFlag(cmd)
	csv := flags.String("balances", "", "a CSV of addresses and their opening balances, of any size, or - for standard input")
	flags.Var(textFlag{&genesis.State.Root, "hash"}, "root", "refuse --balances unless they have this root, as the export printed it")
	flags.Var(textFlag{&genesis.State.Supply, "amount"}, "supply", "refuse --balances unless they add up to this")
	// It is off because payers' tools then pay again what the old chain paid. Turn it on for a test copy (journal/relaunching-pays-once.md).
	flags.Bool("no-predecessor", false, "do not name the chain that --balances was exported from")
	cmd.MarkFlagsOneRequired("account", "balances")
	for _, flag := range []string{"balances", "root", "supply"} {
		cmd.MarkFlagsMutuallyExclusive("account", flag)
	}
	cmd.MarkFlagsMutuallyExclusive("filler", "balances")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if _, err := os.Stat(*out); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s exists, and may be a running chain's; choose another --out", *out)
		}
		genesis.BlockTimeMs = uint64(max(blockTime.Milliseconds(), 0))
		if genesis.Filler.Count > 0 {
			genesis.Filler.Balance = 1
		}
		if genesis.Accounts, err = parseAccounts(*accounts); err != nil {
			return err
		}
		file, what := &network.File{Format: network.Format2, Sequence: 1, TimeServers: *timeServers, Genesis: genesis}, "the old rules"
		if currency != (network.Currency{}) {
			file.Currency = &currency
		}
		if *csv != "" {
			if err := nameState(cmd, file, *csv, *out, signers); err != nil {
				return err
			}
			what += fmt.Sprintf("\nIt names %s.\nThose are in %s: publish it too.", file.Genesis.State, besideNetwork(*out, ".state"))
			for _, old := range file.Predecessors {
				what += fmt.Sprintf("\nIt follows %s.", old)
			}
		}
		file.Genesis.TimeMs = uint64(time.Now().UnixMilli())
		note, err := nameFirstSigners(file, signers, *out)
		if err != nil {
			return err
		}
		return writeNetwork(cmd, *out, file, file.Signers, what+note)
	}
	return cmd
}

func parseAccounts(flags []string) (accounts []network.Account, _ error) {
	for _, text := range flags {
		var account network.Account
		address, balance, _ := strings.Cut(text, "=")
		if err := cmp.Or(account.Address.UnmarshalText([]byte(address)), account.Balance.UnmarshalText([]byte(balance))); err != nil {
			return nil, fmt.Errorf("--account %s: %w", text, err)
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

// nameState imports a CSV, and names it in a file whose state is so far only what the flags expect. That can take
// minutes, so whatever else could fail is tried first.
func nameState(cmd *cobra.Command, file *network.File, csv, out string, signers func() (network.Signers, error)) (err error) {
	trial, path := *file, besideNetwork(out, ".state")
	trial.Genesis.State = network.State{}
	if trial.Signers, err = signers(); err == nil && len(trial.Signers.Keys) == 0 {
		trial.Signers, err = network.Signers{}, refuseExisting(besideNetwork(out, ".key"))
	}
	if err := cmp.Or(err, trial.Check(), refuseExisting(path)); err != nil {
		return err
	}
	file.Genesis.State, err = importBalances(cmd, csv, path, file)
	return err
}

func networkUpgradeCommand() *cobra.Command {
	return reviseCommand("upgrade FILE", "Put a network file on the new rules, with nothing scheduled yet",
		func(_, file *network.File) (string, error) {
			if file.Handoff != nil {
				return "", errors.New("that file is on the new rules already")
			}
			file.Handoff = &network.Handoff{}
			return "the new rules", nil
		})
}

func beaconGenesisCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "beacon-genesis --home DIR --out FILE", Short: "Derive the beacon chain's genesis from the deposits on a running node's chain", Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	plan := operator.BeaconPlan{Rules: network.DefaultRules()}
	flags := cmd.Flags()
	out := flags.String("out", "", "the file to write. Read it before you install it: once a day is planned, only a deserted beacon genesis can be replaced")
	flags.Uint64Var(&plan.Depth, "depth", 1000, "count deposits up to the block this far below the head")
	flags.DurationVar(&plan.StartIn, "start-in", 24*time.Hour, "when slot 0 begins; leave time for every operator to take the file")
	slot := flags.Duration("slot", time.Duration(plan.Rules.SlotMs)*time.Millisecond, "the length of a slot")
	flags.Uint64Var(&plan.Rules.EpochSlots, "epoch-slots", plan.Rules.EpochSlots, "slots in an epoch")
	flags.Uint64Var((*uint64)(&plan.Rules.MinStake), "min-stake", uint64(plan.Rules.MinStake), "the smallest deposit that makes a validator; the ledger takes none below the default")
	flags.Uint64Var(&plan.Rules.WithdrawalDelaySlots, "withdrawal-delay-slots", plan.Rules.WithdrawalDelaySlots, "slots from leaving to being paid out")
	// [network.Rules] says what this gains, why it is off and when to turn it on.
	flags.Uint64Var(&plan.Rules.EraSlots, "era-slots", 0, "slots in an era, for a test network (default 256 epochs)")
	flags.Uint64Var(&plan.Rules.NoticeSlots, "notice-slots", plan.Rules.NoticeSlots,
		"slots from 90% of the stake being ready for new rules until they take effect; 0 keeps the first rules for ever")
	finish := draftFlags(cmd)
	require(cmd, "out")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		plan.Rules.SlotMs = uint64(max(slot.Milliseconds(), 0))
		plan.Overrule = namesSequence(cmd)
		before, err := home.ReadNetwork(dir.NetworkFile())
		if err != nil {
			return err
		}
		if old := before.Beacon(); old != nil && !before.Handoff.Deserted {
			keepRules(cmd, &plan.Rules, old.Rules)
		}
		file, late, err := operator.WithBeaconGenesis(cmd.Context(), *dir, plan)
		if err != nil {
			return err
		}
		if err := finish(file, file.Signers, *dir); err != nil {
			return err
		}
		beacon := file.Beacon()
		what := fmt.Sprintf("a beacon chain of %d validators from block %s, starting %s", len(beacon.Validators), beacon.DepositBlock, formatTime(beacon.TimeMs))
		if old := file.Handoff.Replaces; old != nil {
			what += fmt.Sprintf("\nIt %s.%s %d payers are refunded after the handoff.", describeReplaced(old), describeLeftOut(before, file), len(beacon.Refunds))
		} else if len(beacon.Refunds) > 0 {
			what += fmt.Sprintf("\n%d payers have deposits that were faulty, or lost their seats to larger ones, and are refunded after the handoff.", len(beacon.Refunds))
		}
		if late > 0 {
			what += fmt.Sprintf("\n%d more deposited above that block, and could join only after the handoff. To have them, run this again later.", late)
		}
		return writeNetwork(cmd, *out, file, file.Signers, what)
	}
	return cmd
}

// keepRules gives a genesis that is drawn again the old one's constants, but for those that flags name.
func keepRules(cmd *cobra.Command, rules *network.Rules, old network.Rules) {
	for flag, field := range map[string]struct {
		to   *uint64
		from uint64
	}{
		"slot": {&rules.SlotMs, old.SlotMs}, "epoch-slots": {&rules.EpochSlots, old.EpochSlots},
		"min-stake": {(*uint64)(&rules.MinStake), uint64(old.MinStake)}, "era-slots": {&rules.EraSlots, old.EraSlots},
		"withdrawal-delay-slots": {&rules.WithdrawalDelaySlots, old.WithdrawalDelaySlots}, "notice-slots": {&rules.NoticeSlots, old.NoticeSlots},
	} {
		if !cmd.Flags().Changed(flag) {
			*field.to = field.from
		}
	}
}

// describeLeftOut is empty unless a file draws the beacon genesis of the one before again.
func describeLeftOut(before, file *network.File) string {
	if !file.Handoff.Redraws(before.Handoff) {
		return ""
	}
	seated := map[bls.PublicKey]bool{}
	for _, v := range file.Beacon().Validators {
		seated[v.Key] = true
	}
	var count int
	var stake, total ledger.Amount
	for _, v := range before.Beacon().Validators {
		if total += v.Stake; !seated[v.Key] {
			count, stake = count+1, stake+v.Stake
		}
	}
	return fmt.Sprintf("\nIt leaves out %d validators, with %.1f%% of the stake. Nodes refuse it if they have heard those in the last day.", count, 100*float64(stake)/float64(total))
}

func installCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install (FILE | NAME) --home DIR",
		Short: "Give a node a newer signed network file, or name one that it has heard of, and see that it takes it",
		Args:  cobra.ExactArgs(1),
	}
	dir := homeFlag(cmd)
	// This lets signers go back on a file. It is off because a draft from an old file does the same by mistake.
	// Turn it on when they say that they mean it: journal/bugs/network-a-draft-from-an-old-file.md.
	undo := cmd.Flags().Bool("undo", false, "take a file of the first format although it brings back an earlier plan or earlier signers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := findNetwork(*dir, args[0])
		if err != nil {
			return err
		}
		install := operator.Install
		if *undo {
			install = operator.InstallUndoing
		}
		taken, err := install(cmd.Context(), *dir, file)
		if err != nil {
			return err
		}
		name, text := file.Revision().Name(), "The node has taken file %s (%s)."
		if !taken && dir.IsSigners() {
			text = "File %s (%s) is in this signer's home. The signer reads it by itself; install it on its nodes too."
		} else if !taken {
			text = "The node is not running, so it has not taken file %s (%s) yet. It will check it when it starts."
		}
		answer := map[string]any{"name": name, "handoff_digest": file.Handoff.Digest(), "taken": taken}
		return show(cmd, answer, text, name, describeEnd(file))
	}
	return cmd
}

// findNetwork reads a network file by its path, or by its name among those that a home keeps.
func findNetwork(dir home.Home, pathOrName string) (*network.File, error) {
	if dir != "" && revisions.IsName(pathOrName) {
		return operator.Kept(dir, pathOrName)
	}
	return home.ReadNetwork(pathOrName)
}

// saveDraft replaces nothing but a network file of the same chain that is no newer. A mistyped --out may name a key.
func saveDraft(path string, file *network.File) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		if held, err := home.ReadNetwork(path); err != nil || held.ChainID() != file.ChainID() {
			return fmt.Errorf("%s exists, and is not a network file of this chain; choose another --out", path)
		} else if held.Sequence > file.Sequence {
			return fmt.Errorf("%s holds file %d, and this one, number %d, was made from an older; "+
				"make it from the newest file, or choose another --out", path, held.Sequence, file.Sequence)
		}
	}
	return home.WriteNetwork(path, file)
}

// writeNetwork saves a revision, and says whether it has the signatures that nodes which hold those keys need.
func writeNetwork(cmd *cobra.Command, path string, file *network.File, held network.Signers, what string) error {
	if err := saveDraft(path, file); err != nil {
		return err
	}
	revision := file.Revision()
	signed, advice := signingAdvice(revision, held, path)
	answer := map[string]any{
		"file": path, "name": revision.Name(), "signed": signed,
		"chain_id": revision.ChainID(), "handoff_digest": file.Handoff.Digest(),
	}
	if file.Genesis.NamesState() {
		answer["state"] = file.Genesis.State
	}
	if signed && held.Needed == 0 {
		answer["signed"] = nil // Nodes may hold other keys than the file's own.
	}
	return show(cmd, answer, "wrote %s: file %s of chain %s, with %s\n%s",
		path, revision.Name(), revision.ChainID().Short(), what, advice)
}

// namesSequence reports whether a command with [draftFlags] was given the new file's number.
func namesSequence(cmd *cobra.Command) bool {
	sequence, err := cmd.Flags().GetUint64("sequence")
	return err == nil && sequence != 0
}
