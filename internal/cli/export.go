package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/balances"
)

// relaunchLimits are argued in journal/losing-a-third.md.
const relaunchLimits = `If a new network is to begin from this, mind its limits:
- Another node may have finalized a later block. Ask every operator, and take the highest, once several get its root.
- If only nodes that are gone saw the last blocks become final, their payments are undone, though receipts may prove them.
- Payments that were not final are left out, and no receipt or history carries over. Keep this home running, without its validators, so that payers can learn what was paid.
- Nothing ends the old chain. If two thirds of its stake ever run again, it finalizes beside the new one. Stop its validators for good.
- Anyone can launch a network from an export, and only people's agreement makes one of them the money.
- Every stake goes back to its owner at once, absent or not, so an offence that is not yet convicted costs nothing.`

func nodeExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export FILE --home DIR",
		Short: "Write the finalized balances to a new CSV, or to -, with every stake back at its owner; a new network can begin from it",
		Args:  cobra.ExactArgs(1),
	}
	dir := homeFlag(cmd)
	height := cmd.Flags().Uint64("height", 0, "a recent finalized block, to compare with another node's export (default: the last)")
	handoffIn := cmd.Flags().Duration("handoff-in", 30*24*time.Hour, "how soon a new chain could hand off; the holds that lapse before then are listed")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		bar := newStageBar(cmd.ErrOrStderr())
		var exported *balances.Exported
		lapsing := &balances.LapsingHolds{BeforeMs: uint64(time.Now().Add(max(*handoffIn, 0)).UnixMilli())}
		export := func(out io.Writer) (err error) {
			exported, err = balances.Export(cmd.Context(), balances.Source{
				Home: *dir, Height: *height, Lapsing: lapsing,
				Logger:  slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})),
				Written: func(done, total uint64) { bar.show("writing", done, total, "accounts") },
			}, out)
			return err
		}
		if args[0] == standardStream {
			out := cmd.OutOrStdout()
			cmd.SetOut(cmd.ErrOrStderr())
			err = export(out)
		} else if err = refuseExisting(args[0]); err == nil {
			err = writeLargeFile(args[0], export)
		}
		if bar.clear(); err != nil {
			return err
		}
		answer := struct {
			*balances.Exported
			Lapsing *balances.LapsingHolds `json:"lapsing"`
			Limits  string                 `json:"limits"`
		}{exported, lapsing, relaunchLimits}
		return show(cmd, answer, "exported finalized block %d, %s, of %s, on chain %s:\n%s.\nOf that, %s comes from stakes and from %d waiting deposits.\n\n%s\n\n%s",
			exported.Block.Height, exported.Block.Hash, formatTime(exported.TimeMs), exported.ChainID,
			exported.State, exported.Returned, exported.WaitingDeposits, describeLapsing(lapsing), relaunchLimits)
	}
	return cmd
}

func describeLapsing(lapsing *balances.LapsingHolds) string {
	var text strings.Builder
	fmt.Fprintf(&text, "A new chain captures no hold until its handoff. Of the holds opened from block %d on, %d are open, and return to their owners "+
		"unless it hands off before their deadlines (listed up to %s).", lapsing.FromHeight, len(lapsing.Holds), formatTime(lapsing.BeforeMs))
	for _, hold := range lapsing.Holds {
		fmt.Fprintf(&text, "\n  %s: %s from %s for %s, reference %x", formatTime(hold.DeadlineMs), hold.Amount, hold.Owner, hold.Taker, hold.Reference[:])
	}
	return text.String()
}
