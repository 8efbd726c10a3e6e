package query

import (
	"fmt"
	"slices"
	"sort"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// transfersPerInclusion is how many transfers take as many bytes as one does with its path, in a large block.
const transfersPerInclusion = 4

// FirstEntry returns the first finalized height, from one on, whose block names an account or has been pruned. It is zero if there is none.
func (r *Reader) FirstEntry(account ledger.Address, from uint64) (first uint64, _ error) {
	m := r.Now()
	defer m.Close()
	if err := m.checkFinal(); err != nil || from < m.Meta.From {
		return from, err
	}
	scan := feedScan{at: m, accounts: map[ledger.Address]bool{account: true}}
	err := scan.run(from, m.Final.Header.Height, func(height uint64) error { first, scan.page.More = height, true; return nil })
	if first == 0 && scan.page.More { // The scan has cost too much to go on.
		first = from
	}
	return first, err
}

// ProveCount begins an extract of an account's entries from a height on, or with wholeDay from the start of that
// block's day. It returns the proved height too. [Reader.Extend] adds the entries.
func (r *Reader) ProveCount(account ledger.Address, from uint64, wholeDay bool) (_ *rest.Extract, until uint64, _ error) {
	m := r.Now()
	defer m.Close()
	proof, err := m.proveRow(account.Row())
	if err != nil {
		return nil, 0, err
	}
	x := &rest.Extract{Proof: proof.Block, Account: rest.RowPath{Siblings: proof.Siblings, Leaf: proof.Leaf}}
	count, until := receipt.Leaf(proof.Leaf).Count(account), m.provedHeight()
	if count == 0 || from > until {
		return x, until, nil
	}
	if x.Next = max(from, 1); wholeDay {
		err = m.openDay(x, account, count)
	}
	return x, until, err
}

// openDay moves an extract's beginning back to that of its day, and proves what the count was then.
func (m *Moment) openDay(x *rest.Extract, account ledger.Address, count ledger.Count) (err error) {
	var opening rest.Opening
	if opening.Block, err = m.excerpt(m.RecordAt(x.Next), m.provedHeight()); err != nil {
		return err
	}
	day := ledger.DayOf(opening.Block.Header.TimeMs)
	// Each day's counter names the last day before it that had an entry.
	for count.Day() >= day && (opening.Day == 0 || count.Day() < opening.Day) {
		counter := account.Row().DayCounter(count.Day())
		proof, err := m.proveRow(counter)
		if err != nil {
			return err
		}
		opening.Day, opening.Counter = count.Day(), rest.RowPath{Siblings: proof.Siblings, Leaf: proof.Leaf}
		count = ledger.Count(receipt.Leaf(proof.Leaf).Held(counter))
	}
	x.Next = 1 + uint64(sort.Search(int(x.Next-1), func(i int) bool {
		record := m.RecordAt(1 + uint64(i))
		return record != nil && ledger.DayOf(record.Header.TimeMs) >= day
	}))
	opening.First, err = m.excerpt(m.RecordAt(x.Next), m.provedHeight())
	x.Opening = []rest.Opening{opening}
	return err
}

// Extend adds to an extract the blocks from its Next up to a finalized height, for as long as a page of a feed may
// take. It passes over what has been pruned, since the count shows whether that had entries.
func (r *Reader) Extend(x *rest.Extract, account ledger.Address, until uint64) error {
	m := r.Now()
	defer m.Close()
	if err := m.checkFinal(); err != nil {
		return err
	} else if until > m.Final.Header.Height {
		return fmt.Errorf("%w: block %d is not final here", readiness.ErrSyncing, until)
	}
	scan := feedScan{at: m, accounts: map[ledger.Address]bool{account: true}}
	err := scan.run(max(x.Next, m.Meta.From, 1), until, func(height uint64) error {
		record := m.RecordAt(height)
		block, err := m.body(record)
		if err != nil {
			return err
		}
		excerpt, err := m.excerpt(record, until)
		m.pick(&excerpt, record.Hash, block, account)
		x.Blocks, scan.cost = append(x.Blocks, excerpt), scan.cost+(2+len(excerpt.Path))*readCost+2*block.Body.Weight()
		scan.pass(height)
		return err
	})
	if x.Next = 0; scan.page.More {
		x.Next = scan.page.Next.Height
	}
	return err
}

// FinalHeader takes a height that is known to be final, and reads no body.
func (r *Reader) FinalHeader(height uint64) (ledger.Header, error) {
	m := r.Now()
	defer m.Close()
	excerpt, err := m.excerpt(m.RecordAt(height), height)
	return excerpt.Header, err
}

// excerpt ties a block's header to that of a later one, or of itself.
func (m *Moment) excerpt(record *archive.Record, under uint64) (excerpt rest.Excerpt, err error) {
	if record == nil {
		return excerpt, fmt.Errorf("%w: the block has been pruned", blocktree.ErrNoHistory)
	}
	if excerpt.Header = record.Header; record.Header.Height < under {
		if excerpt.Path, err = m.Archive.ProveAncestor(record.Header.Height, under); err != nil {
			err = fmt.Errorf("%w: %w", blocktree.ErrNoHistory, err)
		}
	}
	return excerpt, err
}

// pick gives an excerpt the account's transfers, or the whole body if that is needed or is shorter.
func (m *Moment) pick(excerpt *rest.Excerpt, hash wire.Hash, block *ledger.Block, account ledger.Address) {
	body := &block.Body
	var places []int
	var parties []ledger.Address
	for i := range body.Transfers {
		if parties = body.Transfers[i].AppendParties(parties[:0]); slices.Contains(parties, account) {
			places = append(places, i)
		}
	}
	if block.Header.FeeAccount == account || (len(places)-1)*transfersPerInclusion >= len(body.Transfers) ||
		slices.ContainsFunc(body.Withdrawals, func(w ledger.Withdrawal) bool { return w.Payee == account }) {
		excerpt.Body = wire.MustMarshal(body)
		return
	}
	tree := m.treeOf(hash, block)
	for _, i := range places {
		excerpt.Transfers = append(excerpt.Transfers,
			rest.Inclusion{Index: uint32(i), Outcome: body.Outcomes[i], Path: tree.Prove(i), Terms: body.Transfers[i].Terms()})
	}
}
