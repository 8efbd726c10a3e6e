package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Node is all that was seen of one node.
type Node struct {
	Index int `json:"index"`
	// Statuses are its answers to GET /v1/status in order, from start to end. One
	// poller asks, and asks again only after an answer, so the order is the node's.
	Statuses []Status `json:"statuses"`
	// Chain is its answer to GET /v1/blocks/HEIGHT for each height from 0 to its
	// head, read at the end; the index is the height. The first FinalizedCount were
	// labelled finalized. Links are zero below the history that the node keeps.
	// ChainError says why the reading stopped short, if it did.
	Chain          []Link `json:"chain"`
	FinalizedCount int    `json:"finalized_count"`
	ChainError     string `json:"chain_error,omitempty"`
	// GaveTree says that a node on the old rules was in touch at the end.
	GaveTree bool `json:"gave_tree,omitempty"`
	// LastCause is such a node's sync.cause then. It is empty if the node served its head.
	LastCause string `json:"last_cause,omitempty"`
	// Signatures is its signature log, which wipes and restores leave alone. All of
	// a node's validators vote alike.
	Signatures []Signature `json:"signatures,omitempty"`
	// BlockDelays counts beacon blocks by how long after their slot began they first
	// reached this node, from `start` on: entry i is for delays in
	// (i*DelayBucketMs, (i+1)*DelayBucketMs], and the last takes all longer ones.
	BlockDelays []uint64 `json:"block_delays,omitempty"`
	Costs       []Cost   `json:"costs"`
	// PeerTraffic is read from the node's own metrics.
	PeerTraffic []PeerTraffic `json:"peer_traffic,omitempty"`
	// StateBytes is the size of its engine's directory at the end.
	StateBytes int64 `json:"state_bytes"`
	// TookSnapshot says that its engine logged that it was installing a snapshot, below which it holds no history.
	TookSnapshot bool `json:"took_snapshot,omitempty"`
	// SlowSync is set if it ever said syncing for 20 s on end.
	SlowSync *SlowSync `json:"slow_sync,omitempty"`
}

// SlowSync is a node's longest stretch of syncing, with the ends of its logs as they were when that was over.
type SlowSync struct {
	FromMs       int64  `json:"from_ms"`
	UntilMs      int64  `json:"until_ms"`
	EngineLog    string `json:"engine_log"`
	ConsensusLog string `json:"consensus_log"`
}

// DelayBucketMs is the width of a bucket in Node.BlockDelays.
const DelayBucketMs = 50

// Status is a run of equal answers to GET /v1/status.
type Status struct {
	// FromMs is when the first of them arrived. LastAskedMs is when the last was
	// asked for: the node gave this answer at or after that time.
	FromMs      int64 `json:"from_ms"`
	LastAskedMs int64 `json:"last_asked_ms"`
	View
}

// View is what a node said of itself. It is comparable.
type View struct {
	// Down is true if there was no answer, and then the rest is zero.
	Down    bool   `json:"down,omitempty"`
	Legacy  bool   `json:"legacy,omitempty"`
	Phase   string `json:"phase,omitempty"`
	Syncing bool   `json:"syncing,omitempty"`
	// Head and Finalized are zero where the node said null.
	Head      BlockRef `json:"head,omitzero"`
	Finalized BlockRef `json:"finalized,omitzero"`
	Terminal  Terminal `json:"terminal,omitzero"`
	// Stale is the node's mark that Head or Finalized may not be the newest.
	Stale bool `json:"stale,omitempty"`
}

// LacksOnlyTheHandoff reports whether a node on the old rules ended in touch, and kept its head back for no other reason
// than that its peers had handed off, or its shadow chain had stopped.
func (n *Node) LacksOnlyTheHandoff() bool {
	return n.GaveTree && (n.LastCause == "" || n.LastCause == "plan" || n.LastCause == "mining")
}

// Terminal is the terminal block that a node follows; zero if it has none.
type Terminal struct {
	Height  uint64 `json:"height"`
	Hash    string `json:"hash"`
	Settled bool   `json:"settled,omitempty"`
}

// BlockRef is the label on an answer. A zero Hash means that there was none.
type BlockRef struct {
	View   string `json:"view"`
	Height uint64 `json:"height"`
	Hash   string `json:"hash"`
	TimeMs int64  `json:"time_ms"`
}

// Link is a block of one node's chain. Digest is Block.ContentDigest of what that
// node served, so that nodes can be compared in full without being stored in full.
type Link struct {
	Hash   string `json:"hash"`
	Digest string `json:"digest"`
}

// Block is an answer to GET /v1/blocks/….
type Block struct {
	Height     uint64 `json:"height"`
	Hash       string `json:"hash"`
	ParentHash string `json:"parent_hash"`
	TimeMs     int64  `json:"time_ms"`
	// Kind is "work" or "staked".
	Kind       string `json:"kind"`
	TotalWork  uint64 `json:"total_work,string"`
	StateRoot  string `json:"state_root"`
	FeeAccount string `json:"fee_account"`
	// ByUpgraded is set only on a block that is known from a tree alone, which gives no FeeAccount.
	ByUpgraded bool `json:"by_upgraded,omitempty"`
	// Partial marks a block that was recorded without Transfers and Withdrawals. After
	// Load, only hosts without clients saw it, and no client's answer can name it.
	Partial bool `json:"partial,omitempty"`
	// A recorded block has its transfers in one of these two; see [Block.Contents].
	Spooled     Extent       `json:"spooled,omitzero"`
	Transfers   []Included   `json:"transfers,omitempty"`
	Withdrawals []Withdrawal `json:"withdrawals,omitempty"`
	// SeenMs is when the block was first fetched from any node: within a poll of
	// its becoming a head, or at the end of the run if nothing ever named it.
	SeenMs int64 `json:"seen_ms"`
}

// Included is a transfer in a block.
type Included struct {
	ID     string `json:"id"`
	Payer  string `json:"payer"`
	Payee  string `json:"payee"`
	Amount uint64 `json:"amount,string"`
	Fee    uint64 `json:"fee,string"`
	// Outcome is "applied" or "declined".
	Outcome string `json:"outcome"`
	Steps   []Step `json:"steps,omitempty"`
}

// Withdrawal is a move out of the staking account.
type Withdrawal struct {
	Payer  string `json:"payer"`
	Payee  string `json:"payee"`
	Amount uint64 `json:"amount,string"`
}

// ContentDigest is a short digest of all that a node serves of a block. The block must not have been spooled.
func (b *Block) ContentDigest() string {
	h := sha256.New()
	_, _ = fmt.Fprintln(h, b.Height, b.Hash, b.ParentHash, b.TimeMs, b.Kind, b.TotalWork,
		b.StateRoot, b.FeeAccount, b.Withdrawals)
	// Every node's copy of every transfer passes here, which is too many for fmt.
	var line []byte
	for _, t := range b.Transfers {
		line = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(line[:0], t.Amount), t.Fee)
		for _, field := range [...]string{t.ID, t.Payer, t.Payee, t.Outcome} {
			line = append(append(line, field...), ' ')
		}
		if len(t.Steps) > 0 {
			line = fmt.Appendln(line, t.Steps)
		}
		h.Write(line)
	}
	return hex.EncodeToString(h.Sum(nil)[:6])
}

// Signature is a line of a node's signature log.
type Signature struct {
	// TimeMs is by the node's own clock, which a fault may have skewed.
	TimeMs int64 `json:"time_ms"`
	// Kind is "block", "notarize" or "finalize".
	Kind  string `json:"kind"`
	Era   uint64 `json:"era"`
	Round uint64 `json:"round"`
	Slot  uint64 `json:"slot"`
	// TurnInSlot tells apart the blocks of one slot.
	TurnInSlot uint8 `json:"turn_in_slot,omitempty"`
	// Block is the hash of a beacon block, not of a ledger block.
	Block string `json:"block"`
}

// Cost is what a node's processes together have used.
type Cost struct {
	AtMs int64 `json:"at_ms"`
	// CPUMs is user and system time so far. It runs on across restarts.
	CPUMs int64 `json:"cpu_ms"`
	RSSMB int64 `json:"rss_mb"`
	// EngineCPUMs and EngineRSSMB are the engine's part of those.
	EngineCPUMs int64 `json:"engine_cpu_ms"`
	EngineRSSMB int64 `json:"engine_rss_mb"`
}

// PeerTraffic is what a node's processes have exchanged with peers since the sample before.
type PeerTraffic struct {
	AtMs int64 `json:"at_ms"`
	// KB is by "layer/protocol". It counts streams' bytes, duplicates included, without
	// the framing, encryption and headers beneath them.
	KB map[string]Flow `json:"kb"`
	// Messages counts each gossiped message once, however many copies passed.
	Messages Flow `json:"messages"`
}

// TotalKB is over all protocols.
func (p PeerTraffic) TotalKB() (total Flow) {
	for _, flow := range p.KB {
		total = total.Plus(flow)
	}
	return total
}

// Flow is a count in each direction.
type Flow struct {
	In  int64 `json:"in,omitempty"`
	Out int64 `json:"out,omitempty"`
}

// Plus returns the sum.
func (f Flow) Plus(other Flow) Flow { return Flow{f.In + other.In, f.Out + other.Out} }
