package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fetching allows for a round trip of over a second before the first byte. Its timeout outlasts the
// answers that a busy peer is busy with.
func fetching(discardedBytes func() int64) fetch.Config {
	return fetch.Config{Patience: 3 * time.Second, Timeout: 30 * time.Second, DiscardedBytes: discardedBytes}
}

var (
	// errLacking is one peer's honest failure to supply something.
	errLacking = errors.New("the peer does not hold it")
	// errUnavailable means that every peer has been asked in vain.
	errUnavailable = planner.ErrUnavailable
)

// A hint says whom to ask first, and how soon.
type hint struct {
	peer   p2p.PeerID
	likely func(*peers.Peer) bool
	// only leaves out the peers that are not likely, who would otherwise be asked last.
	only bool
	// want lacks its sources.
	want fetch.Want
	// bytesMax, unless zero, is above any honest answer.
	bytesMax int
}

func (h hint) first(peer p2p.PeerID) hint {
	h.peer = peer
	return h
}

func (h hint) as(want fetch.Want) hint {
	h.want = want
	return h
}

func (s *Syncer) sources(h hint) (sources []fetch.Source) {
	all := s.peers.All()
	for _, p := range all {
		switch {
		case p.ID == h.peer:
			sources = append(sources, fetch.Source{Remote: p.Remote, Odds: fetch.Named})
		case h.likely == nil || h.likely(&p):
			sources = append(sources, fetch.Source{Remote: p.Remote, Odds: fetch.Likely})
		case !h.only:
			sources = append(sources, fetch.Source{Remote: p.Remote, Odds: fetch.Unlikely})
		}
	}
	if !h.only {
		sources = append(sources, s.search.sources(all)...)
	}
	return sources
}

// ask returns the first response that passes check, from whichever peer gives it.
// A peer is banned if check's error wraps [p2p.ErrMisbehaved]. Checks may overlap.
func ask[Response any](
	ctx context.Context, s *Syncer, service *p2p.Service, h hint, request any, check func(*Response) error,
) (*Response, error) {
	encoded, want := wire.MustMarshal(request), h.want
	want.Sources = func() []fetch.Source { return s.sources(h) }
	one := func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (response *Response, err error) {
		arrived.SizeMax = h.bytesMax
		answer, err := service.RequestCounting(ctx, peer, encoded, arrived)
		if err == nil {
			response, err = decode[Response](answer)
		}
		if err == nil {
			err = check(response)
		}
		if errors.Is(err, p2p.ErrMisbehaved) {
			s.config.Host.Ban(peer, err)
		}
		return response, err
	}
	response, from, err := fetch.Get(ctx, s.fetcher, want, one)
	switch {
	case err == nil:
		s.search.noteAnswer(from.ID)
		return response, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return nil, fmt.Errorf("%w (%s)", errUnavailable, err.Error())
}
