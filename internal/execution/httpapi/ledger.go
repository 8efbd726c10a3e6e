package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func parseAddress(r *http.Request) (ledger.Address, error) {
	address, err := ledger.ParseAddress(r.PathValue("address"))
	if err != nil {
		return address, rest.NewProblem(rest.CodeBadAddress, "%v", err)
	}
	return address, nil
}

func (s *Server) getAccount(w http.ResponseWriter, r *http.Request) error {
	address, err := parseAddress(r)
	if err != nil {
		return err
	}
	balance, label, err := s.balance(queryValue(r, "at"), address)
	if err != nil {
		return blockRefusal(err)
	}
	answer := rest.Account{Address: address, Balance: balance, Block: refOf(&label)}
	if at := query.View(queryValue(r, "at")); at == "" || at == label.View {
		answer.Age = s.ageOf(label.View, label.Header.TimeMs)
	}
	return writeJSON(w, http.StatusOK, &answer)
}

func (s *Server) getBalanceProof(w http.ResponseWriter, r *http.Request) error {
	address, err := parseAddress(r)
	if err != nil {
		return err
	}
	return s.proveRow(w, address.Row())
}

func (s *Server) proveRow(w http.ResponseWriter, row ledger.Row) error {
	age := s.ageOf(query.ViewFinalized, s.Clock.NowMs()) // The proof that follows is of this block, or a newer one.
	age.AgeMs = max(age.AgeMs, s.ageOf(query.ViewFinalized, s.Chain.ProvedTimeMs()).AgeMs)
	proof, err := s.Chain.ProveRow(row)
	if err != nil {
		return refusal(err)
	}
	proof.Age = age
	return writeJSON(w, http.StatusOK, proof)
}

func (s *Server) balance(at string, address ledger.Address) (ledger.Amount, query.BlockTag, error) {
	switch rest.View(at) {
	case "", rest.ViewFinalized:
		return s.Chain.Balance(query.ViewFinalized, address)
	case rest.ViewHead:
		return s.Chain.Balance(query.ViewHead, address)
	}
	height, err := strconv.ParseUint(at, 10, 64)
	if err != nil {
		return 0, query.BlockTag{}, rest.NewProblem(rest.CodeMalformed, "at is %.24q; give finalized, head, or the height of a finalized block", at)
	}
	return s.Chain.BalanceAt(height, address)
}

func blockRefusal(err error) error {
	if errors.Is(err, blocktree.ErrNotFound) {
		return rest.NewProblem(rest.CodeUnknownBlock, "this node has no such block; /v1/status shows how far its chain goes")
	}
	return refusal(err)
}

func (s *Server) getBlock(w http.ResponseWriter, r *http.Request) error {
	block, label, err := s.block(r.PathValue("block"))
	if err != nil {
		return blockRefusal(err)
	}
	header, body := &block.Header, &block.Body
	answer := rest.Block{
		View: rest.View(label.View), Height: header.Height, Hash: label.Hash, ParentHash: header.Parent, TimeMs: header.TimeMs,
		Kind: header.Kind.String(), TotalWork: header.TotalWork, StateRoot: header.StateRoot, StateHeight: header.StateHeight(),
		FeeAccount: header.FeeAccount, Transfers: []rest.BlockTransfer{}, Withdrawals: make([]rest.Withdrawal, len(body.Withdrawals)),
	}
	if r.PathValue("block") == string(label.View) {
		answer.Age = s.ageOf(label.View, label.Header.TimeMs)
	} else if label.View == query.ViewHead {
		answer.Stale = !s.recency().Sure()
	}
	for i, withdrawal := range body.Withdrawals {
		answer.Withdrawals[i] = rest.Withdrawal{Payer: ledger.StakingAccount, Payee: withdrawal.Payee, Amount: withdrawal.Amount}
	}
	// A height would not do, since a devnet or a relaunch can put another chain at the same URL.
	if label.View == query.ViewFinalized && r.PathValue("block") == label.Hash.String() {
		w.Header().Set("Cache-Control", "max-age=86400, immutable")
		w.Header().Set("Vary", "Accept")
	}
	w.Header().Set("Content-Type", "application/json")
	write(w, http.StatusOK, s.encodeBlock(&answer, body))
	return nil
}

// blockTransferBytesMax is the longest JSON of a plain [rest.BlockTransfer].
const blockTransferBytesMax = 310

// encodeBlock puts the transfers into an answer that has none, one at a time. Given them all,
// package json would grow a buffer of 8 MB for a full block, and keep one for each core.
func (s *Server) encodeBlock(answer *rest.Block, body *ledger.Body) []byte {
	outline, _ := json.Marshal(answer) // The shapes of package rest cannot fail.
	const list = `"transfers":[`
	at := bytes.Index(outline, []byte(list)) + len(list)
	whole := append(make(text, 0, len(outline)+len(body.Transfers)*blockTransferBytesMax+1), outline[:at]...)
	for i, before := 0, ""; i < len(body.Transfers); i, before = i+1, "," {
		t := &body.Transfers[i]
		whole = whole.blockTransfer(before, &rest.BlockTransfer{
			ID: t.ID(s.Chain.ChainID()), Payer: t.Payer, Payee: t.Payee, Amount: t.Amount, Fee: t.Fee, Outcome: body.Outcomes[i],
			Steps: t.Steps(),
		})
	}
	return append(append(whole, outline[at:]...), '\n')
}

func (s *Server) block(name string) (*ledger.Block, query.BlockTag, error) {
	if view := query.View(name); view == query.ViewHead || view == query.ViewFinalized {
		label, err := s.Chain.Latest(view)
		if err != nil {
			return nil, label, err
		}
		block, _, err := s.Chain.BlockByHash(label.Hash)
		return block, label, err
	}
	// A hash may be all digits, so it is tried first.
	if hash, err := wire.ParseHash(name); err == nil {
		return s.Chain.BlockByHash(hash)
	}
	if height, err := strconv.ParseUint(name, 10, 64); err == nil {
		return s.Chain.BlockAt(height)
	}
	return nil, query.BlockTag{}, rest.NewProblem(rest.CodeMalformed, "%.24q names no block; give head, finalized, a height, or a hash in lower-case hex", name)
}

// getTree calls no block head while a read of the head would be refused, or marked stale.
func (s *Server) getTree(c *call) error {
	sure := s.awaitHead(c, statusWait).Sure()
	return c.answer(c.Turn, func(w http.ResponseWriter) error { return s.writeTree(w, sure) })
}

func (s *Server) writeTree(w http.ResponseWriter, sure bool) error {
	recent, err := s.Chain.Tree(sure)
	if err != nil {
		return refusal(err)
	}
	rule := s.Chain.Rule()
	tree := rest.Tree{Blocks: make([]rest.TreeBlock, len(recent))}
	for i := range recent {
		header := &recent[i].Header
		tree.Blocks[i] = rest.TreeBlock{
			View: rest.View(recent[i].View), Height: header.Height, Hash: recent[i].Hash, ParentHash: header.Parent, TimeMs: header.TimeMs,
			Kind: header.Kind.String(), TotalWork: header.TotalWork, Transfers: int(header.TransferCount),
			Terminal: rule.Terminal(header), OldRules: header.Signals(wire.Hash{}),
		}
	}
	return writeJSON(w, http.StatusOK, &tree)
}
