package cli

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func nodeTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "trust --home DIR --era N", Short: "Vouch for the validators after a halt longer than the withdrawal delay", Args: cobra.NoArgs,
	}
	dir := homeFlag(cmd)
	era := cmd.Flags().Uint64("era", 0, "the era that the network is in now, from people or nodes that you trust, and not from this one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("era") {
			return errors.New("give --era, which is consensus.era in GET /v1/handoff of a node that you trust")
		}
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		if dir.IsSigners() {
			return errors.New("this is a signer's home, where trust has no effect; run this in its nodes' homes")
		}
		file, err := home.ReadNetwork(dir.NetworkFile())
		if err != nil {
			return err
		}
		trust := home.Trust{BeaconID: wire.Hash(beacon.IDOf(file)), Era: beacon.Era(*era), TimeMs: clock.Clock(nil).NowMs()}
		if err := dir.WriteTrust(trust); err != nil {
			return err
		}
		return show(cmd, trust, "If the node knows the validators of era %d, it goes on by itself. If not, it needs a checkpoint too.", *era)
	}
	return cmd
}
