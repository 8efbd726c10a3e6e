package rest

import "github.com/larchmont-pay/larchmont/protocol/ledger"

// RunContentType is the media type of a [Run], which is sent in SSZ.
const RunContentType = "application/octet-stream"

// RunBlocksMax is the most blocks in a [Run]. The tag there repeats it.
const RunBlocksMax = 1024

// Run answers GET /v1/ledger: consecutive finalized blocks, whole. Proof shows that the last is final,
// each header names the one before it, and each commits to its body. So a reader who checks those
// three things knows that nothing in these blocks was invented, altered or left out.
type Run struct {
	Blocks []ledger.Block `ssz-max:"1024"`
	Proof  []byte         `ssz-max:"1048576"` // Empty if there are no blocks.
}
