package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// clockErrorMax is the kernel's bound on the error of a clock that no time service has set. timedatectl goes by it too.
const clockErrorMax = 16 * time.Second

func nodeAwaitClockCommand(errorBound func() (time.Duration, error)) *cobra.Command {
	cmd := &cobra.Command{Use: "await-clock", Short: "Wait until a time service has synchronized this machine's clock", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for waited := time.Duration(0); ; waited += time.Second {
			bound, err := errorBound()
			if err != nil {
				return fmt.Errorf("ask the kernel whether the clock is synchronized: %w", err)
			} else if bound < clockErrorMax {
				return show(cmd, map[string]bool{"synchronized": true}, "The clock is synchronized.")
			}
			if waited%time.Minute == 0 {
				fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for a time service, such as chrony, to synchronize the clock; see `timedatectl`.")
			}
			if !await.Sleep(cmd.Context(), time.Second) {
				return cmd.Context().Err()
			}
		}
	}
	return cmd
}
