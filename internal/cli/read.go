package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func balanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "balance ADDRESS", Short: "Prove an account's finalized balance", Args: cobra.ExactArgs(1),
		Long: "Prove an account's balance, at a finalized block that is dated after this call. That takes about 3 s.\n\n" +
			"Exit code 3 means that no node has proved one. Before the handoff none can, so it shows the balance\n" +
			"at the head, which is one node's word. With --at head that is enough for exit code 0.",
	}
	connect := freshFlags(cmd)
	at := cmd.Flags().String("at", "", "finalized or head (default: finalized, or head until anything is)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := ledger.ParseAddress(args[0])
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		view, proving := cmp.Or(rest.View(*at), rest.ViewFinalized), nodes.Verifier() != nil
		account, err := nodes.Account(cmd.Context(), address, view)
		var unproved error
		if err != nil && view == rest.ViewFinalized && (proving || errors.Is(err, client.ErrNotFresh)) {
			unproved = exitError{exitNotKnown, fmt.Errorf("no node proves a finalized balance: %w", err)}
		}
		if *at == "" && errors.Is(err, client.ErrNoFinality) {
			account, err = nodes.Account(cmd.Context(), address, rest.ViewHead)
		}
		if err != nil {
			return cmp.Or(unproved, err)
		}
		text := fmt.Sprintf("%s at %s %s of %s", account.Balance, account.Block.View, describe(&account.Block),
			formatTime(account.Block.TimeMs))
		if currency, _ := currencyOf(cmd); currency != nil { // Connecting has reported any error.
			text += ", which is " + currency.Format(account.Balance)
		}
		return errors.Join(show(cmd, account, "%s", text), unproved)
	}
	return cmd
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show where a node stands; exit code 2 if it is syncing, copied or without peers, or a key has a fault or may not finalize yet",
		Args: cobra.NoArgs,
	}
	node := operatorNodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := node()
		if err != nil {
			return err
		}
		status, err := node.Status(cmd.Context())
		if err != nil {
			return unreachable(cmd, err)
		}
		detail, err := node.Handoff(cmd.Context())
		if err != nil {
			return err
		}
		answer := struct {
			rest.Status
			Sync        rest.SyncProgress `json:"sync"`
			Consensus   *rest.Consensus   `json:"consensus"`
			NetworkFile rest.NetworkFile  `json:"network_file"`
			Storage     *rest.Storage     `json:"storage,omitempty"`
			Warning     string            `json:"warning,omitempty"`
			Copy        *rest.Copy        `json:"copy,omitempty"`
		}{status, detail.Sync, detail.Consensus, detail.NetworkFile, detail.Storage, detail.Warning, detail.Copy}
		text := withHome(cmd, describeStatus(status, detail)) + describeStall(cmd.Context(), node, &detail)
		if isStandby(cmd, detail.Consensus) {
			text += "\nstandby    the signer is not serving this node"
		}
		if err := show(cmd, answer, "%s", text); err != nil {
			return err
		}
		switch c := detail.Consensus; {
		case detail.Warning != "" && detail.NetworkFile.Newer != "": // The signed file is proof; peers alone are not.
			return exitError{exitNo, errors.New("the node has missed a network file")}
		case detail.Copy != nil:
			return exitError{exitNo, errors.New("another running node has the same peer id")}
		case status.Syncing:
			return exitError{exitNo, errors.New("the node is syncing")}
		case detail.Isolated != "":
			return exitError{exitNo, errors.New("the engine has no peers")}
		case c != nil && len(c.KeyFaults) > 0:
			return exitError{exitNo, fmt.Errorf("a validator key is %s", c.KeyFaults[0].Fault)}
		case !hasStarted(c) && (c != nil && c.Keys > 0 || status.Rules != rest.RulesLegacy && hasValidators(cmd)):
			return exitError{exitNo, errors.New("the validator keys are offline")}
		case c != nil && c.NotFinalizing != "":
			return exitError{exitNo, errors.New("the validators may not finalize yet: " + c.NotFinalizing)}
		}
		return nil
	}
	return cmd
}

// hasStarted reports whether a consensus process runs, and is past its start. One that fails at each start never is.
func hasStarted(c *rest.Consensus) bool {
	return c != nil && c.Up && c.SyncingCause != string(readiness.Starting)
}

// hasValidators looks in the home, since a consensus process that has not started has not counted its keys.
func hasValidators(cmd *cobra.Command) bool {
	dir, _ := cmd.Flags().GetString("home")
	if dir == "" {
		return false
	}
	keys, _ := keystore.List(home.Home(dir).ValidatorDir())
	return len(keys) > 0
}

// isStandby asks only a node that reports keys which are not in its home, and so has a signer.
func isStandby(cmd *cobra.Command, c *rest.Consensus) bool {
	dir, _ := cmd.Flags().GetString("home")
	return dir != "" && hasStarted(c) && c.Keys > 0 && !hasValidators(cmd) && operator.IsStandby(cmd.Context(), home.Home(dir))
}

// withHome completes the commands that a node advises. Its report is public, and so leaves out the home's path.
func withHome(cmd *cobra.Command, text string) string {
	if dir, _ := cmd.Flags().GetString("home"); dir != "" {
		return strings.ReplaceAll(text, "--home DIR", "--home "+dir)
	}
	return text
}

func describeStatus(status rest.Status, detail rest.Handoff) string {
	var lines []string
	line := func(name, format string, args ...any) {
		lines = append(lines, fmt.Sprintf("%-10s %s", name, fmt.Sprintf(format, args...)))
	}
	if detail.Warning != "" {
		lines = append(lines, "LEFT BEHIND: "+detail.Warning+".")
	}
	line("chain", "%s, on the %s rules", status.ChainID.Short(), status.Rules)
	line("file", "%s", detail.NetworkFile.Installed)
	if advice := detail.NetworkFile.Advice; advice != "" {
		line("WARNING", "%s", advice)
	}
	line("phase", "%s", status.Phase)
	if sync := detail.Sync; status.Syncing {
		line("syncing", "%s; at height %d", sync.Reason, sync.Height)
	} else {
		line("head", "%s", describe(status.Head))
	}
	line("finalized", "%s", describeFinalized(&status))
	if t := status.Terminal; t != nil {
		line("terminal", "block %d (%s), settled: %t", t.Height, t.Hash.Short(), t.Settled)
	} else if status.Threshold != nil {
		line("work", "%s of %s", detail.Work.TotalWork, status.Threshold)
	}
	describePeers(line, &detail.Peers)
	if detail.Isolated != "" {
		line("WARNING", "new transfers are refused: %s", detail.Isolated)
	}
	for _, warning := range detail.ReachWarnings() {
		line("WARNING", "%s", warning)
	}
	if s := detail.Storage; s != nil {
		line("disk", "%s", s)
		if s.Archive && detail.Sync.OldestHeight > 0 {
			line("archive", "still lacks the blocks below height %d", detail.Sync.OldestHeight)
		}
	}

	switch c := detail.Consensus; {
	case status.Rules == rest.RulesLegacy:
	case c == nil || !c.Up:
		line("consensus", "NOT RUNNING; `larchmont node` runs both parts")
	case c.Mismatch != "":
		line("consensus", "%s", c.Mismatch)
	case c.Syncing != "":
		line("consensus", "%s", c.Syncing)
	case c.NotFinalizing != "":
		line("consensus", "slot %d, finalized slot %d; this node may not finalize yet: %s", c.HeadSlot, c.FinalizedSlot, c.NotFinalizing)
	default:
		line("consensus", "slot %d, finalized slot %d; %d of this node's %d keys are voting", c.HeadSlot, c.FinalizedSlot, c.ActiveKeys, c.Keys)
	}
	if c := detail.Consensus; c != nil && c.TotalStake > 0 {
		line("rules", "%s", describeVersions(c))
		if warning := c.Versions.Warning(); warning != "" {
			line("WARNING", "%s", warning)
		}
		if c.Up {
			describeLatency(c, line)
			describeDispute(c, line)
		}
	}
	if c := detail.Consensus; c != nil {
		for _, fault := range c.KeyFaults {
			line(strings.ToUpper(fault.Fault), "%s", operator.DescribeFault(fault))
			line("", "to do: %s", fault.Remedy)
		}
	}
	line("version", "%s", status.Version)
	return strings.Join(lines, "\n")
}

func describeFinalized(status *rest.Status) string {
	if status.Syncing && status.Finalized == nil {
		return "unknown while the node is syncing"
	}
	return describe(status.Finalized)
}

func describeVersions(c *rest.Consensus) string {
	v := c.Versions
	text := fmt.Sprintf("version %d", v.InForce)
	if v.ReadyStake > 0 {
		text += fmt.Sprintf("; %.1f%% of the stake is ready for the next",
			100*float64(v.ReadyStake)/float64(c.TotalStake))
	}
	if v.ReadyStake < v.NeededStake {
		text += fmt.Sprintf(", which needs %.1f%%", 100*float64(v.NeededStake)/float64(c.TotalStake))
	}
	if v.ChangeAtMs != nil {
		text += ", which takes effect as soon as " + formatTime(*v.ChangeAtMs)
	}
	return text
}
