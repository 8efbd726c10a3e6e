package catchup

import "github.com/larchmont-pay/larchmont/internal/platform/p2p"

// Relayer is who would be asked first for a missing block.
func (s *Syncer) Relayer() any { return s.relayer.Load() }

// SetRelayer stands in for a peer's being first with a block.
func (s *Syncer) SetRelayer(peer p2p.PeerID) { s.relayer.Store(peer) }

func (s *Syncer) AncestorsAbove() uint64 { return s.ancestorsAbove() }
