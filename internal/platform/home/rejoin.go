package home

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A BlockName is a block's height and at least the start of its hash, as logs and errors write them: 812:3fa1c09e.
type BlockName string

var blockNamePattern = regexp.MustCompile(`^[1-9][0-9]{0,18}:[0-9a-f]{8,64}$`)

// ParseBlockName checks the form of one.
func ParseBlockName(text string) (BlockName, error) {
	if !blockNamePattern.MatchString(text) {
		return "", fmt.Errorf("%.100q names no block; give its height and the start of its hash, as in 812:3fa1c09e", text)
	}
	return BlockName(text), nil
}

// Names reports whether it is a name of that block. The empty one names none.
func (n BlockName) Names(block ledger.Ref) bool {
	return blockNamePattern.MatchString(string(n)) && strings.HasPrefix(fmt.Sprintf("%d:%s", block.Height, block.Hash), string(n))
}

type rejoinNote struct {
	Block BlockName `json:"block"`
}

func (h Home) rejoinFile() string { return h.path("rejoin.json") }

// ReadRejoin returns the invalid block that the operator has let the node pass. It is empty if the file is missing or damaged.
func (h Home) ReadRejoin() BlockName { return readNote[rejoinNote](h.rejoinFile()).Block }

// WriteRejoin replaces the file.
func (h Home) WriteRejoin(block BlockName) error { return writeNote(h.rejoinFile(), rejoinNote{block}) }
