package cli

import (
	"fmt"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// stageMeanings say what a block waits for in each stage.
var stageMeanings = map[string]string{
	"interval":     "for the next proposer's turn",
	"arrival":      "for the proposer to build the block, and the network to bring it",
	"transfers":    "for peers to send the transfers that this node lacked",
	"execution":    "for this node's engine",
	"notarization": "for two thirds of the stake to execute the block and vote",
	"finalization": "for their second vote",
	"total":        "from a block's date to its finality",
}

// describeLatency gives `status` its lines on why finality takes as long as it does.
func describeLatency(c *rest.Consensus, line func(name, format string, args ...any)) {
	if l := c.Latency; l.Blocks > 0 {
		line("wait, ms", "%-12s %6s %6s %6s  in the last %d blocks, of which backups made %d", "", "median", "p90", "max", l.Blocks, l.BackupBlocks)
		for _, wait := range l.Stages {
			line("", "%-12s %6d %6d %6d  %s", wait.Stage, wait.MedianMs, wait.P90Ms, wait.MaxMs, stageMeanings[wait.Stage])
		}
	}
	for lag, laggards := range c.Latency.ByLag() {
		var names []string
		for _, key := range laggards.Keys {
			names = append(names, fmt.Sprintf("%.8x…", []byte(key)))
		}
		if more := laggards.Validators - len(names); more > 0 {
			names = append(names, fmt.Sprintf("and %d more, which /v1/validators marks", more))
		}
		if len(names) > 0 {
			line(lag, "%d of %d validators, with %.1f%% of the stake: %s", laggards.Validators, c.Validators,
				100*float64(laggards.Stake)/float64(c.TotalStake), strings.Join(names, " "))
		}
	}
}

// describeDispute gives a remedy only if more than one faulty proposer is behind it.
func describeDispute(c *rest.Consensus, line func(name, format string, args ...any)) {
	if dispute := c.SeriousDispute(); dispute != "" {
		line("DISPUTED", "%s", dispute)
		line("", "to do: %s", rest.DisputeRemedy)
	} else if c.Dispute != nil {
		line("refused", "%s", c.Dispute.Describe(c.TotalStake))
	}
}
