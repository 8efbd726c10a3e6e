package check

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const never = math.MaxInt64

// run is a record, indexed.
type run struct {
	*record.Record
	tally
	terminalMs, healedMs, endMs int64

	blocks map[string]*record.Block
	// chain is the longest finalized chain that any node served. Everything is compared with it, so
	// it does not matter which node was right: any disagreement is a violation.
	chain  []*record.Block
	places places
	// unclaimed counts, at each height, the transfers that no client is yet known to have sent.
	unclaimed []int
	// bundles are those that clients sent, by id.
	bundles map[string]sentBundle
	// deposited is what the chain's transfers have staked.
	deposited uint64
	// finalSeenMs[h] is when any node first called height h, or a higher one, finalized.
	finalSeenMs []int64
	// unreadable is the first failure to read a spool.
	unreadable error
}

func (r *run) noteUnreadable(err error) { r.unreadable = cmp.Or(r.unreadable, err) }

func (r *run) contents(block *record.Block) []record.Included {
	transfers, err := block.Contents()
	r.noteUnreadable(err)
	return transfers
}

// withMends returns a copy of the record in which each mend of a corrupt store is a fault of its own.
func withMends(rec record.Record) *record.Record {
	rec.Faults = slices.Clone(rec.Faults)
	for _, f := range rec.Faults {
		for _, mend := range f.Mends {
			f.Targets, f.FromMs, f.UndoneMs, f.UntilMs = []int{mend.Node}, mend.FromMs, mend.UntilMs, mend.UntilMs
			rec.Faults = append(rec.Faults, f)
		}
	}
	return &rec
}

func index(rec *record.Record) *run {
	r := &run{Record: withMends(*rec), terminalMs: rec.TerminalMs(), blocks: map[string]*record.Block{}}
	r.bundles, r.counted.Steps = map[string]sentBundle{}, map[string]int{}
	for _, host := range rec.Hosts {
		r.healedMs, r.endMs = max(r.healedMs, host.HealedMs), max(r.endMs, host.EndMs)
	}
	for i := range rec.Blocks {
		r.blocks[rec.Blocks[i].Hash] = &rec.Blocks[i]
	}

	var longest []record.Link
	for _, node := range rec.Nodes {
		if node.FinalizedCount > len(longest) {
			longest = node.Chain[:node.FinalizedCount]
		}
	}
	for _, link := range r.withAncestors(longest) {
		block := r.blocks[link.Hash]
		if block == nil || block.Partial {
			break // The clients' hosts stopped reading before this block, so no answer rests on it.
		}
		r.chain = append(r.chain, block)
	}
	r.placeTransfers(&r.once)
	r.streamTransfers()

	r.finalSeenMs = slices.Repeat([]int64{never}, len(r.chain))
	for s := range r.sightings() {
		if s.View == "finalized" && len(r.chain) > 0 {
			height := min(s.Height, uint64(len(r.chain)-1))
			r.finalSeenMs[height] = min(r.finalSeenMs[height], s.firstMs)
		}
	}
	for height := len(r.chain) - 2; height >= 0; height-- {
		r.finalSeenMs[height] = min(r.finalSeenMs[height], r.finalSeenMs[height+1])
	}
	return r
}

// withAncestors fills in the start of a chain whose node had pruned it, from the blocks that were fetched as they came.
func (r *run) withAncestors(chain []record.Link) []record.Link {
	chain = slices.Clone(chain)
	for height := len(chain) - 1; height > 0; height-- {
		if child := r.blocks[chain[height].Hash]; child != nil && chain[height-1].Hash == "" {
			chain[height-1].Hash = child.ParentHash
		}
	}
	return chain
}

// sighting is a node naming a block in an answer.
type sighting struct {
	record.BlockRef
	node int
	// The node had given this answer by firstMs, and still gave it at or after lastMs.
	firstMs, lastMs int64
	legacy          bool
	// isHead is true if it named the block as its head, not just as a block on the way to it.
	isHead bool
	// polled is true if the answer was to a poll of the status, and not to a client.
	polled bool
	// repeats counts the later answers that it stands for too.
	repeats int
	// stale is true if the answer was marked so. That excuses no head, but tells which rule of the node let it out.
	stale bool
}

func (r *run) sightingIn(a *record.Reply, isHead bool) sighting {
	return sighting{BlockRef: a.Block, node: a.Node, firstMs: a.AtMs, lastMs: a.AskedMs, legacy: r.legacyAt(a.Node, a.AskedMs), isHead: isHead}
}

func (r *run) sightings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		more := true
		emit := func(s sighting) { more = more && (s.Hash == "" || yield(s)) }
		for _, node := range r.Nodes {
			for _, s := range node.Statuses {
				emit(sighting{s.Head, node.Index, s.FromMs, s.LastAskedMs, s.Legacy, true, true, 0, s.Stale})
				emit(sighting{s.Finalized, node.Index, s.FromMs, s.LastAskedMs, s.Legacy, false, true, 0, s.Stale})
			}
		}
		for _, s := range r.answered {
			emit(s)
		}
		for _, read := range r.Reads {
			s := r.sightingIn(&read.Reply, read.At == "head")
			s.stale = read.Stale
			emit(s)
		}
	}
}

// legacyAt reports whether the node may still have been on the old rules at that time.
func (r *run) legacyAt(node int, atMs int64) bool {
	if !r.Setup.Nodes[node].Legacy {
		return false
	}
	return !slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		return f.Action == "upgrade" && f.UntilMs != 0 && f.UntilMs <= atMs && slices.Contains(f.Targets, node)
	})
}

func (r *run) onChain(height uint64, hash string) bool {
	return height < uint64(len(r.chain)) && r.chain[height].Hash == hash
}

// crossing places a work block against the threshold.
func (r *run) crossing(b *record.Block) (terminal, shadow bool) {
	parent := r.blocks[b.ParentHash]
	if b.Kind != "work" || parent == nil {
		return false, false
	}
	shadow = parent.TotalWork >= r.Setup.Threshold
	return b.TotalWork >= r.Setup.Threshold && !shadow, shadow
}

// at writes a time as scenarios do.
func (r *run) at(timeMs int64) string {
	if r.terminalMs == 0 {
		return fmt.Sprintf("start%+.1fs", float64(timeMs-r.Setup.StartMs)/1000)
	}
	return fmt.Sprintf("terminal%+.1fs", float64(timeMs-r.terminalMs)/1000)
}

func lastView(node record.Node) record.View {
	if len(node.Statuses) == 0 {
		return record.View{Down: true}
	}
	return node.Statuses[len(node.Statuses)-1].View
}
