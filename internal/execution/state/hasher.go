package state

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/state/shalanes"
)

const (
	// joinsAtOnce fills the lanes a few times, and stays in the processor's first cache.
	joinsAtOnce = 64
	// paddedBranchBytes is two blocks of SHA-256.
	paddedBranchBytes  = 128
	paddedLeafBytesMax = leafAccountsMax*rowBytes + paddedBranchBytes
)

// hasher puts hashes off until it has many, since sixteen side by side take little longer than five in turn. A summary
// that it is asked for has its count at once, which is all that the tree's shape depends on. It has its hash after
// [hasher.run], and must stay where it is until then.
type hasher struct {
	jobs     []shalanes.Job // The leaves that wait.
	messages []byte
	joins    [][]pendingJoin // By depth.
	branches *[joinsAtOnce][paddedBranchBytes]byte
}

type pendingJoin struct{ parent, left, right *Summary }

// leaf is [hashLeaf] for later. It copies the rows.
func (h *hasher) leaf(into *Summary, all rows) {
	if *into = (Summary{Accounts: uint64(all.count())}); len(all) == 0 {
		return
	}
	if cap(h.messages)-len(h.messages) < paddedLeafBytesMax { // Those that wait stay where they are.
		h.messages = make([]byte, 0, max(2*cap(h.messages), 4*paddedLeafBytesMax))
	}
	start := len(h.messages)
	h.messages = shalanes.Pad(append(append(h.messages, leafDomain...), all...), len(leafDomain)+len(all))
	h.jobs = append(h.jobs, shalanes.Job{Message: h.messages[start:], Sum: (*[32]byte)(&into.Hash)})
}

// join is the function of that name, for later. The halves may themselves be waiting, if they were given a greater depth.
func (h *hasher) join(depth uint16, parent, left, right *Summary) {
	if *parent = (Summary{Accounts: left.Accounts + right.Accounts}); parent.Accounts == 0 {
		return
	}
	for len(h.joins) <= int(depth) {
		h.joins = append(h.joins, nil)
	}
	h.joins[depth] = append(h.joins[depth], pendingJoin{parent, left, right})
}

func (h *hasher) run() {
	slices.SortFunc(h.jobs, func(a, b shalanes.Job) int { return len(a.Message) - len(b.Message) })
	shalanes.Sum(h.jobs)
	h.jobs, h.messages = h.jobs[:0], h.messages[:0]
	for depth, joins := range slices.Backward(h.joins) {
		for some := range slices.Chunk(joins, joinsAtOnce) {
			h.runJoins(some)
		}
		clear(joins) // Or a hasher that is kept for later would keep old trees.
		h.joins[depth] = joins[:0]
	}
}

func (h *hasher) runJoins(joins []pendingJoin) {
	if h.branches == nil {
		h.branches = new([joinsAtOnce][paddedBranchBytes]byte)
		for i := range h.branches {
			shalanes.Pad(h.branches[i][:branchBytes], branchBytes)
		}
	}
	for i, join := range joins {
		putBranch((*[branchBytes]byte)(h.branches[i][:]), join.left, join.right)
		h.jobs = append(h.jobs, shalanes.Job{Message: h.branches[i][:], Sum: (*[32]byte)(&join.parent.Hash)})
	}
	shalanes.Sum(h.jobs)
	clear(h.jobs)
	h.jobs = h.jobs[:0]
}

// arena lends values that stay where they are until it is reset.
type arena[T any] struct {
	slabs []*[arenaSlabItems]T
	used  int
}

const arenaSlabItems = 8

// take returns a value that may have been used before.
func (a *arena[T]) take() *T {
	if a.used == len(a.slabs)*arenaSlabItems {
		a.slabs = append(a.slabs, new([arenaSlabItems]T))
	}
	a.used++
	return a.at(a.used - 1)
}

// at returns the value that was taken nth, from zero.
func (a *arena[T]) at(n int) *T { return &a.slabs[n/arenaSlabItems][n%arenaSlabItems] }

func (a *arena[T]) reset() { a.used = 0 }
