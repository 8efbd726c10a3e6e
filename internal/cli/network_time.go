package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func timeServerFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("time-server", nil, "an NTS server that vouches for validators' clocks, as HOST[:PORT]; name three or more")
}

func timeServersCommand() *cobra.Command {
	var cmd *cobra.Command
	var names *[]string
	var url string
	cmd = reviseCommand("time-servers FILE --time-server HOST…", "Replace a network file's time servers",
		func(previous, file *network.File) (string, error) {
			if file.Format != network.Format2 {
				inForce, err := versionInForce(cmd, file, url)
				if err == nil {
					err = file.BeginFormat2(previous.Revision().Name(), inForce)
				}
				if err != nil {
					return "", err
				}
			}
			file.TimeServers = *names
			return "the time servers " + strings.Join(*names, ", "), nil
		})
	names = timeServerFlag(cmd)
	cmd.Flags().StringVar(&url, "node", "", "a node's URL, to show that version 4 is in force, if an earlier release began the network")
	require(cmd, "time-server")
	return cmd
}

// versionInForce asks the node only if the file cannot tell.
func versionInForce(cmd *cobra.Command, file *network.File, url string) (ledger.Version, error) {
	numbered := func(number uint32) ledger.Version { return ledger.Version(max(number, 1) - 1) }
	if beacon := file.Beacon(); beacon == nil {
		return 0, nil
	} else if first := numbered(beacon.FirstVersion); first.AllowsSecondFileFormat() {
		return first, nil
	} else if url == "" {
		return 0, errors.New("only a chain on version 4 can name time servers in its file; give --node, to show that this one is")
	}
	node := client.Node{URL: url}
	status, err := node.Status(cmd.Context())
	if err != nil {
		return 0, err
	} else if status.ChainID != file.ChainID() {
		return 0, fmt.Errorf("%s follows another chain, %s", url, status.ChainID.Short())
	}
	state, err := node.Handoff(cmd.Context())
	if err != nil || state.Consensus == nil {
		return 0, cmp.Or(err, fmt.Errorf("%s runs no consensus process, so it cannot tell", url))
	}
	return numbered(state.Consensus.Versions.InForce), nil
}
