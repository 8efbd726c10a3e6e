package balances

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// An export begins with a line for each chain that the money has been on, oldest first.
const titlePrefix = "exported from "

var (
	// titlePattern allows for the quotation marks and empty cells that a spreadsheet may add.
	titlePattern  = regexp.MustCompile(`(?m)^"?` + titlePrefix + `.*`)
	originPattern = regexp.MustCompile(`^"?` + titlePrefix + `chain ([0-9a-f]{64}) at block (\d+) ([0-9a-f]{64})[",;|\s]*$`)
)

func appendTitle(text []byte, predecessors []network.Predecessor) []byte {
	for _, old := range predecessors {
		text = fmt.Appendf(text, "%s%s\n", titlePrefix, old)
	}
	return text
}

// takeTitle reads those lines from the start of a CSV, and leaves them empty. Their hashes would pass for accounts.
func takeTitle(start *block) (predecessors []network.Predecessor, _ error) {
	for _, line := range titlePattern.FindAll(start.text, -1) {
		var old network.Predecessor
		fields := originPattern.FindSubmatch(line)
		if fields == nil {
			return nil, fmt.Errorf("the line %.200q is damaged; export again", line)
		}
		height, err := strconv.ParseUint(string(fields[2]), 10, 64)
		if old.Block.Height = height; err != nil || old.ChainID.UnmarshalText(fields[1]) != nil || old.Block.Hash.UnmarshalText(fields[3]) != nil {
			return nil, fmt.Errorf("the line %.200q is damaged; export again", line)
		}
		predecessors = append(predecessors, old)
	}
	start.text = append(start.text[:0], titlePattern.ReplaceAll(start.text, nil)...)
	return predecessors, nil
}
