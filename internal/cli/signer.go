package cli

import (
	"cmp"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/signer"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func signerCommand() *cobra.Command {
	cmd := homeCommand(string(home.SignerPart), "Hold validator keys for a node and its standbys",
		func(cmd *cobra.Command, dir home.Home, settings home.Settings, log *slog.Logger) error {
			return consensus.RunSigner(cmd.Context(), consensus.Config{Home: dir, Settings: settings, Logger: log})
		})
	cmd.AddCommand(signerIDCommand())
	return cmd
}

func signerIDCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "id --home DIR", Short: "Print the id by which a signer and its nodes know this home", Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(dir.Find(), dir.FindSettings()); err != nil {
			return err
		}
		seed, err := dir.PeerSeed(home.SignerPart)
		if err != nil {
			return err
		}
		id := signer.Identity(seed).ID()
		return show(cmd, map[string]any{"id": id}, "%s", id)
	}
	return cmd
}
