package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/activity"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	headersPerPage = 25
	// sampledBlocksMax bounds the headers read for a sample. A chain that has grown by more is catching up.
	sampledBlocksMax = 64
)

// explorerRoutes are the calls that the node's own page needs, besides those that merchants use.
func (s *Server) explorerRoutes() []route {
	return []route{{
		id: "getHeaders", method: http.MethodGet, path: "/v1/headers", handle: s.getHeaders, claim: s.claimFrom("from"),
		summary: "List blocks",
		details: "Up to 25 blocks of the head's chain, without their transfers.",
		parameters: []parameter{{
			name: "from", in: "query", pattern: numberPattern, example: "0",
			details: "The height of the newest. By default, and at most, the head's.",
		}},
		answers:  ok("The blocks.", rest.Headers{}),
		problems: []rest.Code{rest.CodeMalformed, rest.CodeSyncing},
	}, {
		id: "getActivity", method: http.MethodGet, path: "/v1/activity", handle: s.getActivity,
		summary: "See the last ten minutes",
		details: "Waits, the rate of transfers, and the stake online, as this node saw them.",
		answers: ok("The samples.", rest.Activity{}),
	}, {
		id: "getNetwork", method: http.MethodGet, path: "/v1/network", handle: s.getNetwork,
		summary: "Read the node's network file",
		details: "It is only this node's word. To check this node's receipts, get the file from its publisher.",
		answers: page("The chain_id, and the file without its genesis section, which can be huge.", "application/json"),
	}}
}

func (s *Server) getNetwork(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/json")
	write(w, http.StatusOK, s.Revision().Encode())
	return nil
}

func (s *Server) getActivity(w http.ResponseWriter, _ *http.Request) error {
	nowMs := s.Clock.NowMs()
	return writeJSON(w, http.StatusOK, &rest.Activity{
		TimeMs: nowMs, IntervalMs: uint64(activity.Interval.Milliseconds()), SpanMs: uint64(activity.Span.Milliseconds()),
		Samples: s.activity.Samples(time.Now(), nowMs),
	})
}

func (s *Server) getHeaders(w http.ResponseWriter, r *http.Request) error {
	from, err := numberIn(r, "from", query.Newest)
	if err != nil {
		return err
	}
	tags, err := s.Chain.Headers(from, headersPerPage)
	if err != nil {
		return refusal(err)
	}
	if !s.recency().Sure() {
		listed := len(tags)
		tags = slices.DeleteFunc(tags, func(tag query.BlockTag) bool { return tag.View == query.ViewHead })
		// A short page would say that the node's history ends there.
		if final := s.Chain.Status().Finalized; final != nil && len(tags) < listed {
			if tags, err = s.Chain.Headers(min(from, final.Height), headersPerPage); err != nil {
				return refusal(err)
			}
		}
	}
	answer := rest.Headers{Blocks: make([]rest.BlockSummary, len(tags))}
	for i := range tags {
		header := &tags[i].Header
		answer.Blocks[i] = rest.BlockSummary{
			View: rest.View(tags[i].View), Height: header.Height, Hash: tags[i].Hash, ParentHash: header.Parent,
			TimeMs: header.TimeMs, Kind: header.Kind.String(), Transfers: int(header.TransferCount),
			FeeAccount: header.FeeAccount,
		}
		if tags[i].View == query.ViewFinalized {
			answer.Blocks[i].FinalizedAtMs = s.activity.FinalizedAtMs(header.Height)
		}
	}
	return writeJSON(w, http.StatusOK, &answer)
}

// recordActivity fills the activity log until ctx ends. It only reads, and nothing waits for it.
func (s *Server) recordActivity(ctx context.Context) {
	ticker := time.NewTicker(activity.Interval)
	defer ticker.Stop()
	before, beforeAt := s.Chain.Status(), time.Now()
	final, advanced := s.watches.latest()
	for {
		select {
		case <-ctx.Done():
			return
		case <-advanced:
			above := final
			final, advanced = s.watches.latest()
			// What a node finds final when it starts or catches up became so at some other time.
			if above > 0 && s.Chain.Status().Syncing.IsZero() {
				s.activity.Finalized(above, final, s.Clock.NowMs())
			}
		case <-ticker.C:
			now, at := s.Chain.Status(), time.Now()
			s.activity.Sample(at, s.measure(&before, &now, at.Sub(beforeAt)))
			before, beforeAt = now, at
		}
	}
}

// measure describes the time between two statuses of the chain.
func (s *Server) measure(before, now *query.Status, elapsed time.Duration) (sample rest.ActivitySample) {
	if c := s.consensus(s.Contact()); c != nil && c.Up && c.Syncing == "" && c.TotalStake > 0 {
		sample.OnlineShare = new(float64(c.OnlineStake) / float64(c.TotalStake))
	}
	if !before.Syncing.IsZero() || !now.Syncing.IsZero() || elapsed <= 0 {
		return sample
	}
	if added, whole := s.headersAbove(before.Head.Height, now.Head); whole {
		transfers := 0
		for i := range added {
			transfers += int(added[i].TransferCount)
		}
		sample.PerSecond = new(float64(transfers) / elapsed.Seconds())
	}
	if before.Finalized == nil || now.Finalized == nil {
		return sample
	}
	finalized, _ := s.headersAbove(before.Finalized.Height, *now.Finalized)
	for i := range finalized {
		if atMs := s.activity.FinalizedAtMs(finalized[i].Height); atMs != nil {
			tookMs := *atMs - min(finalized[i].TimeMs, *atMs)
			if sample.FinalityMs == nil || tookMs > *sample.FinalityMs {
				sample.FinalityMs = &tookMs
			}
		}
	}
	return sample
}

// headersAbove walks down from a header to a height, and reports whether it got there.
func (s *Server) headersAbove(height uint64, header ledger.Header) (headers []ledger.Header, whole bool) {
	for held := true; held && header.Height > height && len(headers) < sampledBlocksMax; {
		headers = append(headers, header)
		if header.Height == height+1 {
			return headers, true
		}
		header, held = s.Chain.Header(header.Parent)
	}
	return headers, len(headers) == 0
}
