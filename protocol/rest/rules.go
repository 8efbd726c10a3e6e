package rest

import (
	"fmt"
	"mime"
	"strconv"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A program that reads whole blocks acts on what it does not find there: the first release's refund pays unless it sees
// an earlier one, and it cannot see a refund step. So a reader says which rules it knows, and is given no block of later ones.

// AcceptRules is the Accept header of a reader that knows all the rules that this program does.
func AcceptRules() string { return fmt.Sprintf("*/*; rules=%d", ledger.NewestVersion.Number()) }

// CheckReader refuses a block of that version to a caller with that Accept header. One that names no rules knows the first release's.
func CheckReader(accept string, block ledger.Version) error {
	_, parameters, _ := mime.ParseMediaType(accept) // What cannot be read names no rules.
	known, _ := strconv.ParseUint(parameters["rules"], 10, 32)
	if !block.HasBundles() || uint64(block.Number()) <= known {
		return nil
	}
	return NewProblem(CodeMalformed, "these blocks follow %s of the rules, which an older program would misread; upgrade it, "+
		"or if it knows them, have it send Accept: */*; rules=%d", block, block.Number())
}
