package peers

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	statusBytesMax = 4 << 10
	terminalsMax   = 32
	snapshotsMax   = 8
)

// Status is where a node says it stands. Nothing in it is proved.
type Status struct {
	Head ledger.Ref
	// LastWork is the last work block of the head's chain, and Work its total work.
	LastWork ledger.Ref
	Work     ledger.Work
	// Finalized is zero until the handoff is settled.
	Finalized ledger.Ref
	// HistoryFrom is the lowest height that it can serve.
	HistoryFrom uint64
	// Digest sums up its handoff settings, and is zero on the old rules.
	Digest wire.Hash
	// Terminals are the rivals that it holds, until one is settled.
	Terminals []wire.Hash `ssz-max:"32"`
	// Snapshots are the blocks whose accounts it can serve.
	Snapshots []ledger.Ref `ssz-max:"8"`
	// Serving says that it gives clients its head.
	Serving bool
}

// Legacy reports whether the node is on the old rules.
func (s *Status) Legacy() bool { return s.Digest.IsZero() }

const (
	campUpgraded uint8 = iota
	campLegacy
)

func campOf(digest wire.Hash) uint8 {
	if digest.IsZero() {
		return campLegacy
	}
	return campUpgraded
}

func statusOf(c *chain.Chain, digest wire.Hash) Status {
	at := c.Status()
	status := Status{Head: at.Head.Ref(), Work: at.Head.TotalWork, HistoryFrom: at.HistoryFrom, Digest: digest}
	status.LastWork, status.Serving = status.Head, at.Syncing.IsZero()
	if at.Terminal != nil {
		status.LastWork = at.Terminal.Ref()
	}
	if at.Finalized != nil {
		status.Finalized = at.Finalized.Ref()
	} else {
		terminals := c.Terminals()
		for _, header := range terminals[:min(len(terminals), terminalsMax)] {
			status.Terminals = append(status.Terminals, header.Hash())
		}
	}
	snapshots := c.Snapshots.Offered()
	for _, header := range snapshots[:min(len(snapshots), snapshotsMax)] {
		status.Snapshots = append(status.Snapshots, header.Ref())
	}
	return status
}

func decodeStatus(message []byte) (Status, error) {
	var status Status
	if err := wire.Unmarshal(message, &status); err != nil {
		return Status{}, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	return status, nil
}
