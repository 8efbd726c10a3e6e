package httpapi

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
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
	var balance ledger.Amount
	var label chain.Label
	err = s.turns.take(r.Context(), func() (err error) {
		balance, label, err = s.balance(query(r, "at"), address)
		return err
	})
	if err != nil {
		return blockRefusal(err)
	}
	return writeJSON(w, http.StatusOK, &rest.Account{Address: address, Balance: balance, Block: refOf(&label)})
}

func (s *Server) balance(at string, address ledger.Address) (ledger.Amount, chain.Label, error) {
	switch rest.View(at) {
	case "", rest.ViewFinalized:
		return s.Chain.Balance(chain.ViewFinalized, address)
	case rest.ViewHead:
		return s.Chain.Balance(chain.ViewHead, address)
	}
	height, err := strconv.ParseUint(at, 10, 64)
	if err != nil {
		return 0, chain.Label{}, rest.NewProblem(rest.CodeMalformed, "at is %.24q; give finalized, head, or the height of a finalized block", at)
	}
	return s.Chain.BalanceAt(height, address)
}

func blockRefusal(err error) error {
	if errors.Is(err, chain.ErrNotFound) {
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
		Kind: header.Kind.String(), TotalWork: header.TotalWork, StateRoot: header.StateRoot, FeeAccount: header.FeeAccount,
		Transfers: make([]rest.BlockTransfer, len(body.Transfers)), Withdrawals: make([]rest.Withdrawal, len(body.Withdrawals)),
	}
	for i, id := range body.IDs(s.Chain.ChainID()) {
		t := &body.Transfers[i]
		answer.Transfers[i] = rest.BlockTransfer{ID: id, Payer: t.Payer, Payee: t.Payee, Amount: t.Amount, Fee: t.Fee, Outcome: body.Outcomes[i]}
	}
	for i, withdrawal := range body.Withdrawals {
		answer.Withdrawals[i] = rest.Withdrawal{Payer: ledger.StakingAccount, Payee: withdrawal.Payee, Amount: withdrawal.Amount}
	}
	return writeJSON(w, http.StatusOK, &answer)
}

func (s *Server) block(name string) (*ledger.Block, chain.Label, error) {
	if view := chain.View(name); view == chain.ViewHead || view == chain.ViewFinalized {
		label, err := s.Chain.Latest(view)
		if err != nil {
			return nil, label, err
		}
		if block := s.Chain.Block(label.Hash); block != nil {
			return block, label, nil
		}
		return nil, label, chain.ErrNoHistory
	}
	// A hash may be all digits, so it is tried first.
	if hash, err := wire.ParseHash(name); err == nil {
		return s.Chain.BlockByHash(hash)
	}
	if height, err := strconv.ParseUint(name, 10, 64); err == nil {
		return s.Chain.BlockAt(height)
	}
	return nil, chain.Label{}, rest.NewProblem(rest.CodeMalformed, "%.24q names no block; give head, finalized, a height, or a hash in lower-case hex", name)
}

// getTree labels blocks as head, so it is refused whenever head is.
func (s *Server) getTree(w http.ResponseWriter, _ *http.Request) error {
	if _, err := s.Chain.Latest(chain.ViewHead); err != nil {
		return refusal(err)
	}
	rule, recent := s.Chain.Rule(), s.Chain.Recent()
	tree := rest.Tree{Blocks: make([]rest.TreeBlock, len(recent))}
	for i := range recent {
		header := &recent[i].Header
		tree.Blocks[i] = rest.TreeBlock{
			View: rest.View(recent[i].View), Height: header.Height, Hash: recent[i].Hash, ParentHash: header.Parent, TimeMs: header.TimeMs,
			Kind: header.Kind.String(), TotalWork: header.TotalWork, Transfers: int(header.TransferCount),
			Terminal: rule.Terminal(header), OldRules: header.Signal.IsZero(),
		}
	}
	return writeJSON(w, http.StatusOK, &tree)
}
