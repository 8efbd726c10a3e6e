package headers

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// SegmentMax is how many headers share one remembered hash.
const SegmentMax = 1024

// ErrInvalid means that some header breaks a rule that all nodes share.
var ErrInvalid = errors.New("the headers are not a valid chain")

// Terms say how to judge a chain, and which of its blocks this node could take.
type Terms struct {
	BlockTimeMs uint64
	Rule        handoff.Rule
	// DueMs is the latest time that a block may bear. Later ones count for nothing, since false
	// timestamps bring the difficulty down and make any number of blocks nearly free.
	DueMs uint64
}

// A Segment is a block and its nearest ancestors, Count in all.
type Segment struct {
	Newest wire.Hash
	Count  uint32
}

// A Walk follows headers from a claimed block back towards one that this node holds.
//
// Headers can be invented without end, so a walk keeps only one hash for each segment, and the headers
// of the last. The rest are fetched again when their blocks are, and that hash then proves them.
type Walk struct {
	terms  Terms
	oldest ledger.Header
	steps  uint64
	hashes float64
	chain  Chain
}

// Begin starts a walk at a claimed header.
func Begin(claimed *ledger.Header, terms Terms) (*Walk, error) {
	w := &Walk{terms: terms, chain: Chain{claimed: *claimed}}
	return w, w.take(claimed, claimed.Hash())
}

// Oldest is the last header taken. Its parent is the next.
func (w *Walk) Oldest() *ledger.Header { return &w.oldest }

// Steps counts the headers taken.
func (w *Walk) Steps() uint64 { return w.steps }

// Hashes is the work that the seals so far have shown. Someone did it, whatever they turn out to hang from.
func (w *Walk) Hashes() float64 { return w.hashes }

// Step takes the parent of the oldest header.
func (w *Walk) Step(parent *ledger.Header) error {
	if err := w.checkParent(parent); err != nil {
		return err
	}
	return w.take(parent, w.oldest.Parent)
}

// Join ends the walk at the parent of the oldest header, which this node holds and has checked.
func (w *Walk) Join(held *ledger.Header) (*Chain, error) {
	if err := w.checkParent(held); err != nil {
		return nil, err
	}
	chain := w.chain
	if chain.blocks == 0 {
		chain.tip = *held
	}
	return &chain, nil
}

func (w *Walk) checkParent(parent *ledger.Header) error {
	if parent.Hash() != w.oldest.Parent {
		return fmt.Errorf("%w: block %s is not the parent of %s", ErrInvalid, parent.Ref(), w.oldest.Ref())
	}
	if err := CheckChild(parent, &w.oldest, w.terms.BlockTimeMs); err != nil {
		return fmt.Errorf("%w: block %s: %w", ErrInvalid, w.oldest.Ref(), err)
	}
	return nil
}

func (w *Walk) take(header *ledger.Header, hash wire.Hash) error {
	if err := CheckAlone(header, hash); err != nil {
		return fmt.Errorf("%w: block %s: %w", ErrInvalid, header.Ref(), err)
	}
	w.oldest, w.steps, w.hashes = *header, w.steps+1, w.hashes+float64(header.Difficulty)
	c := &w.chain
	if header.TimeMs > w.terms.DueMs || w.terms.Rule.Shadow(header) {
		// The walk goes on, since what lies under it may be wanted: a legacy peer's terminal block, say.
		*c = Chain{claimed: c.claimed}
		return nil
	}
	if c.blocks == 0 {
		c.tip = *header
	}
	if c.blocks%SegmentMax == 0 {
		c.segments, c.oldest = append(c.segments, Segment{Newest: hash}), c.oldest[:0]
	}
	c.segments[len(c.segments)-1].Count++
	c.oldest = append(c.oldest, *header)
	c.blocks, c.transfers = c.blocks+1, c.transfers+uint64(header.Weight())
	return nil
}

// A Chain is the blocks that this node lacks and could take, on the way to a claimed one. Every header
// from the claimed one down to a block that is held has passed every rule. Only [Walk.Join] makes one.
type Chain struct {
	claimed, tip      ledger.Header
	blocks, transfers uint64
	segments          []Segment       // Newest first.
	oldest            []ledger.Header // Those of the last segment.
}

// Claimed is the header at which the walk began.
func (c *Chain) Claimed() *ledger.Header { return &c.claimed }

// Tip is the newest header that is due and not mined past a terminal block. If there are no blocks
// to fetch, it is the one that is held.
func (c *Chain) Tip() *ledger.Header { return &c.tip }

// Blocks counts those that are lacking, up to the tip.
func (c *Chain) Blocks() uint64 { return c.blocks }

// Transfers counts those in the blocks.
func (c *Chain) Transfers() uint64 { return c.transfers }

// Segments divides the blocks, oldest first. It also returns the headers of the first, newest first.
func (c *Chain) Segments() (segments []Segment, first []ledger.Header) {
	segments = slices.Clone(c.segments)
	slices.Reverse(segments)
	return segments, c.oldest
}
