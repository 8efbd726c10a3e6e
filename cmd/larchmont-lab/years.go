package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
)

func simulateYearsCommand() *cobra.Command {
	var years consensus.Years
	cmd := &cobra.Command{
		Use:   "years " + strings.Join(consensus.Stories(), "|"),
		Short: "Play a cut, a change of the rules or years of lost stake, with short days; exit 1 on a broken promise",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			years.Story = args[0]
			o, err := consensus.PlayYears(years)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(),
				"%.1f days, %d eras, %d signs of life; longest stall %d slots\n",
				o.Days, o.Eras, o.Counts["signs of life"], o.StallSlots)
			if o.Broken != nil {
				return errors.New("BROKEN " + o.Broken.Error())
			}
			return nil
		},
	}
	cmd.Flags().Uint64Var(&years.Seed, "seed", 1, "the seed")
	cmd.Flags().StringVar(&years.Attack, "attack", "ambush", "how the attackers behave, as for `simulate waits`")
	// The control shows that the story can fail. It is off because it breaks a promise on purpose. Turn it on
	// after changing a story or its checks (journal/simulator-under-the-newest-rules.md).
	cmd.Flags().BoolVar(&years.Control, "control", false, "play the story's control, which must break a promise")
	return cmd
}
