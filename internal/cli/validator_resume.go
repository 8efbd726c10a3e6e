package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// typingMax is how far the clock may differ from the time that the operator has read and typed.
const typingMax = 35 * time.Second

func validatorResumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resume --home DIR --now TIME", Short: "Vouch for the clock after a mass reboot or jump, when no time server does", Args: cobra.NoArgs,
	}
	dir := homeFlag(cmd)
	told := cmd.Flags().String("now", "", "the time, as 2027-01-31T14:05:00Z, read from something other than this machine or its time service")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		at, err := time.Parse(time.RFC3339, *told)
		if err != nil {
			return fmt.Errorf("--now: %w", err)
		}
		now := clock.Clock(nil).Read()
		if off := now.Wall.Sub(at); off.Abs() > typingMax {
			return fmt.Errorf("this machine's clock differs from that time by %v; put it right, and the node resumes by itself", off.Round(time.Second))
		}
		agreed := home.AgreedClock{Boot: clock.Uptime(clock.SystemUptime).Boot(now.Wall), TimeMs: now.WallMs()}
		if err := dir.WriteAgreedClock(agreed); err != nil {
			return err
		}
		return show(cmd, agreed, "Now restart the consensus process. Once over a third of the stake has done this, the rest follows.")
	}
	return cmd
}
