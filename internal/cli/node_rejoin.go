package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func nodeRejoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rejoin --home DIR --block HEIGHT:HASH", Short: "Let a halted node pass a final block that it finds invalid", Args: cobra.NoArgs,
		Long: "Let a halted node pass a final block that it finds invalid. From its next start it takes the balances after that block\n" +
			"from a snapshot, on the word of two thirds of the stake, and gives up its history from before the snapshot's last hour.\n\n" +
			"The block may have moved money wrongly, so first learn from other operators why releases disagreed on it.",
	}
	dir := homeFlag(cmd)
	name := cmd.Flags().String("block", "", "the invalid block, as the error in `larchmont status` names it")
	require(cmd, "block")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		block, err := home.ParseBlockName(*name)
		if err := cmp.Or(err, dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		if dir.IsSigners() {
			return errors.New("this is a signer's home, which has no chain; run this in its nodes' homes")
		}
		if err := dir.WriteRejoin(block); err != nil {
			return err
		}
		return show(cmd, map[string]any{"block": block},
			"Now restart the node. If it still finds block %s invalid, it takes a later snapshot, and otherwise nothing changes.", block)
	}
	return cmd
}
