package core

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Refusal is a block whose payload the engine found invalid. It is for the operator, and no rule reads it.
type Refusal struct {
	Block    wire.Hash
	Position beacon.Position
	Reason   string
	// Certified says that a quorum has notarized or finalized the block, or one on top of it.
	Certified bool
}

// refusals returns the first invalid block of each fork that finality has not left behind, but for transition
// blocks, which nodes with different network files are meant to refuse.
func (c *Core) refusals() (found []Refusal) {
	for _, tip := range c.tree.tips {
		if n := tip.first(isInvalid); n != nil && n.extends.IsZero() {
			found = append(found, Refusal{Block: n.hash, Position: n.header.Position, Reason: n.refusal, Certified: c.restsOn(n)})
		}
	}
	return found
}

func isInvalid(n *node) bool { return n.invalid }

// restsOn reports whether a block is final, or under the newest certificates.
func (c *Core) restsOn(n *node) bool {
	under := func(certificate *beacon.Vote) bool {
		top := c.tree.nodes[certificate.Statement.Block]
		return top != nil && top.descends(n)
	}
	cs := &c.certificates
	underHighest := cs.highest != nil && under(cs.highest)
	return n == c.tree.root || underHighest || slices.ContainsFunc(cs.finalizations, under)
}

// whyRefusesFinal explains a halt at n, the first invalid block of a chain that the network has finalized. Only a
// transition block points at the network file by itself. For any other, the engine adds the remedy, since it knows whether
// the handoff has settled here.
func (c *Core) whyRefusesFinal(n *node) string {
	if n.extends.IsZero() {
		return fmt.Sprintf("%s: the payload of the beacon block of slot %d (%s)", readiness.RefusesFinal, n.header.Slot, n.refusal)
	}
	return fmt.Sprintf("the network has switched to stake on a chain that this node holds invalid, most likely because it "+
		"has missed a plan: get the current network file and run `larchmont network install` with it "+
		"(the beacon block of slot %d is final, and this node's handoff rule is %q)", n.header.Slot, c.config.Handoff)
}
