package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const transferBytesMax = rest.TransferTextMax

func (s *Server) sendTransfer(c *call) error {
	poll, wish, badOptions := s.optionsOf(c.r)
	c.Unwatch(poll.wait)
	body, err := c.readBody(transferBytesMax, "send one transfer")
	if err = cmp.Or(err, badOptions); err != nil {
		return err
	}
	transfer, problem := rest.DecodeTransfer(body)
	if problem != nil {
		return problem
	}
	c.WillWait(poll.wait)
	q, backlogged := &inquiry{wish: wish, subnet: c.Subnet(), given: &transfer, unsent: &transfer}, s.Pool.Backlogged()
	// A payer who outbids a backlog may share an address with the flood, as behind a processor or a proxy.
	if suggested := s.Pool.SuggestedFee(); suggested > s.Pool.MinFee() && transfer.Bid() >= suggested {
		c.Favor()
		poll.stay = admission.Priority
	}
	if transfer.ExpiresAtMs < s.Clock.NowMs() { // It only asks for its outcome, as thousands do after an overload.
		if err := c.YieldToBlocks(c.r.Context(), false); err != nil {
			return err
		}
	}
	if err := s.checkHistory(c, transfer.ExpiresAtMs); err != nil {
		return err
	}
	repeated := backlogged && s.Pool.Has(transfer.ID(s.Chain.ChainID()))
	if err := s.offers.Turn(c.r.Context(), c.Call, q); err != nil {
		return err
	}
	s.reconsider(c, []*inquiry{q}, nil)
	if q.unsent != nil {
		if c.retryAfter = s.Pool.RetryAfter(); c.retryAfter > 0 && s.promptRefusals.Allow() {
			return overloaded()
		}
	}
	// A client who is told no news comes straight back, and a flood of those takes the processor from the
	// blocks that would end it. So that answer takes a second, even if the client cannot wait or did not ask to.
	if noNews := q.unsent != nil && backlogged || c.retryAfter > 0 || repeated && q.open(); noNews &&
		(poll.wait < pauseFor || !c.MayWait(poll.stay)) && s.hasFinality() {
		poll.wait, poll.stay = pauseFor, max(poll.stay, admission.Pause)
	}
	if q.open() {
		err = s.await(c, poll, []*inquiry{q}, nil)
	}
	if err == nil {
		err = s.awaitKept(c, q)
	}
	if err = cmp.Or(err, q.err); err != nil {
		return err
	}
	return writeStatus(c.w, submittedCode(q.status), q)
}

// hasFinality keeps the chain's large status off the stack of a call that goes on to wait.
//
//go:noinline
func (s *Server) hasFinality() bool { return s.Chain.Status().Finalized != nil }

func (s *Server) optionsOf(r *http.Request) (poll longPoll, wish receiptWish, err error) {
	if poll, err = s.longPollOf(r); err == nil {
		wish, err = receiptWishOf(r)
	}
	return poll, wish, err
}

// bySubnet cuts a list into runs that have one caller's subnet, for each of which the mempool is locked once.
func bySubnet(inquiries []*inquiry) (runs [][]*inquiry) {
	for start, end := 0, 1; start < len(inquiries); end++ {
		if end == len(inquiries) || inquiries[end].subnet != inquiries[start].subnet {
			runs, start = append(runs, inquiries[start:end]), end
		}
	}
	return runs
}

// refusable reports whether a transfer that is outbid can be refused unchecked. One that is in a block, or has expired,
// cannot: its sender is asking for an outcome, and work that was accepted comes first.
func (s *Server) refusable(transfer *ledger.Transfer) bool {
	if transfer.ExpiresAtMs <= s.Clock.NowMs() {
		return false
	}
	status, held, err := s.statusOf(transfer.ID(s.Chain.ChainID()), transfer.ExpiresAtMs, false)
	return err == nil && status.Status == rest.Pending && !held
}

// offer submits the inquiries' unsent transfers. Those that the mempool has no room for stay unsent. It checks
// their signatures together, at a fraction of the cost, so they may be of several calls.
func (s *Server) offer(inquiries []*inquiry) {
	var unchecked, fresh []*inquiry
	var transfers []*ledger.Transfer
	for _, run := range bySubnet(inquiries) {
		unsent := make([]*ledger.Transfer, len(run))
		for i, q := range run {
			unsent[i], q.err = q.unsent, mempool.ErrFull
		}
		for i, outbid := range s.Pool.OutbidAll(run[0].subnet, unsent) {
			if !outbid || !s.refusable(unsent[i]) {
				unchecked, transfers = append(unchecked, run[i]), append(transfers, unsent[i])
			}
		}
	}
	checked, errs := s.Pool.CheckAll(transfers)
	var submitted []*mempool.Checked
	for i, q := range unchecked {
		if errs[i] != nil {
			q.unsent, q.err = nil, rest.InvalidTransfer(errs[i])
			continue
		}
		q.id, q.expiresAtMs = checked[i].ID(), max(q.unsent.ExpiresAtMs, 1) // Zero would mean not known.
		if q.wish.wanted {
			q.wish.transfer = q.unsent
		}
		// The chain answers if it can. A block that is not final may yet be undone.
		if s.read(q); q.err == nil && !q.status.Final {
			fresh, submitted = append(fresh, q), append(submitted, checked[i])
		} else if q.unsent = nil; q.status.Reason == rest.ReasonExpired {
			s.Pool.NoteExpired(q.id, q.expiresAtMs) // So that asking by id gives the same verdict.
		}
	}
	if s.WhyStranded != nil {
		if reason := s.WhyStranded(); !reason.IsZero() {
			for _, q := range fresh {
				q.unsent, q.err = nil, syncing(reason)
			}
			return
		}
	}
	now := time.Now()
	for _, run := range bySubnet(fresh) {
		for i, err := range s.Pool.SubmitAll(run[0].subnet, submitted[:len(run)]) {
			if run[i].err = s.poolRefusal(run[i].id, err); !errors.Is(err, mempool.ErrFull) {
				run[i].unsent, run[i].takenAt = nil, now
			}
		}
		submitted = submitted[len(run):]
	}
	s.Pool.SeekHolders(idsOf(s.needingHolders(fresh))) // Now, so that a long poll has the answer when it ends.
}

func writeStatus(w http.ResponseWriter, code int, q *inquiry) error {
	return writeText(w, code, roomFor(q).status("", &q.status))
}

func submittedCode(status rest.TransferStatus) int {
	if status.Final {
		return http.StatusOK
	}
	return http.StatusAccepted
}

const noVerdict = "this is no verdict, so send the same transfer again"

func overloaded() *rest.Problem {
	return rest.NewProblem(rest.CodeBusy, "the network is offered more than it can carry; %s after Retry-After", noVerdict)
}

// poolRefusal says what a client can do about the pool's answer, if that was a refusal.
func (s *Server) poolRefusal(id wire.Hash, err error) error {
	switch {
	case errors.Is(err, mempool.ErrPastExpiry):
		if _, seen := s.Pool.Expiry(id); seen {
			return nil
		}
		return rest.NewProblem(rest.CodePastExpiry,
			"the expiry is behind this node's clock, %d, but not yet behind finalized time; %s for one", s.Clock.NowMs(), noVerdict)
	case errors.Is(err, mempool.ErrExpiryTooFar):
		return rest.NewProblem(rest.CodeExpiryTooFar,
			"the expiry is more than an hour ahead of this node's clock, %d; %s within its last hour",
			s.Clock.NowMs(), noVerdict)
	case errors.Is(err, mempool.ErrFeeTooLow):
		return rest.NewProblem(rest.CodeFeeTooLow,
			"the fee is below this node's minimum of %s, which a bundle pays for each unit of its weight. The minimum "+
				"can fall, and this transfer could then be paid, so sign another only once this one has expired", s.Pool.MinFee())
	case errors.Is(err, mempool.ErrTooNew):
		return rest.NewProblem(rest.CodeNoBundlesYet,
			"bundles begin with version 3 of the rules, and grants with version 4, and this node's chain has not come so far; %s once it has", noVerdict)
	case errors.Is(err, mempool.ErrUnfunded):
		return rest.NewProblem(rest.CodeUnfunded,
			"the payer cannot cover this fee, those of its waiting transfers, and the amount if it is an exit; %s once it is funded", noVerdict)
	}
	return err
}

// statusOf is the one place where a status is decided. expiresAtMs is 0 for a caller who has only
// the id, and then a transfer that neither chain nor pool knows is an error. held says that a block has it, as one may
// have a pending transfer while the node names no head.
func (s *Server) statusOf(id wire.Hash, expiresAtMs uint64, wantsFields bool) (_ rest.TransferStatus, held bool, _ error) {
	known := true
	if expiresAtMs == 0 {
		// The pool comes first, since a transfer leaves it only after the chain has it.
		expiresAtMs, known = s.Pool.Expiry(id)
	}
	fate, err := s.Chain.TransferStatus(id, expiresAtMs)
	if err != nil {
		return rest.TransferStatus{}, false, refusal(err)
	}
	status := rest.TransferStatus{ID: id, Final: fate.Final()}
	if wantsFields {
		// A block that has just been pruned takes nothing from the verdict.
		if status.Transfer, err = s.fieldsOf(id, fate); err != nil && !errors.Is(err, blocktree.ErrNoHistory) {
			return rest.TransferStatus{}, false, refusal(err)
		}
	}
	if fate.Block != nil {
		status.Block = new(refOf(fate.Block))
	}
	switch {
	case fate.Expired:
		status.Status, status.Reason = rest.Rejected, rest.ReasonExpired
	case !fate.Held() && !known:
		return status, false, rest.NewProblem(rest.CodeUnknownTransfer, "this node does not know the transfer, "+
			"which is no verdict; send it again for its status, or ask an archive if it is old")
	case fate.Block == nil || !status.Final && !s.recency().Sure():
		status.Status, status.Block, status.PastExpiry = rest.Pending, nil, !fate.Held() && expiresAtMs < s.Clock.NowMs()
	case !status.Final:
		status.Status, status.WouldDecline = rest.Included, fate.Outcome == ledger.Declined
	default:
		fields, transfer := status.Transfer, status.Transfer
		if transfer == nil && fate.Outcome == ledger.Declined {
			if transfer, err = s.Chain.TransferAt(id, fate); err != nil {
				return rest.TransferStatus{}, false, refusal(err)
			}
		}
		status = finalStatus(id, fate, transfer)
		status.Transfer = fields
	}
	return status, fate.Held(), nil
}

// finalStatus is that of a transfer in a finalized block. It needs the transfer only if that was declined.
func finalStatus(id wire.Hash, fate query.TransferStatus, transfer *ledger.Transfer) rest.TransferStatus {
	status := rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: new(refOf(fate.Block))}
	if fate.Outcome == ledger.Declined {
		status.Status, status.Reason = rest.Rejected, rest.ReasonDeclined(transfer)
	}
	return status
}

// checkHistory comes before the turn of a look-up. After a start, the first in each hour of history reads all the ids
// of that hour. Anyone can sign a transfer with any expiry, so that must not be done in a turn.
func (s *Server) checkHistory(c *call, expiresAtMs uint64) error {
	if !s.needsHistory(expiresAtMs) {
		return nil
	}
	return c.Chore(c.r.Context(), func() { s.Chain.CheckHistory(expiresAtMs) })
}

func (s *Server) needsHistory(expiresAtMs uint64) bool {
	return expiresAtMs != 0 && expiresAtMs < s.Clock.NowMs() && !s.Chain.HistoryChecked(expiresAtMs)
}

func (s *Server) getTransfer(c *call) error {
	id, err := parseID(c.r)
	if err != nil {
		return err
	}
	poll, wish, err := s.optionsOf(c.r)
	if err != nil {
		return err
	}
	expiresAtMs, _ := s.Pool.Expiry(id)
	if err := s.checkHistory(c, expiresAtMs); err != nil {
		return err
	}
	q := &inquiry{id: id, wish: wish, wantsFields: true}
	if err := c.Turn(c.r.Context(), func() error { s.read(q); return nil }); err != nil {
		return err
	}
	headBy := time.Now().Add(rest.HeadWait) // The caller's own wait counts towards that for a head.
	// An unknown transfer may be on its way from another node. A syncing node sends the client on at once.
	if !q.status.Final && (q.err == nil || hasCode(q.err, rest.CodeUnknownTransfer)) {
		err = s.await(c, poll, []*inquiry{q}, nil)
	}
	if err == nil {
		err = s.confirm(c, q, headBy)
	}
	if err == nil && q.err == nil && q.status.Status == rest.Pending {
		q.takenAt, err = time.Now(), s.Pool.Keep(c.Subnet(), id) // It may have come only from a peer.
	}
	if err == nil {
		err = s.awaitKept(c, q)
	}
	if err = cmp.Or(err, q.err); err != nil {
		return err
	}
	return writeStatus(c.w, http.StatusOK, q)
}

// confirm looks again once the head is the present one, if the answer rests on that. "No block has it" and "this
// block has it" both do. A transfer that only waits here is pending under the lease, as it was when it was taken.
func (s *Server) confirm(c *call, q *inquiry, headBy time.Time) error {
	restsOnHead := q.held && !q.status.Final || hasCode(q.err, rest.CodeUnknownTransfer)
	if !restsOnHead || q.status.Status == rest.Included || q.err != nil && (c.dated || s.recency().Sure()) {
		return nil
	}
	now := s.awaitHead(c, time.Until(headBy))
	if err := s.readAll(c, []*inquiry{q}); err != nil || q.status.Final {
		return err
	} else if why := now.WhyNoDenial(); now.OutOfTouch || q.err != nil && !why.IsZero() {
		return syncing(why)
	}
	return nil
}

// fieldsOf returns a transfer that is waiting or in a block, or nil.
func (s *Server) fieldsOf(id wire.Hash, fate query.TransferStatus) (*ledger.Transfer, error) {
	if fate.Held() {
		return s.Chain.TransferAt(id, fate)
	}
	if waiting, found := s.Pool.Get(id); found {
		return &waiting, nil
	}
	if fate, err := s.Chain.TransferStatus(id, 0); err == nil && fate.Held() {
		return s.Chain.TransferAt(id, fate) // It has just left the pool for a block.
	}
	return nil, nil
}

func hasCode(err error, code rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Code == code
}

func parseID(r *http.Request) (wire.Hash, error) {
	id, err := wire.ParseHash(r.PathValue("id"))
	if err != nil {
		return id, rest.NewProblem(rest.CodeMalformed, "that is not a transfer's id (%v); give 64 lower-case hex digits", err)
	}
	return id, nil
}
