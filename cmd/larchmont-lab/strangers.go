package main

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
)

// strangersCommand is how a rehearsal starts the attackers of the fault `strangers`.
func strangersCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "strangers CONFIG",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var config strangers.Config
			text, err := os.ReadFile(args[0])
			if err == nil {
				err = json.Unmarshal(text, &config)
			}
			if err != nil {
				return err
			}
			lines := json.NewEncoder(cmd.OutOrStdout())
			return strangers.Run(cmd.Context(), config, func(deed strangers.Deed) { _ = lines.Encode(deed) })
		},
	}
}
