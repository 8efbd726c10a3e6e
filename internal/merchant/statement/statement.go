package statement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	rowsMax = 1_000_000
	// A node may be a moment behind the one that proved the closing block, and is given this many pauses.
	lagPause     = 250 * time.Millisecond
	lagPausesMax = 8
)

// ErrNoEnd means that no fresh block is proved, so there can be no statement yet.
var ErrNoEnd = errors.New("no node proves where the statement ends")

var errUnreconciled = errors.New("its entries lead to a balance of")

// Source is the nodes, and proved blocks. A [client.Client] is one.
type Source interface {
	client.FinalBlocks
	Nodes() []client.Node
	ChainID() wire.Hash
	CheckCovers(ctx context.Context, since time.Time) error
	// Verifier is nil if the nodes are trusted. The rest is used only if they are not.
	Verifier() *receipt.Verifier
	Network() *network.File
	Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error)
	ReadEntries(ctx context.Context, account ledger.Address, first, last uint64, visit func(rest.FeedEntry) bool) error
}

// Period takes in the blocks timed from From up to, but not at, Until. A zero Until is a fresh block.
type Period struct{ From, Until time.Time }

// Statement is an account over a period.
type Statement struct {
	Opening rest.Account `json:"opening"`
	Rows    []Row        `json:"rows"`
	Closing rest.Account `json:"closing"`
	// Proved means that nothing rests on any node's word. Otherwise the balances do, and that no row is missing.
	Proved bool `json:"proved"`
	// Unproved says why it is not proved, unless the nodes are trusted.
	Unproved error `json:"-"`
	// LeftOut says why each node that does not stand behind the statement does not.
	LeftOut error `json:"-"`
	// WithGrants adds the column "grant" to [Statement.WriteCSV]. It is off because an importer may count the columns.
	WithGrants bool `json:"-"`

	chainID wire.Hash
	from    time.Time // The period's start, which is after the opening block.
}

// Row is an entry of the feed, and what it did to the account.
type Row struct {
	rest.FeedEntry
	Credit  ledger.Amount `json:"credit"`
	Debit   ledger.Amount `json:"debit"` // With the fee.
	Balance ledger.Amount `json:"balance"`
}

// Fetch reads a statement, which may be unproved. The proof has that much patience, and then each node has for its draft.
func Fetch(
	ctx context.Context, source Source, address ledger.Address, period Period, patience time.Duration,
) (*Statement, error) {
	b := books{source: source, address: address, proved: map[uint64][]rest.FeedEntry{}}
	var anchor rest.Account
	var unproved error
	if source.Verifier() != nil {
		anchor, unproved = b.anchor(ctx, patience)
	}
	if errors.Is(unproved, client.ErrNotFresh) {
		return nil, fmt.Errorf("%w: %w", ErrNoEnd, errors.Unwrap(unproved))
	}
	if err := b.findEnds(ctx, period, anchor.Block, patience); err != nil {
		return nil, err
	}
	if source.Verifier() != nil && unproved == nil {
		s, err := b.readWhole(ctx, anchor, patience)
		if err == nil {
			s.from = period.From
			return s, nil
		}
		unproved = err
	}
	nodes := source.Nodes()
	drafts := make([]draft, len(nodes))
	drafting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			drafts[i].url = node.String()
			drafts[i].err = b.draft(drafting, node, &drafts[i])
		})
	}
	calls.Wait()
	s, err := b.choose(ctx, drafts)
	if err != nil {
		return nil, errors.Join(err, unproved)
	}
	s.Unproved, s.from = unproved, period.From
	return s, nil
}

// books is what is proved of an account's period.
type books struct {
	source           Source
	address          ledger.Address
	opening, closing rest.BlockRef               // The last block before the period, and the last in it.
	proved           map[uint64][]rest.FeedEntry // By height.
}

// draft is one node's word for a statement, without its rows. Of those it keeps only a mention each,
// so a liar's million rows cost 40 MB however large they were. The true rows are in the proved blocks.
type draft struct {
	Statement
	mentions []mention
	url      string
	err      error
}

type mention struct {
	height uint64
	entry  wire.Hash
}

func mentionOf(entry *rest.FeedEntry) mention {
	text, _ := json.Marshal(entry) // The shapes of package rest cannot fail.
	return mention{height: entry.Block.Height, entry: wire.Sum("", text)}
}

// choose returns the longest draft whose rows are all true. An honest node's has every true row.
func (b *books) choose(ctx context.Context, drafts []draft) (*Statement, error) {
	slices.SortStableFunc(drafts, func(x, y draft) int { return cmp.Compare(len(y.mentions), len(x.mentions)) })
	var best *draft
	var leftOut error
	var unfinished []*draft
	for i := range drafts {
		d := &drafts[i]
		if d.err != nil {
			unfinished = append(unfinished, d)
		} else {
			// A block that cannot be fetched is no reason to fall back on a shorter draft.
			if allTrue, err := b.prove(ctx, d.mentions); err != nil {
				return nil, err
			} else if !allTrue {
				d.err = errors.New("it lists entries that the finalized blocks do not hold")
			}
		}
		switch {
		case d.err != nil:
		case best == nil:
			best = d
		case len(d.mentions) < len(best.mentions):
			d.err = errors.New("it omits finalized entries")
		case d.Opening != best.Opening || !slices.Equal(d.mentions, best.mentions):
			return nil, fmt.Errorf("%s and %s disagree, with opening balances of %s and %s; one of them is wrong, "+
				"so name only nodes that you trust", best.url, d.url, best.Opening.Balance, d.Opening.Balance)
		}
		if d.err != nil {
			leftOut = errors.Join(leftOut, fmt.Errorf("%s: %w", d.url, d.err))
		}
	}
	if best == nil {
		return nil, leftOut
	}
	for _, d := range unfinished {
		if err := b.crossCheck(ctx, best, d); err != nil {
			return nil, fmt.Errorf("%s and %s disagree, %w; one of them is wrong, so name only nodes that you trust",
				best.url, d.url, err)
		}
	}
	best.Rows, best.LeftOut, best.chainID = b.rowsOf(best), leftOut, b.source.ChainID()
	return &best.Statement, nil
}

// crossCheck holds the best draft against what a node gave before it failed. That may be the only honest one.
func (b *books) crossCheck(ctx context.Context, best, unfinished *draft) error {
	if closing := unfinished.Closing; closing.Block == b.closing && closing != best.Closing {
		return fmt.Errorf("with closing balances of %s and %s", best.Closing.Balance, closing.Balance)
	}
	listed := map[uint64]bool{}
	for _, m := range best.mentions {
		listed[m.height] = true
	}
	for _, m := range unfinished.mentions {
		if listed[m.height] || m.height <= b.opening.Height {
			continue
		}
		// One block settles it: either the best draft omits an entry, or this node has made one up.
		entries, err := b.entriesAt(ctx, m.height)
		if err == nil && len(entries) > 0 {
			err = fmt.Errorf("as the first omits finalized entries of block %d", m.height)
		}
		return err
	}
	return nil
}

// rowsOf takes a draft that has been proved.
func (b *books) rowsOf(d *draft) []Row {
	rows := []Row{} // In JSON, nil would be null.
	for len(rows) < len(d.mentions) {
		for _, entry := range b.proved[d.mentions[len(rows)].height] {
			rows = append(rows, rowOf(b.address, entry))
		}
	}
	addUp(d.Opening.Balance, rows)
	return rows
}

// addUp gives each row its balance, and returns the last. A feed lists a block's fees after its transfers, but the ledger
// credits each fee at once, so those transfers may spend it. Then the fees move to the front of their block.
func addUp(balance ledger.Amount, rows []Row) ledger.Amount {
	for len(rows) > 0 {
		count, left, needsFees := 0, balance, false
		for ; count < len(rows) && rows[count].Block.Height == rows[0].Block.Height; count++ {
			row := rows[count]
			if row.Kind == rest.EntryFees && needsFees {
				copy(rows[1:], rows[:count])
				rows[0] = row
			}
			needsFees = needsFees || row.Debit > left
			left += row.Credit - row.Debit
		}
		for i := range count {
			balance += rows[i].Credit - rows[i].Debit
			rows[i].Balance = balance
		}
		rows = rows[count:]
	}
	return balance
}

// prove reports whether the mentions are, for each block that they name, exactly that block's entries.
func (b *books) prove(ctx context.Context, mentions []mention) (bool, error) {
	for last := b.opening.Height; len(mentions) > 0; {
		height := mentions[0].height
		if height <= last {
			return false, nil
		}
		entries, err := b.entriesAt(ctx, height)
		if err != nil {
			return false, err
		}
		same := func(m mention, entry rest.FeedEntry) bool { return m == mentionOf(&entry) }
		if len(entries) == 0 || !slices.EqualFunc(mentions[:min(len(entries), len(mentions))], entries, same) {
			return false, nil
		}
		mentions, last = mentions[len(entries):], height
	}
	return true, nil
}

// entriesAt returns the account's entries in a finalized block.
func (b *books) entriesAt(ctx context.Context, height uint64) ([]rest.FeedEntry, error) {
	if _, known := b.proved[height]; !known {
		block, err := b.source.FinalBlock(ctx, height)
		if err != nil {
			return nil, fmt.Errorf("prove block %d: %w", height, err)
		}
		wanted := func(a ledger.Address) bool { return a == b.address }
		for _, entry := range client.Entries(b.source.ChainID(), block, client.Cursor{}, wanted) {
			b.proved[height] = append(b.proved[height], entry.FeedEntry)
		}
	}
	return b.proved[height], nil
}

func (b *books) draft(ctx context.Context, node client.Node, d *draft) (err error) {
	var noBalances error
	if d.Closing, noBalances = b.balance(ctx, node, b.closing); noBalances == nil {
		d.Opening, noBalances = b.balance(ctx, node, b.opening)
	}
	// An archive that began from a snapshot has no balances from before it, but can list the entries.
	if noBalances != nil && !hasCode(noBalances, rest.CodeHistoryUnavailable) {
		return noBalances
	}
	balance := d.Opening.Balance
	page := rest.Feed{NextCursor: client.Cursor{Height: b.opening.Height + 1}.String(), HasMore: b.opening != b.closing}
	for page.HasMore {
		if page, err = node.Feed(ctx, b.address, page.NextCursor); err != nil {
			return cmp.Or(noBalances, err)
		}
		for _, entry := range page.Transfers {
			if entry.Block.Height > b.closing.Height {
				page.HasMore = false
				break
			}
			row := rowOf(b.address, entry)
			balance += row.Credit - row.Debit
			if d.mentions = append(d.mentions, mentionOf(&entry)); len(d.mentions) > rowsMax {
				return fmt.Errorf("it lists over %d entries; ask for a shorter period", rowsMax)
			}
		}
	}
	if noBalances == nil && balance != d.Closing.Balance {
		return fmt.Errorf("%w %s, but its closing balance is %s; try another node", errUnreconciled, balance, d.Closing.Balance)
	}
	return noBalances
}

// balance takes only the amount from the node, and the time of genesis, which no run of blocks proves.
func (b *books) balance(ctx context.Context, node client.Node, at rest.BlockRef) (rest.Account, error) {
	account, err := node.AccountAt(ctx, b.address, at.Height)
	for pauses := 0; hasCode(err, rest.CodeUnknownBlock) && pauses < lagPausesMax; pauses++ {
		time.Sleep(lagPause)
		account, err = node.AccountAt(ctx, b.address, at.Height)
	}
	if err != nil {
		return rest.Account{}, err
	}
	if account.Block.Hash != at.Hash {
		return rest.Account{}, fmt.Errorf("its block %d is not this chain's", at.Height)
	}
	if at.Height == 0 {
		at.TimeMs = account.Block.TimeMs
	}
	return rest.Account{Address: b.address, Balance: account.Balance, Block: at}, nil
}

func rowOf(address ledger.Address, entry rest.FeedEntry) Row {
	row := Row{FeedEntry: entry}
	row.Memo = ledger.Unsalted(entry.Memo)
	row.Credit, row.Debit = entry.Moved(address)
	return row
}

// findEnds is told the anchor's block, which is fresh, or none. It asks for another only if that does not reach the period's end.
func (b *books) findEnds(ctx context.Context, period Period, anchor rest.BlockRef, patience time.Duration) (err error) {
	if !period.Until.IsZero() && period.Until.Before(period.From) {
		return errors.New("the period ends before it begins")
	}
	ctx, cancel := context.WithTimeout(ctx, rest.FreshWait+patience)
	defer cancel()
	var height uint64
	if anchor.Height == 0 || cmp.Or(period.Until, period.From).UnixMilli() > int64(anchor.TimeMs) {
		if height, err = b.source.FinalHeight(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrNoEnd, err)
		}
	}
	if height = max(height, anchor.Height); height == 0 {
		return fmt.Errorf("%w: %w; `larchmont balance` reads the head", ErrNoEnd, client.ErrNoFinality)
	}
	if err := b.source.CheckCovers(ctx, period.From); err != nil {
		return err
	} else if b.closing, err = b.label(ctx, height); err != nil {
		return err
	}
	if cmp.Or(period.Until, period.From).UnixMilli() > int64(b.closing.TimeMs) {
		return fmt.Errorf("the chain is final only up to %s, so the period may yet gain entries", formatTime(b.closing.TimeMs))
	}
	if !period.Until.IsZero() {
		if b.closing, err = b.lastBefore(ctx, period.Until); err != nil {
			return err
		}
	}
	b.opening, err = b.lastBefore(ctx, period.From)
	return err
}

// lastBefore returns the highest block up to the closing one that is timed before at, or else genesis.
func (b *books) lastBefore(ctx context.Context, at time.Time) (rest.BlockRef, error) {
	found, err := client.LastBefore(ctx, b.source, at, b.closing.Height)
	if found.Height == 0 && err == nil {
		first, err := client.HeaderAt(ctx, b.source, 1)
		if err != nil {
			return found, err
		}
		found.Hash = first.Parent
	}
	return found, err
}

// label waits a little, since the node that proved the height may be a liar, and a moment ahead of the others.
func (b *books) label(ctx context.Context, height uint64) (rest.BlockRef, error) {
	header, err := client.HeaderAt(ctx, b.source, height)
	for pauses := 0; err != nil && ctx.Err() == nil && pauses < lagPausesMax; pauses++ {
		time.Sleep(lagPause)
		header, err = client.HeaderAt(ctx, b.source, height)
	}
	if err != nil {
		return rest.BlockRef{}, err
	}
	return rest.BlockRef{View: rest.ViewFinalized, Height: height, Hash: header.Hash(), TimeMs: header.TimeMs}, nil
}

func hasCode(err error, code rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Code == code
}
