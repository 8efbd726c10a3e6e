package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
)

func timeServerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "time-server", Short: "Tell this machine's time on loopback, and print the name for consensus.time_servers", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := timeserver.StartLocal(nil)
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
