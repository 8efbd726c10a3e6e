package ledger

import "strconv"

// Version numbers the rules by which blocks are valid. It is encoded as the count of changes so far,
// so the first rules are the zero value. Show people [Version.Number].
//
// The validators change it, one step at a time, with the first block of an era (rule 18, "Versions",
// of docs/consensus.md). That era's set names it, and so does the header of each of its payloads.
type Version uint32

const (
	// Version1 is the rules that every chain begins with, and those of every work block.
	Version1 Version = iota
	// Version2 lowers the minimum fee to a tenth of the genesis's.
	Version2

	// NewestVersion is the last that this program knows.
	NewestVersion = Version2
)

// Number is the version as people count it, from 1.
func (v Version) Number() uint32 { return uint32(v) + 1 }

func (v Version) String() string { return "version " + strconv.FormatUint(uint64(v)+1, 10) }

// MinFee returns the least fee under these rules, given the genesis's. It rounds up, so that no
// change makes transfers free.
//
// The TypeScript SDK repeats this in receipt/verifier.ts. A version may only lower the fee: refunds and transfers
// that are signed offline pay the genesis's, and mempools keep what they took under the old rules.
func (v Version) MinFee(genesis Amount) Amount {
	if v < Version2 || genesis == 0 {
		return genesis
	}
	return (genesis-1)/10 + 1
}
