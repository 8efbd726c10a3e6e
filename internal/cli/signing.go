package cli

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// defaultSigningKey is where `network init` leaves the key of a network that has one signer.
const defaultSigningKey = "network.key"

// signerFlags adds the flags that name a network's signers, and returns what reads them.
func signerFlags(cmd *cobra.Command) func() (network.Signers, error) {
	keys := cmd.Flags().StringArray("signer", nil, "the address of a key that may sign the network file")
	needed := cmd.Flags().Int("needed", 0, "how many of the signers must sign (default: over half)")
	return func() (network.Signers, error) {
		signers := network.Signers{Needed: cmp.Or(*needed, len(*keys)/2+1)}
		for _, text := range *keys {
			key, err := ledger.ParseAddress(text)
			if err != nil {
				return signers, fmt.Errorf("--signer %s: %w", text, err)
			}
			signers.Keys = append(signers.Keys, key)
		}
		return signers, nil
	}
}

// nameFirstSigners completes a chain's first file. If no signer was named, it makes a key beside the file, and signs.
func nameFirstSigners(file *network.File, named func() (network.Signers, error), out string) (note string, err error) {
	if file.Signers, err = named(); err != nil || len(file.Signers.Keys) > 0 {
		return "", err
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It cannot fail.
	key, path := ed25519.NewKeyFromSeed(seed[:]), besideNetwork(out, ".key")
	file.Signers.Keys = []ledger.Address{ledger.AddressOf(key)}
	if err := file.Check(); err != nil {
		return "", err
	}
	if err := home.WriteSecret(path, seed); errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("%s exists, and a key is never replaced; name it with --signer, or choose another --out", path)
	} else if err != nil {
		return "", err
	}
	file.Sign(key)
	return fmt.Sprintf("\nIts only signer is the new key in %s. Without that key the file can never change.", path), nil
}

// draftFlags adds the flags of a command that makes a new revision. It returns what numbers and signs the
// revision, given the keys that nodes hold and the home, which may be empty.
func draftFlags(cmd *cobra.Command) func(*network.File, network.Signers, home.Home) error {
	sequence := cmd.Flags().Uint64("sequence", 0, "the new file's number, if another with the next one has been signed")
	paths := cmd.Flags().StringArray("sign", nil, "a signer's key file to sign with (default: "+
		defaultSigningKey+", here or in the home's keys, if it is a signer's)")
	replaces := cmd.Flags().StringArray("replaces", nil, "another file, or its name, that some homes have installed, and that this one is to replace too")
	passwordFlag(cmd)
	return func(file *network.File, held network.Signers, dir home.Home) error {
		if err := addParents(file, *replaces); err != nil {
			return err
		}
		if *sequence != 0 && *sequence < file.Sequence {
			return fmt.Errorf("--sequence must be at least %d", file.Sequence)
		}
		if *sequence > file.Sequence {
			fmt.Fprintf(cmd.ErrOrStderr(), "This file is not made from any with a number from %d to %d, so it undoes whatever those changed, "+
				"and a home that has one may refuse it: see --replaces.\n",
				file.Sequence, *sequence-1)
		}
		file.Sequence = cmp.Or(*sequence, file.Sequence)
		signers := slices.Concat(held.Keys, file.Signers.Keys)
		for _, path := range *paths {
			if err := signWith(cmd, file, path, signers); err != nil {
				return err
			}
		}
		for _, path := range []string{defaultSigningKey, dir.NetworkKeyFile()} {
			if _, err := os.Stat(path); err == nil && len(*paths) == 0 {
				if err := signWith(cmd, file, path, signers); err != nil && !errors.Is(err, errNoSigner) {
					return err
				}
			}
		}
		return nil
	}
}

// addParents lists other files among a draft's ancestors, given their paths or names, and numbers it above them.
func addParents(draft *network.File, parents []string) error {
	for _, name := range parents {
		if draft.Format != network.Format2 {
			return errors.New("this network's files list no ancestors, so leave out --replaces, and give --sequence")
		}
		if !revisions.IsName(name) {
			parent, err := home.ReadNetwork(name)
			if err != nil {
				return err
			} else if parent.ChainID() != draft.ChainID() {
				return fmt.Errorf("%s is for another chain", name)
			}
			for _, plan := range append(parent.EarlierPlans, parent.Handoff.Plan()) {
				draft.AddEarlierPlan(plan)
			}
			draft.AddAncestors(parent.Ancestors...)
			name = parent.Revision().Name()
		}
		number, _, _ := strings.Cut(name, "-")
		sequence, _ := strconv.ParseUint(number, 10, 64)
		draft.AddAncestors(name)
		draft.Sequence = max(draft.Sequence, sequence+1)
	}
	return nil
}

var errNoSigner = errors.New("is not one of the network file's signers")

func signWith(cmd *cobra.Command, file *network.File, path string, signers []ledger.Address) error {
	key, err := readKey(cmd, path)
	if err != nil {
		return err
	}
	if !slices.Contains(signers, key.Address()) {
		return fmt.Errorf("the key in %s, %s, %w", path, key.Address(), errNoSigner)
	}
	file.Sign(ed25519.PrivateKey(key))
	return nil
}

// signingAdvice says whether nodes that hold those keys would take a revision's signatures, and what comes next.
// If the keys are not known, held is empty, and only the revision's own signers are counted.
func signingAdvice(revision *network.Revision, held network.Signers, path string) (signed bool, advice string) {
	count := func(s network.Signers) int { return s.Count(revision.ChainID(), revision.Notice()) }
	own := revision.Signers()
	advice = fmt.Sprintf("Signatures: %d, of %d needed", count(own), own.Needed)
	sign := "larchmont network sign " + path + " --key KEY"
	if held.Needed > 0 && (held.Needed != own.Needed || !slices.Equal(held.Keys, own.Keys)) {
		sign += " --previous CURRENT_FILE"
		advice += fmt.Sprintf("; from the signers that it replaces: %d, of %d needed", count(held), held.Needed)
	}
	if own.Needed == 0 || count(own) < own.Needed || count(held) < held.Needed {
		return false, advice + ". Pass it to the signers, who each run `" + sign + "`."
	}
	if revision.Notice().Sequence == 1 {
		return true, advice + ". Give it to each operator, who makes a home from it with `larchmont node init`."
	}
	if held.Needed == 0 {
		advice += ". That is enough unless it changes the signers: then the old must sign too, and --previous counts them"
	}
	return true, advice + ". Once one node has it, all hear of it. " +
		"Every operator must run `larchmont network install` on it. Nodes do that by themselves if it only puts the day off, or sets it over a day ahead."
}

// reviseCommand is a command that replaces a file with its next revision, and needs no node.
func reviseCommand(use, short string, change func(previous, file *network.File) (what string, err error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	out := cmd.Flags().String("out", "", "the file to write (default: FILE itself)")
	finish := draftFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		previous, err := home.ReadNetwork(args[0])
		if err != nil {
			return err
		}
		file := previous.Next()
		what, err := change(previous, file)
		if err != nil {
			return err
		}
		if err := finish(file, previous.Signers, ""); err != nil {
			return err
		}
		return writeNetwork(cmd, cmp.Or(*out, args[0]), file, previous.Signers, what)
	}
	return cmd
}

func signersCommand() *cobra.Command {
	var named func() (network.Signers, error)
	cmd := reviseCommand("signers FILE --signer KEY…", "Replace a network file's signers; the old and the new must sign",
		func(_, file *network.File) (what string, err error) {
			file.Signers, err = named()
			return fmt.Sprintf("%d signers", len(file.Signers.Keys)), err
		})
	named = signerFlags(cmd)
	require(cmd, "signer")
	return cmd
}

func signCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "sign FILE --key KEY", Short: "Add your signature to a network file, or gather others'; it needs no node",
		Args: cobra.ExactArgs(1),
	}
	keyFile := cmd.Flags().String("key", "", "a signer's key file")
	copies := cmd.Flags().StringArray("from", nil, "a copy that others have signed, to take signatures from")
	previous := cmd.Flags().String("previous", "", "the file that it replaces, if that names other signers")
	cmd.MarkFlagsOneRequired("key", "from")
	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := home.ReadNetwork(args[0])
		if err != nil {
			return err
		}
		var held network.Signers
		if file.Sequence <= 1 {
			held = file.Signers // It replaces nothing.
		}
		if *previous != "" {
			replaced, err := home.ReadNetwork(*previous)
			if err != nil {
				return err
			}
			held = replaced.Signers
		}
		for _, path := range *copies {
			if err := gatherSignatures(file, path); err != nil {
				return err
			}
		}
		if *keyFile != "" {
			if err := signWith(cmd, file, *keyFile, slices.Concat(held.Keys, file.Signers.Keys)); errors.Is(err, errNoSigner) {
				return fmt.Errorf("%w; if the file replaces it, give the file before with --previous", err)
			} else if err != nil {
				return err
			}
		}
		return writeNetwork(cmd, args[0], file, held, "these settings:\n"+describeNetwork(file))
	}
	return cmd
}

// gatherSignatures adds the valid signatures of another copy of the same revision.
func gatherSignatures(file *network.File, path string) error {
	other, err := home.ReadNetwork(path)
	if err != nil {
		return err
	}
	ours, theirs := file.Revision(), other.Revision()
	if ours.Name() != theirs.Name() {
		return fmt.Errorf("%s is file %s, and not a copy of %s", path, theirs.Name(), ours.Name())
	}
	for _, signature := range other.Signatures {
		if hasSigned(theirs, signature.Key) {
			others := slices.DeleteFunc(file.Signatures, func(s network.Signature) bool { return s.Key == signature.Key })
			file.Signatures = append(others, signature)
		}
	}
	return nil
}

func hasSigned(revision *network.Revision, key ledger.Address) bool {
	return network.Signers{Keys: []ledger.Address{key}}.Count(revision.ChainID(), revision.Notice()) == 1
}

func showNetworkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show (FILE | NAME --home DIR)", Short: "Say what a network file settles, and who has signed it",
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("home", "", "the folder of a node that has heard of the file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := findNetwork(home.Home(*dir), args[0])
		if err != nil {
			return err
		}
		revision := file.Revision()
		answer := map[string]any{"name": revision.Name(), "chain_id": revision.ChainID(), "file": file}
		return show(cmd, answer, "File %s of chain %s:\n%s",
			revision.Name(), revision.ChainID().Short(), describeNetwork(file))
	}
	return cmd
}

func describeEnd(file *network.File) string {
	if rule := handoff.RuleOf(file.Handoff); rule.Armed() {
		return "mining ends at " + rule.String()
	}
	if file.Handoff != nil && file.Handoff.Deserted {
		return "no end of mining is planned, and nodes serve without the validators, who have left"
	}
	return "no end of mining is planned"
}

func describeReplaced(old *network.Replaced) string {
	if old.Redrawn > 0 {
		return fmt.Sprintf("DRAWS beacon genesis %s AGAIN, for good: those who stay keep their keys and deposits", old.Beacon.Short())
	}
	return fmt.Sprintf("REPLACES beacon genesis %s for good, and returns its deposits of %s", old.Beacon.Short(), old.Deposited)
}

func describeRules(rules network.Rules) string {
	span := func(slots uint64, ifNone string) string {
		if slots == 0 {
			return ifNone
		}
		return fmt.Sprintf("%d slots (%.3gd)", slots, float64(slots)*float64(rules.SlotMs)/(24*3_600_000))
	}
	text := fmt.Sprintf("    the rules begin at %s\n"+
		"    a slot is %d ms, and an epoch %d slots\n"+
		"    the least stake: %s\n"+
		"    the wait for a leaver's stake: %s\n"+
		"    the notice of new rules: %s\n",
		rules.Version(), rules.SlotMs, rules.EpochSlots, rules.MinStake, span(rules.WithdrawalDelaySlots, "none"),
		span(rules.NoticeSlots, "the rules never change"))
	if rules.EraSlots != 0 {
		text += fmt.Sprintf("    an era is cut short, as for a test: %d slots\n", rules.EraSlots)
	}
	if rules.SuspensionSlots != 0 {
		text += "    the silence before suspension: " + span(rules.SuspensionSlots, "") + "\n"
	}
	return text
}

// describeNetwork is what a signer or an operator should read before agreeing to a file.
func describeNetwork(file *network.File) string {
	var text strings.Builder
	if file.Handoff == nil {
		text.WriteString("  the old rules\n")
	} else {
		fmt.Fprintf(&text, "  the new rules; %s\n", describeEnd(file))
	}
	if beacon := file.Beacon(); beacon != nil {
		fmt.Fprintf(&text, "  beacon genesis %s: %d validators from block %s, starting %s\n",
			beacon.Hash().Short(), len(beacon.Validators), beacon.DepositBlock, formatTime(beacon.TimeMs))
		if old := file.Handoff.Replaces; old != nil {
			fmt.Fprintf(&text, "    it %s\n", describeReplaced(old))
		}
		text.WriteString(describeRules(beacon.Rules))
	}
	if file.Genesis.NamesState() {
		fmt.Fprintf(&text, "  it began with %s\n", file.Genesis.State)
	}
	for _, old := range file.Predecessors {
		fmt.Fprintf(&text, "  it follows %s\n", old)
	}
	if c := file.Currency; c != nil {
		fmt.Fprintf(&text, "  money is written in %s, with %d decimals: an amount of 1 is %s\n", c.Unit, c.Decimals, c.Format(1))
	}
	for _, server := range file.TimeServers {
		fmt.Fprintf(&text, "  a time server: %s\n", server)
	}
	if len(file.Ancestors) > 0 {
		fmt.Fprintf(&text, "  it replaces only these files: %q\n", file.Ancestors)
	}
	if file.CheckpointLifetimeMs != 0 {
		fmt.Fprintf(&text, "  FOR TEST NETWORKS ONLY: verifiers trust a checkpoint for %s, whatever the withdrawal delay\n",
			file.CheckpointLifetime())
	}
	for _, plan := range file.EarlierPlans {
		if plan != file.Handoff.Plan() { // A revision lists the plan before it even if it keeps that plan.
			fmt.Fprintf(&text, "  an earlier end, which stands only if validators notarize it: %s\n", handoff.RuleFor(plan))
		}
	}
	fmt.Fprintf(&text, "  %d of these keys must sign it, and the next:", file.Signers.Needed)
	revision := file.Revision()
	for _, key := range file.Signers.Keys {
		fmt.Fprintf(&text, "\n    %s", key)
		if hasSigned(revision, key) {
			text.WriteString(" has signed")
		}
	}
	return text.String()
}
