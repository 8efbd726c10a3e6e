package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
)

func validatorListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list --home DIR",
		Short: "Show the blocks, votes and earnings of the home's validators",
		Long: "Show the blocks, votes and earnings of the home's validators, as this node has counted them.\n\n" +
			"BLOCKS are those that became final, and EARNED is their fees. VOTES is the slots in which the node\n" +
			"saw the validator's vote counted, out of those in which it saw anyone's.",
		Args: cobra.NoArgs,
	}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		validators, err := lookUpValidators(cmd.Context(), *dir, nil)
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"validators": validators}, "%s", tabulate(validators))
	}
	return cmd
}

func tabulate(validators []admin.Validator) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VALIDATOR\tSTAGE\tSTAKE\tBLOCKS\tVOTES\tEARNED")
	for _, v := range validators {
		stage, counts := v.Stage, "-\t-\t-"
		switch {
		case v.Slashed:
			stage += ", slashed"
		case v.Stage == "active" && !v.Hosted:
			stage += ", not signing here"
		case v.Stage == "active" && v.OnlineUnknown:
			stage += ", no votes seen from anyone"
		case v.Stage == "active" && !v.Online:
			stage += ", offline"
		}
		if s := v.Score; s != nil {
			counts = fmt.Sprintf("%d\t%d of %d\t%s", s.Blocks, s.SlotsVoted, s.SlotsDue, s.Earned)
		}
		fmt.Fprintf(table, "%.*s…\t%s\t%s\t%s\n", shortKeyDigits, v.Key, stage+asOf(v), v.Stake, counts)
	}
	_ = table.Flush() // A builder cannot fail.
	return strings.TrimSpace(text.String())
}
