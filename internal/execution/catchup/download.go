package catchup

import (
	"context"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A download is the fetch of a proved chain's blocks.
type download struct {
	chain *headers.Chain
	// bid is nil if it waits for no turn.
	bid      *bid
	claimant p2p.PeerID
	// final spares the payloads the checks that [chain.Chain.ImportFinal] leaves out.
	final bool
}

// legTransfers is how many transfers end a leg. A fetch that competes for turns must show a gain within
// stalledAfter, while its legs share the line. If it did not, every new head would displace it, and the
// node would never get further. So its legs are small: a pipeline of them takes 2 s at 20 Mbit/s.
func (d *download) legTransfers() int {
	if d.bid == nil {
		return answerTransfers
	}
	return answerTransfers / pipelineDepth
}

func (s *Syncer) download(ctx context.Context, d download) error {
	if err := s.arbiter.awaitFetch(ctx, d.bid); err != nil {
		return err
	}
	tip := d.chain.Tip()
	var report *stage
	if d.bid == nil || d.chain.Blocks() > shortGapMax && s.outweighsHead(tip) {
		report = s.progress.begin(fetchingUpTo(tip), Blocks, d.chain.Blocks())
		defer report.end()
	}
	segments, batch := d.chain.Segments()
	for i, segment := range segments {
		var err error
		if i > 0 {
			if batch, err = s.fetchHeaders(ctx, holders(tip), span(segment)); err != nil {
				return err
			}
		}
		legs := legsOf(batch, d.legTransfers(), s.chain.Has)
		report.advance(uint64(segment.Count) - blocksIn(legs))
		err = pipeline(ctx, len(legs), func(ctx context.Context, i int) (checkedLeg, error) {
			return s.fetchLeg(ctx, &d, legs[i])
		}, func(fetched checkedLeg) error {
			if err := s.importLeg(ctx, fetched); err != nil {
				return err
			}
			s.arbiter.gained(d.bid)
			report.advance(uint64(fetched.count))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func fetchingUpTo(tip *ledger.Header) string {
	return fmt.Sprintf("fetching the chain up to height %d", tip.Height)
}

// A leg is a span that one answer can carry.
type leg struct {
	span
	holders hint
}

// legsOf divides headers, which come newest first, down to one that is held. The legs are oldest first.
func legsOf(batch []ledger.Header, transfersEnough int, held func(wire.Hash) bool) (legs []leg) {
	transfers := 0
	for i := range batch {
		header, hash := &batch[i], batch[i].Hash()
		if held(hash) {
			break
		}
		if n := len(legs); n == 0 || legs[n-1].Count == blocksMax || transfers >= transfersEnough {
			legs, transfers = append(legs, leg{span: span{Newest: hash}, holders: holders(header)}), 0
		}
		legs[len(legs)-1].Count++
		transfers += int(header.TransferCount)
	}
	slices.Reverse(legs)
	return legs
}

func blocksIn(legs []leg) (count uint64) {
	for _, l := range legs {
		count += uint64(l.Count)
	}
	return count
}

type checkedLeg struct {
	count  uint32
	blocks []*chain.Checked // Oldest first; none if they came some other way meanwhile.
	final  []*ledger.Block  // Finalized payloads, which follow those.
}

func (s *Syncer) fetchLeg(ctx context.Context, d *download, l leg) (checkedLeg, error) {
	fetched := checkedLeg{count: l.Count}
	if err := s.arbiter.awaitFetch(ctx, d.bid); err != nil || s.chain.Has(l.Newest) {
		return fetched, err
	}
	check := s.chain.CheckAhead
	if d.chain.Blocks() <= shortGapMax {
		check = s.chain.Check // Nothing else is waiting for the processors.
		if d.chain.Transfers() <= answerTransfers || l.Newest == d.chain.Tip().Hash() {
			// Few peers may have a new block yet. But one alone would be slow to send many that are full.
			l.holders.peer = d.claimant
		}
		if s.peers.AwaitGossip(ctx, l.Newest); s.chain.Has(l.Newest) {
			return fetched, nil
		}
	}
	blocks, err := s.fetchSpan(ctx, l.holders, l.span)
	if err != nil {
		return fetched, err
	}
	s.arbiter.gained(d.bid)
	for _, block := range slices.Backward(blocks) {
		if d.final && block.Header.Kind == ledger.KindStaked {
			fetched.final = append(fetched.final, block)
			continue
		}
		checked, err := check(block)
		if err != nil {
			return fetched, err
		}
		fetched.blocks = append(fetched.blocks, checked)
	}
	return fetched, nil
}

func (s *Syncer) importLeg(ctx context.Context, fetched checkedLeg) error {
	for _, checked := range fetched.blocks {
		if err := s.chain.ImportChecked(checked); err != nil {
			return err
		}
	}
	_, err := s.chain.ImportFinal(ctx, fetched.final)
	return err
}
