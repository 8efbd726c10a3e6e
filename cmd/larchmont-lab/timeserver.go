package main

import (
	"bufio"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
)

func timeServerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "time-server", Short: "Tell this machine's time on loopback, and print the name for consensus.time_servers", Args: cobra.NoArgs,
		Long: "Tell this machine's time on loopback, and print the name for consensus.time_servers.\nA number on standard input puts it that many milliseconds ahead.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			var aheadMs atomic.Int64
			go func() {
				for input := bufio.NewScanner(cmd.InOrStdin()); input.Scan(); {
					if ms, err := strconv.ParseInt(input.Text(), 10, 64); err == nil {
						aheadMs.Store(ms)
					}
				}
			}()
			server, err := timeserver.StartLocal(clock.Skewed(func() time.Duration { return time.Duration(aheadMs.Load()) * time.Millisecond }))
			if err != nil {
				return err
			}
			defer server.Close()
			fmt.Fprintln(cmd.OutOrStdout(), server.Name)
			<-cmd.Context().Done()
			return nil
		},
	}
}
