package httpapi

import (
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// runBytesTarget ends a run with the block that reaches it. It is 11 s of blocks at 1,000 transfers a second.
const runBytesTarget = 2 << 20

func (s *Server) runRoute() route {
	return route{
		id: "getLedger", method: http.MethodGet, path: "/v1/ledger", handle: s.getRun, claim: s.claimFrom("from"),
		summary: "Read finalized blocks, with proof",
		details: "Consecutive finalized blocks, whole, and a proof that the last is final. A reader who checks them " +
			"knows that no entry was invented or left out. There are none if from is not final yet. " +
			"From version 3 on, a block goes only to a reader who says that it knows its rules, as by Accept: */*; rules=4.",
		parameters: orFresh([]parameter{
			{name: "from", in: "query", pattern: "^(finalized|[0-9]{1,19})$", example: "1",
				details: "The first height, or finalized (the default) for the newest block."},
			{name: "limit", in: "query", pattern: "^[1-9][0-9]{0,2}$", details: "The most blocks to give: 1 to 999."},
			{name: "headers", in: "query", pattern: "^(true|false)$", details: "With true, each body is left empty."},
		}...),
		answers:  page("The blocks in SSZ; docs/api.md has the layout.", rest.RunContentType),
		problems: []rest.Code{rest.CodeMalformed, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing},
	}
}

func (s *Server) getRun(w http.ResponseWriter, r *http.Request) (err error) {
	headers, err := truthIn(r, "headers")
	if err != nil {
		return err
	}
	limit := rest.RunBlocksMax
	if text := queryValue(r, "limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > 999 {
			return rest.NewProblem(rest.CodeMalformed, "limit is %.24q; give 1 to 999", text)
		}
	}
	from, text := uint64(query.Newest), queryValue(r, "from")
	newest := text == "" || text == string(rest.ViewFinalized)
	if !newest {
		if from, err = strconv.ParseUint(text, 10, 64); err != nil {
			return rest.NewProblem(rest.CodeMalformed, "from is %.24q; give a height, or finalized", text)
		}
	}
	to, err := s.Chain.FinalUpTo(from, max(from, from+uint64(limit)-1)) // The sum may wrap around.
	if err != nil {
		return refusal(err)
	}
	if newest {
		from = to
	}

	var run rest.Run
	for height, size := from, 0; height <= to && size < runBytesTarget; height++ {
		block, err := s.runBlock(height, headers)
		if err != nil {
			return refusal(err)
		}
		run.Blocks, size = append(run.Blocks, *block), size+wire.MustSize(block)
	}
	if len(run.Blocks) > 0 {
		last := &run.Blocks[len(run.Blocks)-1].Header
		if err := rest.CheckReader(r.Header.Get("Accept"), last.Version); err != nil {
			return err
		}
		proof, err := s.Chain.ProveBlock(last.Height)
		if err != nil {
			return refusal(err)
		}
		run.Proof = wire.MustMarshal(proof)
	}
	w.Header().Set("Content-Type", rest.RunContentType)
	write(w, http.StatusOK, wire.MustMarshal(&run))
	return nil
}

func (s *Server) runBlock(height uint64, headerOnly bool) (*ledger.Block, error) {
	if !headerOnly {
		block, _, err := s.Chain.BlockAt(height)
		return block, err
	}
	header, err := s.Chain.FinalHeader(height)
	return &ledger.Block{Header: header}, err
}
