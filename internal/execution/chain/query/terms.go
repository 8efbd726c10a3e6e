package query

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file lists an account's open grants and holds. Their terms are gathered from finalized blocks, behind the
// chain's writer, so no reorg touches them. Only a block that has bundles is read, which its header shows.

const (
	// listedMax is how many terms one page looks up in the state.
	listedMax = 100
	// unsavedBlocksMax is how many blocks without bundles are passed before that is written down.
	unsavedBlocksMax = 128
	termsInterval    = time.Second
)

// termsReader is how far the finalized blocks have been read for terms.
type termsReader struct {
	mu          sync.Mutex
	read, saved archive.TermsRead
}

// FollowTerms keeps the terms of grants and holds before their blocks are pruned, until ctx ends.
func (r *Reader) FollowTerms(ctx context.Context) {
	for pause := termsInterval; await.Sleep(ctx, pause); {
		r.terms.mu.Lock()
		m, before := r.Now(), r.terms.read
		if pause = termsInterval; !m.readTerms() && r.terms.read != before {
			pause /= 20
		}
		m.Close()
		r.terms.mu.Unlock()
	}
}

// readTerms reads on for as much as a page of a feed may cost, and reports whether it has reached the finalized block.
func (m *Moment) readTerms() bool {
	t, store := &m.reader.terms, m.reader.config.Archive
	if m.Final == nil {
		return true
	} else if t.read.Next == 0 {
		t.read = store.TermsRead()
	}
	if t.read.Next < m.Meta.From {
		t.read = archive.TermsRead{From: m.Meta.From, Next: m.Meta.From}
	}
	t.read.Next = max(t.read.Next, m.Meta.Terminal.Height) // No work block has a bundle.
	var blocks []*ledger.Block
	for cost := 0; t.read.Next <= m.Final.Header.Height && cost < pageCostMax; t.read.Next++ {
		record := m.Archive.RecordAt(t.read.Next)
		if cost += readCost; record != nil && record.Header.Weight() > record.Header.TransferCount {
			block, err := m.body(record)
			if err != nil {
				break // It is damaged and will be fetched again, or has just been pruned.
			}
			blocks, cost = append(blocks, block), cost+block.Body.Weight()
		}
	}
	if len(blocks) > 0 || t.read.Next >= t.saved.Next+unsavedBlocksMax {
		store.PutTerms(t.read, blocks)
		t.saved = t.read
	}
	return t.read.Next > m.Final.Header.Height
}

// withTerms runs scan while the table of terms is as of the moment that it returns, and describes a page at that moment.
// Unless it fails, the caller closes the moment.
func (r *Reader) withTerms(account ledger.Address, scan func(*archive.Archive)) (m *Moment, page rest.TermsPage, err error) {
	r.terms.mu.Lock()
	defer r.terms.mu.Unlock()
	m = r.Now()
	if err = m.checkFinal(); err == nil && !m.readTerms() {
		err = readiness.Behind.Because("it is still reading its history for grants and holds").Err()
	} else if err == nil {
		_, page.Block, err = m.readRow(account.Row())
	}
	if err != nil {
		m.Close()
		return nil, page, err
	}
	if scan(r.config.Archive); r.terms.read.From > m.Meta.Terminal.Height+1 {
		page.HistoryMissing = &rest.HistoryGap{BelowHeight: r.terms.read.From}
	}
	return m, page, nil
}

// Grant says how an owner's grant stands.
func (r *Reader) Grant(owner ledger.Address, grant *ledger.Grant) (rest.GrantStatus, error) {
	m := r.Now()
	defer m.Close()
	return rest.ReadGrantStatus(owner, grant, m.readRow)
}

// Grants lists an owner's open grants whose terms this node has seen, from a row on.
func (r *Reader) Grants(owner ledger.Address, from ledger.Row) (rest.Grants, error) {
	var seen []*ledger.Grant
	m, page, err := r.withTerms(owner, func(a *archive.Archive) { seen = a.Grants(owner, from, listedMax+1) })
	if err != nil {
		return rest.Grants{}, err
	}
	defer m.Close()
	list := rest.Grants{Grants: []rest.GrantStatus{}, TermsPage: page}
	for i := 0; i < len(seen) && err == nil; i++ {
		var status rest.GrantStatus
		if status, err = rest.ReadGrantStatus(owner, seen[i], m.readRow); i == listedMax {
			list.NextCursor = &status.ID
		} else if status.State == rest.GrantOpen {
			list.Grants = append(list.Grants, status)
		}
	}
	return list, err
}

// Holds is [Reader.Grants] for the open holds that an account owns or may take.
func (r *Reader) Holds(account ledger.Address, from ledger.Row) (rest.Holds, error) {
	var seen []ledger.Hold
	m, page, err := r.withTerms(account, func(a *archive.Archive) { seen = a.Holds(account, from, listedMax+1) })
	if err != nil {
		return rest.Holds{}, err
	}
	defer m.Close()
	list := rest.Holds{Holds: []ledger.Hold{}, TermsPage: page}
	for i := 0; i < len(seen) && err == nil; i++ {
		var held ledger.Amount
		if held, _, err = m.readRow(seen[i].Row()); i == listedMax {
			list.NextCursor = new(wire.Hash(seen[i].Row()))
		} else if held > 0 {
			list.Holds = append(list.Holds, seen[i])
		}
	}
	return list, err
}
