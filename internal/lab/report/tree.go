package report

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	heightsAround = 10
	rowHeight     = 26
)

// blockTree is every known block near the terminal one. The finalized chain is the top row.
type blockTree struct {
	Height int
	Blocks []treeBlock
}

type treeBlock struct {
	X, Y, ParentX, ParentY int
	Class, Title           string
	Number                 uint64
}

func (t timeline) tree() blockTree {
	final := map[string]bool{}
	for _, node := range t.Nodes {
		for _, link := range node.Chain[:node.FinalizedCount] {
			final[link.Hash] = true
		}
	}
	var centre uint64
	for _, b := range t.Blocks {
		if b.Kind == "work" && (final[b.Hash] || len(final) == 0) {
			centre = b.Height
		}
	}
	first := centre - min(centre, heightsAround)

	var tree blockTree
	placed, work := map[string]treeBlock{}, map[string]uint64{}
	taken := map[[2]int]bool{}
	for _, b := range t.Blocks {
		if work[b.Hash] = b.TotalWork; b.Height < first || b.Height > centre+heightsAround {
			continue
		}
		block := treeBlock{
			X: 20 + int(b.Height-first)*(plotWidth-40)/(2*heightsAround), Y: rowHeight, Number: b.Height,
			Class: t.classOf(b, work[b.ParentHash]), Title: fmt.Sprintf("%d %.8s, %d transfers", b.Height, b.Hash, b.Size()),
		}
		parent, hasParent := placed[b.ParentHash]
		if !final[b.Hash] {
			for block.Y = max(parent.Y, 2*rowHeight); taken[[2]int{block.X, block.Y}]; {
				block.Y += rowHeight
			}
		}
		if block.ParentX, block.ParentY = block.X, block.Y; hasParent {
			block.ParentX, block.ParentY = parent.X, parent.Y
		}
		taken[[2]int{block.X, block.Y}], placed[b.Hash] = true, block
		tree.Blocks, tree.Height = append(tree.Blocks, block), max(tree.Height, block.Y+rowHeight)
	}
	return tree
}

func (t timeline) classOf(b record.Block, parentWork uint64) string {
	switch {
	case b.Kind == "staked":
		return "staked"
	case parentWork >= t.Setup.Threshold:
		return "shadow"
	case b.TotalWork >= t.Setup.Threshold:
		return "terminal"
	}
	return "work"
}
