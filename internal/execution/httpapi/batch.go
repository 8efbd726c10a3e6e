package httpapi

import (
	"net/http"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// batchBytesMax has room for a full batch of the largest plain transfers, indented, or for bundles of as much weight.
const batchBytesMax = 1200 * rest.BatchTransfersMax

// What a batch is charged for each transfer: its inquiry and itself, and the receipt that it may come to hold.
const inquiryBytes, receiptBytes = 640, 4 << 10

// priorityTransfersMin make a batch worth more room than a single call: if it cannot wait, each asks again by itself.
const priorityTransfersMin = 8

func (s *Server) sendBatch(c *call) error {
	poll, wish, err := s.optionsOf(c.r)
	if err != nil {
		return err
	}
	c.WillWait(poll.wait)
	inquiries, err := s.submitBatch(c, wish)
	if err != nil {
		return err
	}
	if c.wantsStream() {
		return s.streamBatch(c, poll, inquiries)
	}
	s.reconsider(c, inquiries, nil)
	if err := s.awaitBatch(c, poll, inquiries, nil); err != nil {
		return err
	}
	if err := s.awaitKept(c, inquiries...); err != nil {
		return err
	}
	return c.answer(c.UrgentTurn, func(w http.ResponseWriter) error {
		answer, before := roomFor(inquiries...).raw(`{"results":[`), "{"
		for _, q := range inquiries {
			answer, before = answer.result(before, s.resultOf(q)), ",{"
		}
		return writeText(w, http.StatusOK, answer.raw("]}"))
	})
}

func (s *Server) awaitBatch(c *call, poll longPoll, inquiries []*inquiry, report func([]*inquiry) error) error {
	open := those(inquiries, (*inquiry).open)
	if len(open) >= priorityTransfersMin {
		poll.stay = admission.Priority
	}
	return s.await(c, poll, open, report)
}

// streamBatch tells of each transfer when it is refused, or is taken and a peer holds it, and again when it is final. If
// the wait ends first, it tells of those that the mempool does not have, or that no peer has.
func (s *Server) streamBatch(c *call, poll longPoll, inquiries []*inquiry) error {
	// These are looked at again with each report, which comes at least at each pulse. So they hold up no other's receipt.
	var unheld []*inquiry
	report := func(news []*inquiry) error {
		unheld = slices.DeleteFunc(unheld, (*inquiry).settled) // They are among the news.
		unreadable := those(unheld, func(q *inquiry) bool { return q.err != nil })
		news, unheld, _ = s.splitByHolder(append(those(unheld, (*inquiry).open), news...), s.Pool.OnlyHere)
		unheld = append(unheld, unreadable...)
		s.sync(news)
		return s.streamResults(c, news)
	}
	if err := report(those(inquiries, func(q *inquiry) bool { return q.unsent == nil && !q.unfunded() })); err != nil {
		return err
	}
	if judged := s.reconsider(c, inquiries, report); len(judged) > 0 {
		if err := report(judged); err != nil {
			return err
		}
	}
	if err := s.awaitBatch(c, poll, inquiries, report); err != nil {
		return err
	}
	if err := s.awaitKept(c, unheld...); err != nil {
		return err
	}
	if untold := append(unheld, those(inquiries, func(q *inquiry) bool { return q.unsent != nil })...); len(untold) > 0 {
		if err := s.streamResults(c, untold); err != nil {
			return err
		}
	}
	return c.released
}

func (s *Server) submitBatch(c *call, wish receiptWish) (inquiries []*inquiry, _ error) {
	body, err := c.readBody(batchBytesMax, "send fewer transfers")
	if err != nil {
		return nil, err
	}
	err = c.Turn(c.r.Context(), func() error {
		texts, problem := rest.SplitBatch(body)
		if problem != nil {
			return problem
		}
		for i, text := range texts {
			q := &inquiry{index: i, wish: wish, subnet: c.Subnet()}
			if transfer, problem := rest.DecodeTransfer(text); problem != nil {
				q.err = problem
			} else {
				q.given, q.unsent = &transfer, &transfer
			}
			inquiries = append(inquiries, q)
		}
		if wish.wanted {
			return c.Keep(len(texts) * (inquiryBytes + receiptBytes))
		}
		return c.Keep(len(texts) * inquiryBytes)
	})
	if err != nil {
		return nil, err
	}
	c.DropBody(body)
	for _, q := range those(inquiries, func(q *inquiry) bool { return q.unsent != nil }) {
		// After one refusal the others do not wait for theirs, or a batch could wait a thousand seconds.
		if s.needsHistory(q.unsent.ExpiresAtMs) {
			if err == nil {
				err = s.checkHistory(c, q.unsent.ExpiresAtMs)
			}
			if err != nil {
				q.unsent, q.err = nil, err
			}
		}
	}
	s.offerAll(c, inquiries)
	return inquiries, nil
}

// offerAll takes a turn for every few unsent transfers, so that other clients are served in between. If one
// is refused, the transfers from there on stay unsent. It returns the inquiries that are no longer so.
func (s *Server) offerAll(c *call, inquiries []*inquiry) (sent []*inquiry) {
	unsent := those(inquiries, func(q *inquiry) bool { return q.unsent != nil })
	var err error
	for some := range slices.Chunk(unsent, transfersPerTurn) {
		if err == nil {
			err = s.offers.Turn(c.r.Context(), c.Call, some...)
		}
		for i := 0; err != nil && i < len(some); i++ {
			some[i].err = err
		}
	}
	return those(unsent, func(q *inquiry) bool { return q.unsent == nil })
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
	var events text
	err := c.UrgentTurn(c.r.Context(), func() error {
		events = roomFor(inquiries...)
		for _, q := range inquiries {
			events = events.number(`data: {"index":`, uint64(q.index)).result(",", s.resultOf(q)).raw("\n\n")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.sendEvents(events.raw(":\n\n"))
}
