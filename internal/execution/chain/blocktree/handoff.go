package blocktree

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Plan is a network file's handoff section, with what follows from it. Nobody may change it.
type Plan struct {
	Section *network.Handoff // Nil on the old rules.
	// Digest is kept because it covers every validator, and so is costly.
	Digest wire.Hash
	// Rule is the one in force. It is the section's, unless there is an overruling: see [Tree.Overruled].
	Rule       handoff.Rule
	Overruling *handoff.Overruling
	// Genesis is the hash of the beacon genesis, and Deposit its deposit block. Both are zero if there is none.
	Genesis wire.Hash
	Deposit ledger.Ref
	SlotMs  uint64
}

// PlanOf reads a handoff section, which may be nil.
func PlanOf(section *network.Handoff) *Plan {
	p := &Plan{Section: section, Digest: section.Digest(), Rule: handoff.RuleOf(section)}
	p.SlotMs = network.DefaultRules().SlotMs
	if section != nil && section.Beacon != nil {
		p.Genesis, p.Deposit, p.SlotMs = section.Beacon.Hash(), section.Beacon.DepositBlock, section.Beacon.SlotMs
	}
	return p
}

// Lasting sums up what no later file may change. It is zero only on the old rules.
func (p *Plan) Lasting() wire.Hash {
	if p.Section == nil {
		return wire.Hash{}
	}
	return wire.Sum("larchmont/settled/v1", p.Genesis[:])
}

// Launch tells apart what is stored for a beacon chain that has replaced another. It is empty for the first.
func (p *Plan) Launch() []byte {
	if p.Section.Replaced().Beacon.IsZero() {
		return nil
	}
	return p.Genesis[:]
}

// Phase is how far this node has come through the handoff.
func (t *Tree) Phase() handoff.Phase { return handoff.PhaseOf(t.PastWork(), t.Final != nil) }

// PastWork reports whether the head is a terminal block or follows one.
func (t *Tree) PastWork() bool {
	return t.Head.Header.Kind == ledger.KindStaked || t.Rule.Terminal(&t.Head.Header)
}

// LacksDepositBlock reports whether the head is below the deposit block. The network file says that
// this block is deeply buried, so such a head is not the network's, whatever its work.
func (t *Tree) LacksDepositBlock() bool { return t.Head.Header.Height < t.Deposit.Height }

// Terminal returns the terminal block of the head's chain, or nil.
func (t *Tree) Terminal() *ledger.Header {
	switch {
	case t.Final != nil:
		header := t.Meta.Terminal
		return &header
	case t.Rule.Terminal(&t.Head.Header):
		return &t.Head.Header
	case t.Head.Terminal.IsZero():
		return nil
	}
	if record := t.Record(t.Head.Terminal); record != nil {
		return &record.Header
	}
	return nil
}

// CheckAlone refuses what the plan rules out from a header alone, so that nobody fetches the
// ancestors of a shadow block.
func (t *Tree) CheckAlone(header *ledger.Header) error {
	return t.Refuse(ErrWrongSide, header, t.faultAlone(header))
}

func (t *Tree) faultAlone(header *ledger.Header) error {
	rule := t.Rule
	switch {
	case header.Kind == ledger.KindWork && rule.Shadow(header):
		return fmt.Errorf("it is mined past a terminal block (%s)", rule)
	case header.Height < t.Deposit.Height && (header.Kind == ledger.KindStaked || rule.Terminal(header)):
		return fmt.Errorf("its chain ends mining below the deposit block, %s", t.Deposit)
	case header.Kind == ledger.KindWork && !rule.Pinned.IsZero():
		if pinned := t.Record(rule.Pinned); pinned != nil && header.Height > pinned.Header.Height {
			return fmt.Errorf("it is mined above the pinned terminal block, %s", pinned.Ref())
		}
	case header.Kind == ledger.KindStaked && !rule.Armed():
		return errors.New("it is staked, and this node's network file arms no handoff")
	case header.Kind == ledger.KindStaked && rule.Pinned.IsZero() && header.TotalWork < rule.Threshold:
		return fmt.Errorf("%w: its chain stopped mining at total work %d, and the rule here is %s",
			handoff.ErrNotTerminal, header.TotalWork, rule)
	}
	return nil
}

// Check refuses a block, whose parent is stored, that the plan rules out.
func (t *Tree) Check(record *archive.Record) error {
	header := &record.Header
	switch err := t.CheckAlone(header); {
	case err != nil:
		return err
	case t.Deposit.Height > 0 && header.Height == t.Deposit.Height && record.Hash != t.Deposit.Hash:
		return t.Refuse(ErrStale, header, fmt.Errorf("the deposit block at that height is %s", t.Deposit.Hash.Short()))
	case header.Kind == ledger.KindWork || t.Final != nil && record.Terminal == t.Final.Terminal:
		return nil
	case t.Final != nil:
		return t.Refuse(ErrStale, header, fmt.Errorf("the handoff settled on terminal block %s", t.Meta.Terminal.Ref()))
	}
	terminal := t.Record(record.Terminal)
	if terminal == nil {
		return t.Refuse(ErrWrongSide, header, handoff.ErrNotTerminal)
	}
	return t.Refuse(ErrWrongSide, header, t.Overruling.CheckTransition(t.Rule, &terminal.Header, header.TimeMs))
}

// CheckPlan refuses a plan that changes a checked beacon genesis without replacing one, undoes a block
// which cannot be undone, or pins a block which is not mined.
func (t *Tree) CheckPlan() error {
	if t.Final != nil {
		return nil
	}
	if !t.Genesis.IsZero() && !t.Meta.Genesis.IsZero() && t.Genesis != t.Meta.Genesis && !t.Section.SetsOthersAside() {
		return errors.New("the network file has another beacon genesis than this node has run; " +
			"install the earlier file, or stop the node and delete its engine and consensus folders")
	}
	if floor := t.RecordAt(t.Floor()); floor != nil {
		if cause := t.Check(floor); cause != nil {
			remedy := "choose a later end to mining"
			if at := t.Meta.SnapshotAt; floor.Header.Height == at && at > max(t.Deposit.Height, t.Meta.Decided) {
				remedy = "only this node is bound to it, since it began from a snapshot there: if the file is the network's, stop the node, " +
					"delete its engine folder, remove engine.trusted_block, install the file and start again; otherwise " + remedy
			}
			return fmt.Errorf("the settings rule out block %s, which cannot be undone (%w); %s", floor.Ref(), cause, remedy)
		}
	}
	if pinned := t.Record(t.Rule.Pinned); pinned != nil && pinned.Header.Kind != ledger.KindWork {
		return fmt.Errorf("the settings pin block %s, which is not mined; pin a work block", pinned.Ref())
	}
	return nil
}

// CheckDepositBlockIsKnown keeps a mistyped hash from making a running node drop all the blocks above
// that height. A node that really is on another fork takes the file when it starts.
func (t *Tree) CheckDepositBlockIsKnown() error {
	deposit := t.Deposit
	if ours := t.HashAt(deposit.Height); deposit.Height > 0 && !ours.IsZero() && ours != deposit.Hash &&
		t.Record(deposit.Hash) == nil {
		return fmt.Errorf("this node has never seen deposit block %s, and has %s at that height; compare the file "+
			"with the publisher's, and if it is right, stop the node, install it and start again", deposit, ours.Short())
	}
	return nil
}
