package archive

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The state has only a hash of a grant's or a hold's terms, and blocks are pruned. So this table keeps the terms that
// finalized blocks have spelt out, until a block ends them. It is only a hint, since a snapshot or a long absence
// leaves blocks unread: the state says which are open.
//
//	tableTerms                      -> the [TermsRead]
//	tableTerms, kind, account, row  -> the terms
const tableTerms = 't' // It lies outside the tables that a snapshot wipes.

// termsKind picks one of an account's two lists.
type termsKind byte

// A grant is in its owner's list, and a hold in its owner's and its taker's.
const (
	grantTerms termsKind = 'g'
	holdTerms  termsKind = 'h'
)

// TermsRead says that every block from From to below Next has been read.
type TermsRead struct{ From, Next uint64 }

// TermsRead is zero for a store that has read none.
func (a *Archive) TermsRead() (read TermsRead) {
	a.load([]byte{tableTerms}, &read)
	return read
}

// PutTerms notes what some finalized blocks opened, used and ended. Unlike a [Batch] it is not for the chain's writer,
// but for one caller at a time. It does not sync, since what a crash loses is read again.
func (a *Archive) PutTerms(read TermsRead, blocks []*ledger.Block) {
	batch := a.db.NewBatch()
	for _, block := range blocks {
		for i := range block.Body.Transfers {
			if t := &block.Body.Transfers[i]; t.Bundle != nil && block.Body.Outcomes[i] == ledger.Applied {
				a.noteTerms(batch, t)
			}
		}
	}
	a.must(batch.Set([]byte{tableTerms}, wire.MustMarshal(&read), nil))
	a.must(a.db.Commit(batch, pebble.NoSync))
	a.must(batch.Close())
}

func (a *Archive) noteTerms(batch *pebble.Batch, t *ledger.Transfer) {
	note := func(kind termsKind, account ledger.Address, row ledger.Row, terms []byte, isOpen bool) {
		if key := termsKey(kind, account, row[:]); isOpen {
			a.must(batch.Set(key, terms, nil))
		} else {
			a.must(batch.Delete(key, nil))
		}
	}
	noteGrant := func(owner ledger.Address, g *ledger.Grant, isOpen bool) {
		row, _ := g.Row(owner)
		note(grantTerms, owner, row, g.Terms(), isOpen)
	}
	for i, step := range t.Steps() {
		if owner, _ := step.Signer(); step.Under != nil { // It may found its account, or be older than this node.
			noteGrant(owner, step.Under, true)
		}
		if step.Kind.NamesGrant() {
			noteGrant(step.From, step.Grant, step.Kind == ledger.StepGrant)
		} else if step.Kind == ledger.StepHold || step.Kind.EndsHold() {
			hold := t.HoldAt(i)
			for _, party := range [...]ledger.Address{hold.Owner, hold.Taker} {
				note(holdTerms, party, hold.Row(), wire.MustMarshal(&hold), step.Kind == ledger.StepHold)
			}
		}
	}
}

// Grants returns up to countMax of an owner's grants that may be open, in the order of their rows, from one row on.
func (a *Archive) Grants(owner ledger.Address, from ledger.Row, countMax int) (grants []*ledger.Grant) {
	a.scanTerms(grantTerms, owner, from, func(terms []byte) bool {
		if grant, _ := ledger.ReadGrant(terms); grant != nil {
			grants = append(grants, grant)
		}
		return len(grants) < countMax
	})
	return grants
}

// Holds is [Archive.Grants] for the holds that an account owns or may take.
func (a *Archive) Holds(account ledger.Address, from ledger.Row, countMax int) (holds []ledger.Hold) {
	a.scanTerms(holdTerms, account, from, func(terms []byte) bool {
		holds = append(holds, ledger.Hold{})
		a.decode(terms, &holds[len(holds)-1])
		return len(holds) < countMax
	})
	return holds
}

func (a *Archive) scanTerms(kind termsKind, account ledger.Address, from ledger.Row, visit func(terms []byte) bool) {
	pastLast := slices.Repeat([]byte{0xff}, len(from)+1)
	a.scan(termsKey(kind, account, from[:]), termsKey(kind, account, pastLast), func(_, terms []byte) bool { return visit(terms) })
}

func termsKey(kind termsKind, account ledger.Address, row []byte) []byte {
	return slices.Concat([]byte{tableTerms, byte(kind)}, account[:], row)
}
