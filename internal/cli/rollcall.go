package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// rollRowsShown is how many rows of each table the text has. Laggards go on until enough stake would be ready with them.
const rollRowsShown = 10

const neverHeard, notSaid = "never heard", "not said"

func rollCallCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "roll-call", Short: "Show the stake by network file, release and owner, and whom to call", Args: cobra.NoArgs}
	node := operatorNodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := node()
		if err != nil {
			return err
		}
		call, err := node.RollCall(cmd.Context())
		if _, refused := errors.AsType[*rest.Problem](err); refused {
			return err
		} else if err != nil {
			return unreachable(cmd, err)
		}
		return show(cmd, call, "%s", describeRollCall(&call))
	}
	return cmd
}

func describeRollCall(call *rest.RollCall) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s of the stake is ready for file %s; %.0f%% is wanted.\n",
		shareOf(call, call.ReadyStake), call.WantedFile, 100*operator.SafeOnlineShare)
	if !call.VotesHeard {
		text.WriteString("No votes are heard: the beacon chain has not started, or a third of the stake or less is voting. So nobody is called absent.\n")
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	shares := func(title, unnamed string, list []rest.RollShare) {
		fmt.Fprintf(table, "\nSTAKE\tREADY\tVALIDATORS\t%s\n", title)
		for _, s := range list[:min(len(list), rollRowsShown)] {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", shareOf(call, s.Stake), shareOf(call, s.ReadyStake), s.Validators, cmp.Or(rollcall.Printable(s.Name), unnamed))
		}
		describeRest(table, len(list)-rollRowsShown)
	}
	shares("FILE", neverHeard, call.ByFile)
	shares("RELEASE", notSaid, call.ByRelease)
	shares("OWNER", "", call.ByOwner)
	if len(call.Laggards) > 0 {
		fmt.Fprint(table, "\nThe largest laggards. Each wrote its own release and contact, so trust neither.\n")
		fmt.Fprint(table, "STAKE\tWITH IT\tWHY\tOWNER\tRELEASE\tCONTACT\n")
	}
	ready := call.ReadyStake
	for i, g := range call.Laggards {
		if i >= rollRowsShown && float64(ready) >= operator.SafeOnlineShare*float64(call.TotalStake) {
			describeRest(table, len(call.Laggards)-i)
			break
		}
		ready += g.Stake
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", shareOf(call, g.Stake), shareOf(call, ready), whyLagging(call, &g), g.Owner,
			cmp.Or(rollcall.Printable(g.Release), notSaid), cmp.Or(rollcall.Printable(g.Contact), notSaid))
	}
	_ = table.Flush() // It writes to memory.
	return strings.TrimSuffix(text.String(), "\n")
}

func describeRest(table *tabwriter.Writer, more int) {
	if more > 0 {
		fmt.Fprintf(table, "and %d more, which --json lists\n", more)
	}
}

func whyLagging(call *rest.RollCall, g *rest.RollGroup) string {
	switch {
	case g.File == "":
		return neverHeard
	case g.File == call.WantedFile:
		return "absent"
	case g.Absent:
		return "absent, on " + rollcall.Printable(g.File)
	}
	return "on " + rollcall.Printable(g.File)
}

func shareOf(call *rest.RollCall, stake ledger.Amount) string {
	return fmt.Sprintf("%.1f%%", 100*float64(stake)/float64(max(call.TotalStake, 1)))
}

// describeStall gives `status` a line on how the stake is divided, if finality is overdue and the roll call shows a division.
func describeStall(ctx context.Context, node client.Node, detail *rest.Handoff) string {
	if c := detail.Consensus; c == nil || !c.Up || detail.Phase != rest.PhaseHandoff && c.Slot <= c.FinalizedSlot+operator.FinalityLagSlotsMax {
		return ""
	}
	call, err := node.RollCall(ctx)
	if err != nil { // An earlier release has none.
		return ""
	}
	var divisions []string
	if len(call.Laggards) > 0 {
		divisions = append(divisions, fmt.Sprintf("%s of the stake is absent or lacks file %s", shareOf(&call, call.TotalStake-call.ReadyStake), call.WantedFile))
	}
	if len(call.ByRelease) > 1 {
		divisions = append(divisions, shareOf(&call, call.TotalStake-call.ByRelease[0].Stake)+" of the stake names another release than the commonest")
	}
	if len(divisions) == 0 {
		return ""
	}
	return "\nroll call  " + strings.Join(divisions, ", and ") + "; see `larchmont handoff roll-call`"
}
