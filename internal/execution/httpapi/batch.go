package httpapi

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// batchBytesMax has room for a full batch of the largest transfers, indented.
const batchBytesMax = 1200 * rest.BatchTransfersMax

// What a batch is charged for each transfer: its inquiry, and the receipt that it may come to hold.
const inquiryBytes, receiptBytes = 512, 4 << 10

func (s *Server) sendBatch(c *call) error {
	poll, wish, err := s.optionsOf(c.r)
	if err != nil {
		return err
	}
	inquiries, err := s.submitBatch(c, wish)
	if err != nil {
		return err
	}
	open := slices.DeleteFunc(slices.Clone(inquiries), func(q *inquiry) bool { return q.err != nil || q.status.Final })
	if c.wantsStream() {
		report := func(some []*inquiry) error { return s.streamResults(c, some) }
		if err := report(inquiries); err != nil {
			return err
		}
		return s.await(c, poll, open, report)
	}
	if err := s.await(c, poll, open, nil); err != nil {
		return err
	}
	return c.answer(c.UrgentTurn, func(w http.ResponseWriter) error {
		answer := rest.BatchResults{Results: make([]rest.BatchResult, len(inquiries))}
		for i, q := range inquiries {
			answer.Results[i] = s.resultOf(q)
		}
		return writeJSON(w, http.StatusOK, &answer)
	})
}

// submitBatch takes a turn for every few transfers, so that other clients are served in between. If
// one is refused, the transfers from there on are told busy, and those before keep their answers.
func (s *Server) submitBatch(c *call, wish receiptWish) ([]*inquiry, error) {
	body, err := c.readBody(batchBytesMax, "send fewer transfers")
	if err != nil {
		return nil, err
	}
	var texts []json.RawMessage
	err = c.Turn(c.r.Context(), func() error {
		var problem *rest.Problem
		if texts, problem = rest.SplitBatch(body); problem != nil {
			return problem
		}
		if wish.wanted {
			return c.Keep(len(texts) * (inquiryBytes + receiptBytes))
		}
		return c.Keep(len(texts) * inquiryBytes)
	})
	if err != nil {
		return nil, err
	}
	inquiries := make([]*inquiry, 0, len(texts))
	for some := range slices.Chunk(texts, transfersPerTurn) {
		err = c.Turn(c.r.Context(), func() error {
			inquiries = append(inquiries, s.submitAll(c, some, wish)...)
			return nil
		})
		if err != nil {
			break
		}
	}
	for len(inquiries) < len(texts) {
		inquiries = append(inquiries, &inquiry{err: err})
	}
	for i, q := range inquiries {
		q.index = i
	}
	c.DropBody(body)
	return inquiries, nil
}

// submitAll checks the signatures together, which halves their cost.
func (s *Server) submitAll(c *call, texts []json.RawMessage, wish receiptWish) []*inquiry {
	var all, decoded []*inquiry
	var transfers []*ledger.Transfer
	for _, text := range texts {
		q := &inquiry{wish: wish}
		if transfer, problem := rest.DecodeTransfer(text); problem != nil {
			q.err = problem
		} else if s.outbid(c, &transfer) {
			q.err = mempoolFull()
		} else {
			decoded, transfers = append(decoded, q), append(transfers, &transfer)
		}
		all = append(all, q)
	}
	checked, errs := s.Pool.CheckAll(transfers)
	for i, q := range decoded {
		if errs[i] != nil {
			q.err = rest.InvalidTransfer(errs[i])
		} else {
			s.take(c, q, checked[i], transfers[i])
		}
	}
	return all
}

func (s *Server) resultOf(q *inquiry) rest.BatchResult {
	if q.err != nil {
		return rest.BatchResult{Problem: s.problemOf("sendBatch", q.err)}
	}
	return rest.BatchResult{Status: &q.status}
}

// streamResults ends with a comment, which is the heartbeat when there are no results.
func (s *Server) streamResults(c *call, inquiries []*inquiry) error {
	if len(inquiries) == 0 {
		return c.sendEvents([]byte(":\n\n"))
	}
	var text []byte
	err := c.UrgentTurn(c.r.Context(), func() error {
		for _, q := range inquiries {
			result := s.resultOf(q)
			text = appendEvent(text, "", "", &rest.BatchEvent{Index: q.index, Status: result.Status, Problem: result.Problem})
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.sendEvents(append(text, ":\n\n"...))
}
