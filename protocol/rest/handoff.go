package rest

import (
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Handoff answers GET /v1/handoff: one node's account of itself, for its operator. It is given even
// while the node is syncing, so nothing in it is a labelled read, and no payment may rest on it.
type Handoff struct {
	ChainID wire.Hash `json:"chain_id"`
	Rules   string    `json:"rules" enum:"upgraded,legacy"`
	Phase   string    `json:"phase" enum:"work,handoff,staked"`
	TimeMs  uint64    `json:"time_ms" doc:"The node's clock."`

	Digest       wire.Hash    `json:"digest" doc:"Of the node's handoff settings; zero on the old rules."`
	Threshold    *ledger.Work `json:"threshold"`
	TerminalHash *wire.Hash   `json:"terminal_hash" doc:"The override that pins the terminal block."`
	Terminal     *Terminal    `json:"terminal"`
	Refusal      *Refusal     `json:"refusal" doc:"Of the last network file that the running node did not take."`
	Warning      string       `json:"warning,omitempty" doc:"Set if peers say, without proof, that the network has switched without this node."`

	NetworkFile NetworkFile `json:"network_file"`
	Currency    *Currency   `json:"currency,omitempty" doc:"If that file names one."`

	FeeAccount    *ledger.Address `json:"fee_account"`
	Mining        bool            `json:"mining"`
	PoolTransfers int             `json:"pool_transfers"`

	Work      WorkProgress `json:"work"`
	Sync      SyncProgress `json:"sync"`
	Peers     PeerCensus   `json:"peers"`
	Disk      *Disk        `json:"disk" doc:"Null if the file system does not say."`
	Storage   *Storage     `json:"storage,omitempty"`
	Consensus *Consensus   `json:"consensus" doc:"Null until the consensus process has reported."`

	Unreachable []string `json:"unreachable,omitempty" nullable:"false" doc:"The parts, engine or consensus, that peers have tried to dial and cannot."`
	Isolated    string   `json:"isolated,omitempty" doc:"Says why new transfers are refused, if only the consensus process has peers."`
	Copy        *Copy    `json:"copy,omitempty" doc:"Set while another running node has this one's peer id."`
}

// ReachWarnings says what to do about each part that peers cannot dial, or about the copy that they reach instead.
func (h *Handoff) ReachWarnings() (warnings []string) {
	if h.Copy != nil {
		return []string{CopyDetail + ": " + CopyRemedy}
	}
	for _, part := range h.Unreachable {
		warnings = append(warnings, fmt.Sprintf("nobody can dial this node's %s process: open or forward the port of %[1]s.p2p.listen, "+
			"and set %[1]s.p2p.advertise to the address at which others reach it", part))
	}
	return warnings
}

// NetworkFile says which signed network file a node runs, and which others it has heard of.
// A file's name is its sequence number and the start of its hash.
type NetworkFile struct {
	Installed string   `json:"installed"`
	Sequence  uint64   `json:"sequence" doc:"Of the installed file."`
	Newer     string   `json:"newer,omitempty" doc:"The newest file that is signed and not installed."`
	Twins     []string `json:"twins,omitempty" doc:"Different signed files that share the highest number."`
	Advice    string   `json:"advice,omitempty" doc:"What the operator should do about either."`
}

// Refusal says why a node kept its network file when it was given another.
type Refusal struct {
	Number uint64 `json:"number" doc:"Counts the refusals since the engine started."`
	File   string `json:"file" doc:"The name of the file that was refused."`
	Reason string `json:"reason"`
}

// WorkProgress describes the latest mined blocks of the node's best chain.
type WorkProgress struct {
	TotalWork   ledger.Work `json:"total_work"`
	Difficulty  ledger.Work `json:"difficulty" doc:"Of the last mined block."`
	LastBlockMs uint64      `json:"last_block_ms" doc:"When it was mined."`
	PerSecond   float64     `json:"per_second" doc:"Work added a second over the sample, counted up to now while mining goes on."`

	SampleBlocks   int    `json:"sample_blocks"`
	SampleMs       uint64 `json:"sample_ms"`
	OldRulesBlocks int    `json:"old_rules_blocks" doc:"Sampled blocks whose miner had no handoff settings."`
	AgreeingBlocks int    `json:"agreeing_blocks" doc:"Sampled blocks whose miner had this node's settings."`

	Stalled      bool    `json:"stalled" doc:"The next block is far later than the sampled miners would have left it."`
	ExpectedAtMs *uint64 `json:"expected_at_ms" doc:"When this rate reaches the threshold; null unless one is armed and ahead, and blocks are coming."`
}

// SyncProgress says how far the engine has come.
type SyncProgress struct {
	Syncing         bool    `json:"syncing"`
	Cause           string  `json:"cause,omitempty" enum:"starting,behind,peers,mining,clock,plan,other_layer,halted" doc:"The kind of reason."`
	Reason          string  `json:"reason,omitempty"`
	Height          uint64  `json:"height" doc:"Of the best block executed, which may be stale."`
	FinalizedHeight uint64  `json:"finalized_height"`
	OldestHeight    uint64  `json:"oldest_height" doc:"Where the node's history begins."`
	TargetHeight    uint64  `json:"target_height" doc:"Of the block being caught up to; 0 if there is none."`
	SnapshotShare   float64 `json:"snapshot_share" doc:"How much of a state snapshot has arrived, from 0 to 1."`
}

// PeerCensus sorts the engine's peers by their handoff settings.
type PeerCensus struct {
	Total     int             `json:"total"`
	OldRules  int             `json:"old_rules"`
	Agreeing  int             `json:"agreeing"`
	Differing []DifferingPeer `json:"differing" nullable:"false" doc:"Upgraded peers with other settings than this node's."`
	// Anyone can call a node and claim anything, so whether it is the odd one out is judged by these.
	ChosenAgreeing  int `json:"chosen_agreeing" doc:"Of the agreeing peers, those that this node chose."`
	ChosenDiffering int `json:"chosen_differing" doc:"Of the differing peers, those that this node chose."`

	CongestionControl string `json:"congestion_control,omitempty" doc:"TCP's, on a connection of the engine's that loses packets. The node asks for bbr, which copes best with loss."`
	DatagramLinks     int    `json:"datagram_links,omitempty" doc:"The engine's connections whose far end it reaches by UDP too."`
	ProtectedLinks    int    `json:"protected_links,omitempty" doc:"Those of them that use datagrams now, because packets are being lost."`
}

// DifferingPeer is an upgraded peer that will not hand off where this node will.
type DifferingPeer struct {
	ID     string    `json:"id"`
	Digest wire.Hash `json:"digest"`
}

// Disk is the file system with the least free space, of those that hold the home and its stores.
type Disk struct {
	FreeBytes  uint64 `json:"free_bytes"`
	TotalBytes uint64 `json:"total_bytes"`
}

// Consensus is what the node's consensus process last told its engine.
type Consensus struct {
	Up           bool   `json:"up" doc:"It has reported lately."`
	ReportedAtMs uint64 `json:"reported_at_ms"`
	Mismatch     string `json:"mismatch,omitempty" doc:"How its settings differ from the engine's."`
	Syncing      string `json:"syncing,omitempty" doc:"Why it is not at the beacon chain's head."`
	SyncingCause string `json:"syncing_cause,omitempty" doc:"The kind of that reason, as in sync.cause."`

	Slot          uint64 `json:"slot" doc:"By the clock."`
	HeadSlot      uint64 `json:"head_slot"`
	FinalizedSlot uint64 `json:"finalized_slot"`
	Era           uint64 `json:"era"`
	Round         uint64 `json:"round"`

	Validators     int           `json:"validators"`
	TotalStake     ledger.Amount `json:"total_stake"`
	OnlineStake    ledger.Amount `json:"online_stake"`
	SignalledStake ledger.Amount `json:"signalled_stake" doc:"Stake that has announced this node's handoff settings."`

	Versions Versions `json:"versions"`
	TooOld   string   `json:"too_old,omitempty" doc:"What to do, if the program does not know the rules that are coming."`

	Keys          int          `json:"keys" doc:"Validator keys that the node holds."`
	ActiveKeys    int          `json:"active_keys"`
	Peers         int          `json:"peers"`
	ClockOffsetMs int64        `json:"clock_offset_ms" doc:"How far the node's clock seems to be ahead of its peers'."`
	TimeServers   *TimeServers `json:"time_servers,omitempty" doc:"Absent until they have been asked."`

	NotFinalizing string `json:"not_finalizing,omitempty" doc:"Why the node's validators may not finalize yet, as after a start."`

	KeyFaults []KeyFault `json:"key_faults,omitempty" nullable:"false" doc:"At most one of each kind."`

	Latency Latency  `json:"latency"`
	Dispute *Dispute `json:"dispute,omitempty"`
}

// What can be wrong with a validator key.
const (
	KeyUnreadable = "unreadable" // its file cannot be opened
	KeySilent     = "silent"     // another node runs it, so this one does not sign with it
	KeySlashed    = "slashed"
	KeyOffline    = "offline" // it is in the set, and its votes are not seen
	KeyExiting    = "exiting" // it is on its way out of the set, or has left
)

// KeyFaultKinds lists them all.
func KeyFaultKinds() []string {
	return []string{KeyUnreadable, KeySilent, KeySlashed, KeyOffline, KeyExiting}
}

// KeyFault is one thing that is wrong with some of a node's validator keys.
type KeyFault struct {
	Fault  string `json:"fault" enum:"unreadable,silent,slashed,offline,exiting"`
	Keys   int    `json:"keys" doc:"How many have it; always 1 for unreadable."`
	Detail string `json:"detail" doc:"About the first of them."`
	Remedy string `json:"remedy"`
}

// Versions says how the next change of the rules stands. The numbers are zero until the beacon chain runs.
type Versions struct {
	InForce     uint32        `json:"in_force" doc:"The version of the rules of the newest era."`
	Known       uint32        `json:"known" doc:"The newest version that this node's program knows."`
	ReadyStake  ledger.Amount `json:"ready_stake" doc:"Stake that is ready for the version after in_force."`
	NeededStake ledger.Amount `json:"needed_stake,omitempty" doc:"How much gives notice. It is left out while none is ready."`
	ChangeAtMs  *uint64       `json:"change_at_ms" doc:"The soonest that that version takes effect; null unless notice is given."`
}

// Warning is empty unless the rules have changed, or are about to, to a version that the program does not know.
func (v Versions) Warning() string {
	const remedy = "; install a newer release and restart the node"
	switch {
	case v.InForce > v.Known:
		return fmt.Sprintf("this program is too old for version %d of the rules, and has stopped", v.InForce) + remedy
	case v.ChangeAtMs != nil && v.InForce == v.Known:
		at := time.UnixMilli(int64(*v.ChangeAtMs)).UTC().Format(time.RFC3339)
		return fmt.Sprintf("this program is too old for version %d of the rules, and will stop when they take effect, "+
			"as soon as %s", v.InForce+1, at) + remedy
	}
	return ""
}

// TimeServers is how a node's time servers stood when it last asked them.
type TimeServers struct {
	Named    int `json:"named" doc:"By the network file and the node's settings."`
	Answered int `json:"answered" doc:"Over half must, for a blackout to end without operators."`
	// Differing is left out if it is zero, as earlier releases do always.
	Differing int `json:"differing,omitempty" doc:"How many of those were over 2 s from the node's clock. They do not count towards the half."`
}

// MostAnswer reports whether over half answered with the node's own time. Only then would they end a blackout.
// It is false if none is named.
func (s TimeServers) MostAnswer() bool { return 2*(s.Answered-s.Differing) > s.Named }
