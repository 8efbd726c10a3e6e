// Package twin holds the error with which a node stops on finding a twin: another node that runs one of its
// validator keys. The driver finds twins by their votes, and package aggregation by their host records.
package twin

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Error names the keys that this node must leave to the twin.
type Error struct {
	Keys []bls.PublicKey
	// Proof says what the twin was seen to do.
	Proof string
	// Record is the twin's host record, if that is what showed it. A remote signer verifies it.
	Record *directory.Record
}

func (e *Error) Error() string {
	return fmt.Sprintf("another node is running %d of this node's validator keys: %s", len(e.Keys), e.Proof)
}

// ByRecord returns the error for those of a node's keys that a twin's host record names.
func ByRecord(keys []bls.PublicKey, record *directory.Record) *Error {
	return &Error{
		Keys:  bls.Among(keys, record.Claim.Keys),
		Proof: fmt.Sprintf("it answered this node's host record, from %q", record.Claim.Address), Record: record,
	}
}
