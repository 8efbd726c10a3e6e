package core

import (
	"errors"
	"fmt"
)

// ErrNewerRules is a [Verifier]'s answer to whatever belongs to an era whose rules this program does not
// know (rule 18, "Versions"). It is no fault of the sender's.
var ErrNewerRules = errors.New("the era has newer rules than this program")

// ErrRetiredRules is its answer while the finalized block is under [ledger.Version.Retired] rules. Nor is that the sender's fault.
var ErrRetiredRules = errors.New("the chain has older rules than this program votes under")

// Retired reports whether the block is under rules that this program cannot follow block by block.
func (c Checkpoint) Retired() bool { return c.State.Current().Version.Retired() }

// whyRetired says why the node waits, if its finalized block is under such rules. It then takes and signs nothing, so the last
// release that knew them can go on from the same disk. Only a checkpoint under later rules ends the wait.
func (c *Core) whyRetired() string {
	if !c.verifier.retired {
		return ""
	}
	return fmt.Sprintf("this node's chain is under %s of the rules, which this program only reads; it goes on by itself once a peer has "+
		"finalized a block under version 3, and if the network has yet to get there, run release 70e3f0b2 on the same home until it has",
		c.tree.root.state.Current().Version)
}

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
