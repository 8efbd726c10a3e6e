package consensus

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	threshold  = 1000
	difficulty = 100
)

func networkRule() handoff.Rule { return handoff.Rule{Threshold: threshold} }

// ledgerModel is the truth about every work block and payload, whoever knows of it.
type ledgerModel struct {
	headers   map[wire.Hash]*ledger.Header
	work      []*ledger.Header // In the order mined.
	published []*ledger.Header
	terminal  map[wire.Hash]bool
	corrupt   map[wire.Hash]bool // Payloads that no engine accepts.
	requests  []timedRequest
	// loaded gives payloads a count of transfers, and lulls leaves that out for one slot in four.
	loaded, lulls bool
	traffic       *traffic
}

func newLedgerModel(requests []timedRequest) ledgerModel {
	return ledgerModel{
		headers:  make(map[wire.Hash]*ledger.Header),
		terminal: make(map[wire.Hash]bool),
		corrupt:  make(map[wire.Hash]bool),
		requests: requests,
	}
}

// mine adds a work block. Only the end of the old chain matters here, so the first has no parent,
// and lies just below the threshold.
func (l *ledgerModel) mine(parent *ledger.Header, timeMs uint64) *ledger.Header {
	header := &ledger.Header{Height: 9, TimeMs: timeMs, Difficulty: difficulty, TotalWork: threshold - 1, Nonce: uint64(len(l.work))}
	if parent != nil {
		header.Parent, header.Height = parent.Hash(), parent.Height+1
		header.Difficulty += ledger.Work(len(l.work)) // Rivals differ in weight, which must not matter.
		header.TotalWork = parent.TotalWork + header.Difficulty
		l.terminal[header.Hash()] = parent.TotalWork < threshold
	}
	l.headers[header.Hash()], l.work = header, append(l.work, header)
	return header
}

// lastBelow returns the block that every terminal block extends.
func (l *ledgerModel) lastBelow() *ledger.Header {
	if len(l.work) == 0 {
		return l.mine(nil, 0)
	}
	return l.work[0]
}

// build returns a payload with the requests that are due. The parent need not exist.
func (l *ledgerModel) build(parent wire.Hash, p core.Propose) *ledger.Block {
	timeMs := p.TimeMs
	payload := &ledger.Block{
		Header: ledger.Header{Parent: parent, TimeMs: timeMs, Kind: ledger.KindStaked, Version: p.Version},
		Body:   ledger.Body{Withdrawals: p.Withdrawals},
	}
	cursor := &payload.Header.StakeCursor.Index
	if header := l.headers[parent]; header != nil {
		payload.Header.Height, *cursor = header.Height+1, header.StakeCursor.Index
	}
	for ; int(*cursor) < len(l.requests) && l.requests[*cursor].atMs < timeMs; *cursor++ {
		if r := l.requests[*cursor].StakeRequest; r.Amount > 0 {
			payload.Body.Requests = append(payload.Body.Requests, r)
		} else {
			payload.Body.Transfers = append(payload.Body.Transfers, ledger.Transfer{Payer: r.Payer, Payee: r.Payer, Memo: r.Memo})
		}
	}
	if payload.CommitBody(nil); l.loaded && (!l.lulls || p.Slot%4 != 0) {
		payload.Header.TransferCount++ // The pace goes by this, and only the engine checks it.
	}
	l.traffic.fill(&payload.Header, p.TransfersMax)
	l.headers[payload.Header.Hash()] = &payload.Header
	return payload
}

// spoil turns a payload into one that execution refuses.
func (l *ledgerModel) spoil(payload *ledger.Block) *ledger.Block {
	spoiled := *payload
	spoiled.Header.StateRoot[0] ^= 1
	hash := spoiled.Header.Hash()
	l.headers[hash], l.corrupt[hash] = &spoiled.Header, true
	return &spoiled
}

// sound reports whether a payload is one that may become final, given that its parent may.
func (l *ledgerModel) sound(payload wire.Hash) bool {
	header := l.headers[payload]
	parent := l.headers[header.Parent]
	return !l.corrupt[payload] && parent != nil && parent.TimeMs < header.TimeMs && (parent.Kind == ledger.KindStaked || l.terminal[header.Parent])
}
