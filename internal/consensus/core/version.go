package core

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// ErrNewerRules is a [Verifier]'s answer to whatever belongs to an era whose rules this program does not
// know (rule 18, "Versions"). It is no fault of the sender's.
var ErrNewerRules = errors.New("the era has newer rules than this program")

// tooOld says why the node has stopped, if the era that it has reached has rules that it does not know.
//
// By then it has done all that was asked of it: an era's rules begin with its first block, and the last
// era's closing finalization is signed under the old ones. It takes no block or vote of the new era, so
// there is nothing that it could fork from, and a newer program goes on from the same disk.
func (c *Core) tooOld() string {
	set := c.verifier.Newest()
	if set.Version <= c.config.KnownVersion {
		return ""
	}
	return fmt.Sprintf("the network's rules are %s from era %d on, and this program knows only %s; "+
		"install a newer release and start it on the same home", set.Version, set.Era, c.config.KnownVersion)
}

// childVersion returns the rules of a child of n.
func (n *node) childVersion(opensEra bool) ledger.Version {
	return n.state.ChildVersion(opensEra)
}

// CheckGossip refuses a block that peers whose programs know only its era's rules could not decode, and would ban us for.
// It comes before the other checks, since a block is passed on before its payload's version is compared with its parent's.
// The sender may be such a program, which does not look. If the era is yet to be known, the last one's rules stand in:
// a block that is right after all will be fetched.
func (v *Verifier) CheckGossip(block *beacon.Block, shortIDs int) error {
	set, err := v.Committee(block.Header.Position.Era)
	if errors.Is(err, ErrUnknownEra) {
		set = v.Newest()
	}
	if payload := block.Payload(); set == nil || payload == nil || payload.FitsEncoding(set.Version, shortIDs) {
		return nil
	}
	return fmt.Errorf("block %s has more than %s can encode: %w", block.Header.Ref(), set.Version, cmp.Or(err, ErrNewerRules))
}
