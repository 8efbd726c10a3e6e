package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// listPatience is how long the nodes have to list an account's grants or holds, and to prove them.
const listPatience = 30 * time.Second

// Grant says whether an owner's grant is open, and what is left of its limit. It is as of a fresh finalized block,
// and is proved unless the nodes are trusted.
func (c *Client) Grant(ctx context.Context, owner ledger.Address, grant *ledger.Grant) (rest.GrantStatus, error) {
	if err := grant.Check(); err != nil {
		return rest.GrantStatus{}, err
	}
	return readToShow(ctx, c, func(ctx context.Context, node Node) (rest.GrantStatus, uint64, error) {
		status, err := rest.ReadGrantStatus(owner, grant, c.rowsAt(ctx, node, 0))
		return status, status.Block.TimeMs, err
	})
}

// rowsAt reads rows at one node, each at a block no older than the last one's, or than a height.
func (c *Client) rowsAt(ctx context.Context, node Node, height uint64) rowReader {
	return func(row ledger.Row) (ledger.Amount, rest.BlockRef, error) {
		read, err := c.readRowAt(ctx, node, row, "")
		if err == nil && read.at.Height < height && height-read.at.Height <= ledger.RootLag {
			// Proofs may trail the finalized block, by which a list was read. This height is past the client's last payment.
			waiting := node
			waiting.own = nil
			read, err = c.readRowAt(ctx, waiting, row, fmt.Sprint("min_height=", height))
		}
		if err == nil && read.at.Height < height {
			err = fmt.Errorf("%w: its finalized block went back", ErrNotFresh)
		}
		height = read.at.Height
		return read.leaf.Held(row), read.at, err
	}
}

// listedRowsAt is [Client.rowsAt] for the rows of holds and grants, from a finalized height that is past the client's last
// payment. In a stall the header with that block's root never comes, so it takes an earlier root and the blocks since.
func (c *Client) listedRowsAt(ctx context.Context, node Node, height uint64) rowReader {
	node.own = nil
	waiting := c.rowsAt(ctx, node, height)
	var since []ledger.Block
	return func(row ledger.Row) (ledger.Amount, rest.BlockRef, error) {
		if since == nil {
			if held, at, err := waiting(row); !hasCode(err, rest.CodeSyncing) {
				return held, at, err
			}
		}
		read, err := c.readRowAt(ctx, node, row, "")
		held := read.leaf.Held(row)
		if err != nil || read.at.Height >= height {
			return held, read.at, err
		} else if read.at.Height+ledger.RootLag < height {
			return 0, read.at, ErrNotFresh
		}
		for next := height - uint64(len(since)); next > read.at.Height; next-- {
			blocks, err := c.runFrom(ctx, node, fmt.Sprintf("from=%d&limit=1", next))
			if err != nil || len(blocks) == 0 || blocks[0].Header.Height != next {
				return 0, read.at, cmp.Or(err, fmt.Errorf("it did not give block %d", next))
			}
			since = slices.Insert(since, 0, blocks[0])
		}
		for i := range since {
			if since[i].Header.Height > read.at.Height {
				held = heldAfter(&since[i].Body, row, held)
			}
		}
		return held, finalRef(&since[len(since)-1].Header), nil
	}
}

// heldAfter returns what a block leaves in the row of a hold, a grant or a grant's period.
func heldAfter(body *ledger.Body, row ledger.Row, held ledger.Amount) ledger.Amount {
	for i := range body.Transfers {
		t := &body.Transfers[i]
		for k := 0; k < len(t.Steps()) && body.Outcomes[i] == ledger.Applied; k++ {
			step := &t.Steps()[k]
			owner, _ := step.Signer()
			rowOf := func(g *ledger.Grant) ledger.Row { its, _ := g.Row(owner); return its }
			switch {
			case step.Kind == ledger.StepHold && t.HoldAt(k).Row() == row:
				held = step.Amount
			case step.Kind.EndsHold() && t.HoldAt(k).Row() == row:
				held = 0
			case step.Grant != nil && rowOf(step.Grant) == row:
				held += ledger.RowDeposit
			case step.Under != nil && rowOf(step.Under).PeriodCounter(step.Period) == row:
				held += step.Counted()
			}
		}
	}
	return held
}

// Grants lists an owner's open grants. Each is proved, as of a fresh block. But the ledger keeps only hashes, so nothing proves
// that none is missing. It therefore asks every node, and one honest node that has read every block is enough.
// If no node says that it has, the list comes with [ErrNotWhole].
func (c *Client) Grants(ctx context.Context, owner ledger.Address) ([]rest.GrantStatus, error) {
	return listOpen(ctx, c, fmt.Sprintf("/v1/accounts/%s/grants", owner), func(page *rest.Grants, read rowReader, keep func(ledger.Row, rest.GrantStatus)) (*rest.TermsPage, error) {
		for _, listed := range page.Grants {
			if err := listed.Grant.Check(); err != nil {
				return nil, err
			} else if status, err := rest.ReadGrantStatus(owner, &listed.Grant, read); err != nil {
				return nil, err
			} else if status.State == rest.GrantOpen {
				keep(ledger.Row(status.ID), status)
			}
		}
		return &page.TermsPage, nil
	})
}

// Holds is [Client.Grants] for the open holds that an account owns or may take.
func (c *Client) Holds(ctx context.Context, account ledger.Address) ([]rest.HoldStatus, error) {
	return listOpen(ctx, c, fmt.Sprintf("/v1/accounts/%s/holds", account), func(page *rest.Holds, read rowReader, keep func(ledger.Row, rest.HoldStatus)) (*rest.TermsPage, error) {
		for _, hold := range page.Holds {
			if held, at, err := read(hold.Row()); err != nil {
				return nil, err
			} else if held > 0 && (hold.Owner == account || hold.Taker == account) {
				keep(hold.Row(), rest.HoldStatus{Hold: hold, Open: true, Block: at})
			}
		}
		return &page.TermsPage, nil
	})
}

type rowReader = func(ledger.Row) (ledger.Amount, rest.BlockRef, error)

// listOpen has every node list its pages, and prove keep what is true of each. It returns them in the order of their rows.
func listOpen[Page, Item any](
	ctx context.Context, c *Client, path string, prove func(page *Page, read rowReader, keep func(ledger.Row, Item)) (*rest.TermsPage, error),
) ([]Item, error) {
	end, err := c.end(ctx, time.Now())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	var mu sync.Mutex // Guards found.
	found, errs := map[ledger.Row]Item{}, make([]error, len(c.nodes))
	keep := func(row ledger.Row, item Item) {
		mu.Lock()
		defer mu.Unlock()
		found[row] = item
	}
	listAt := func(node Node) error {
		read := c.listedRowsAt(ctx, node, end.Height)
		for cursor := new(wire.Hash); ; {
			page, err := getAged[Page](ctx, c, node, path, fmt.Sprintf("cursor=%s&min_height=%d", cursor, end.Height))
			if err != nil {
				return err
			}
			switch paging, err := prove(&page, read, keep); {
			case err != nil:
				return err
			case paging.NextCursor != nil:
				cursor = paging.NextCursor
			case paging.HistoryMissing != nil:
				return fmt.Errorf("it has read no block below %d", paging.HistoryMissing.BelowHeight)
			default:
				return nil
			}
		}
	}
	var asking sync.WaitGroup
	for i, node := range c.nodes {
		asking.Go(func() {
			err := c.usable(ctx, i) // A node of another chain would list nothing, and call that whole.
			if err == nil {
				err = listAt(node)
			}
			if err != nil {
				errs[i] = c.blame(i, err)
			}
		})
	}
	asking.Wait()
	items := []Item{}
	for _, row := range slices.SortedFunc(maps.Keys(found), func(a, b ledger.Row) int { return slices.Compare(a[:], b[:]) }) {
		items = append(items, found[row])
	}
	if !slices.Contains(errs, nil) {
		return items, fmt.Errorf("%w: %w", ErrNotWhole, errors.Join(errs...))
	}
	return items, nil
}

// Outcome says what has become of a bundle that others may have completed and sent, and sends nothing. Unlike [Client.Lookup] it
// proves the expiry of one that never had enough signatures, though no receipt comes with that. Until there is proof
// the error is [ErrUnknown]: its other signers may yet sign, so propose no other for the same payment.
func (c *Client) Outcome(ctx context.Context, proposal ledger.Transfer) (rest.TransferStatus, error) {
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return rest.TransferStatus{}, err
	}
	if err := CheckSigned(c.ChainID(), &proposal); err != nil { // Under another id it would only be proved to expire.
		return rest.TransferStatus{}, err
	}
	id := proposal.ID(c.ChainID())
	status, err := c.Lookup(ctx, id)
	if status.Transfer = nil; status.Final {
		return status, nil
	}
	expired, whyNot := first(ctx, c, func(ctx context.Context, node Node) (rest.TransferStatus, error) {
		said, err := node.Receipt(ctx, id, &proposal)
		if err == nil && said.Outcome != rest.Expired {
			err = errors.New("it has not expired")
		} else if err == nil && !c.trusting {
			err = c.verifier.VerifyExpiry(ctx, node, ledger.ExpiryKeyOf(proposal.ExpiresAtMs, id), said.Proof)
		}
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired}, err
	})
	if whyNot != nil {
		return rest.TransferStatus{ID: id, Status: rest.Pending}, fmt.Errorf("%w: %w", ErrUnknown, errors.Join(err, whyNot))
	}
	return expired, nil
}
