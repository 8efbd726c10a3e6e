package engineapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Engine is implemented by the execution engine, and by the [Client] that reaches one.
type Engine interface {
	// NewPayloads executes up to [PayloadsMax] payloads, parents first, and judges each. It never
	// moves the head. A transition block is Valid only once its ancestors are synced to disk, and
	// a payload that the engine might have blinded only once its body is.
	NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]PayloadStatus, error)
	// FinalPayloads is NewPayloads for a chain of payloads that the caller has seen finalized. The
	// engine may take the quorum's word for some checks, and may make them the head at once.
	FinalPayloads(ctx context.Context, payloads []*ledger.Block) ([]PayloadStatus, error)
	// SealPayload returns once a payload that was Valid and [PayloadStatus.Unsealed] has been sealed. It is
	// [ErrUnknownBlock] if the engine has dropped that payload's state.
	SealPayload(ctx context.Context, hash wire.Hash) error
	// ForkChoiceUpdated moves the head and finality, and renews the lease.
	ForkChoiceUpdated(ctx context.Context, choice ForkChoice) (ForkChoiceStatus, error)
	// GetPayload builds a payload from the pool. It is [ErrRefused] on a parent that is unknown,
	// or is a work block but not a terminal one.
	GetPayload(ctx context.Context, request PayloadRequest) (*ledger.Block, error)
	Bodies
	// HandoffSettings returns the network file's handoff section that the engine runs. The engine alone
	// decides whether the node takes a file, and this is how the consensus layer learns of it. The
	// section, which can be large, is left out if its digest is the one that the caller knows.
	HandoffSettings(ctx context.Context, known wire.Hash) (Settings, error)
	// ExchangeConfiguration returns the engine's settings, and hands it the consensus layer's with a
	// report for operators. The caller compares them.
	ExchangeConfiguration(ctx context.Context, ours Configuration, report Report) (Configuration, error)

	// WorkBlock returns the header of a validated work block. For any other hash it is
	// [ErrUnknownBlock], and the engine asks its peers for the block.
	WorkBlock(ctx context.Context, hash wire.Hash) (ledger.Header, error)
	// TerminalBlocks lists the validated terminal blocks, the engine's own choice first.
	TerminalBlocks(ctx context.Context) ([]ledger.Header, error)
	// StakeRequests lists all requests from genesis up to and including a work block, for beacon
	// genesis. It is [ErrUnknownBlock] if the engine lacks that history. A zero hash names genesis.
	StakeRequests(ctx context.Context, upTo wire.Hash) ([]ledger.StakeRequest, error)
	// PendingStakeRequests lists the requests on the head's chain that no finalized payload has handed over.
	PendingStakeRequests(ctx context.Context) ([]ledger.StakeRequest, error)
	// AddEra stores an encoded beacon.EraProof, which closes that era, for light clients.
	AddEra(ctx context.Context, era uint64, proof []byte) error
}

// PayloadsMax bounds one call of NewPayloads or FinalPayloads.
const PayloadsMax = 64

// Errors that cross the connection and keep their identity.
var (
	ErrUnknownBlock = errors.New("unknown block")
	ErrRefused      = errors.New("refused")
)

// PayloadStatus is the judgement of one block.
type PayloadStatus struct {
	Verdict ledger.Verdict `json:"verdict"`
	// LatestValid goes with Invalid: the nearest valid ancestor. It is zero when there is none that
	// a payload could extend, as under a bad terminal block.
	LatestValid wire.Hash `json:"latest_valid,omitzero"`
	Reason      string    `json:"reason,omitempty"`
	// LacksBody goes with Syncing: the engine has the parent of a blinded payload, but has lost its body. It must be sent whole.
	LacksBody bool `json:"lacks_body,omitempty"`
	// Unsealed goes with Valid, if the root trails: the balances that the payload read are yet to be proved. Those of its ancestors have been.
	Unsealed bool `json:"unsealed,omitempty"`
}

// ForkChoice is the consensus layer's view of the ledger.
type ForkChoice struct {
	// Head is the payload of the beacon head. It is zero while that chain has none, and then the
	// engine keeps to, or returns to, its own best work block.
	Head wire.Hash `json:"head,omitzero"`
	// Wanted is set while payloads that lead to a better head than Head are being sent, and names the first of
	// them. If executing them takes an engine away from Head, it should stay away, and say that it is syncing.
	Wanted wire.Hash `json:"wanted,omitzero"`
	// Finality is nil until a payload is final. An engine ignores one that is older than its own,
	// and fetches from its peers one that it cannot connect.
	Finality *ledger.Finality `json:"finality,omitempty"`
	// Certified is a payload that a quorum has notarized or finalized, while the engine has none that is final.
	// It may overrule the installed network file.
	Certified handoff.Certified `json:"certified,omitzero"`
	// LeaseUntilMs is when the engine must stop calling Head the head. It replaces the last lease,
	// so zero ends it at once, and it counts only if Head is Valid and Run is the engine's.
	LeaseUntilMs uint64 `json:"lease_until_ms"`
	// SupersededMs is when the consensus layer learned that a block after Head is final, or zero if it knows of none.
	// An engine that lags could not tell by itself: to it, blocks that are always late look like a slow line.
	SupersededMs uint64 `json:"superseded_ms,omitempty"`
	// Run is that of the last [ForkChoiceStatus]. So a lease that was made before an engine started is void.
	Run string `json:"run,omitempty"`
	// EmptySlot is the slot of a beacon block that has no payload, and shows that validators had not handed off by
	// then. It is usually the last such block on the head's chain, and is zero once a payload is final.
	EmptySlot uint64 `json:"empty_slot,omitempty"`
	// Stalled says that no notarization is recent enough to vouch for Head. The lease then shows that the node is
	// in touch with the validators, but neither where the head is nor that they share its plan.
	Stalled bool `json:"stalled,omitempty"`
	// StalledSinceMs, if set, is since when nothing has been notarized, as an engine that has restarted could not tell.
	StalledSinceMs uint64 `json:"stalled_since_ms,omitempty"`
	// InTouchUntilMs, if set, says that a stall begins at LeaseUntilMs. The lease then goes on as a Stalled one until this time.
	// It is void whenever the lease is, and an engine may ignore it.
	InTouchUntilMs uint64 `json:"in_touch_until_ms,omitempty"`
	// Returning says that the consensus layer has yet to see finality reach a head that a quorum vouched for since
	// it started. Until then a node that is still off may have called a later block final than Finality's.
	Returning bool `json:"returning,omitempty"`
	// Restarted says that the engine has started anew beside a running consensus layer, which has yet to see a block
	// from after that become final. It may have been cut off, so the engine does not call Finality's block the newest.
	Restarted bool `json:"restarted,omitempty"`
	// ClockBehind says that the machine's clock is provably slow. It stops the head being served for
	// a few seconds, even while blocks are mined and no lease is needed.
	ClockBehind bool `json:"clock_behind,omitempty"`
	// Halt, if set, stops the engine serving, and says why.
	Halt string `json:"halt,omitempty"`
}

// ForkChoiceStatus judges the head, and says where the engine stands so that the caller knows what to send.
type ForkChoiceStatus struct {
	PayloadStatus
	Head      ledger.Ref `json:"head"`
	Finalized ledger.Ref `json:"finalized,omitzero"`
	// Eras is the lowest era for which the engine has no proof.
	Eras uint64 `json:"eras"`
	// Run is a name that the engine draws at each start.
	Run string `json:"run"`
}

// PayloadRequest is all that the consensus layer decides about a payload.
type PayloadRequest struct {
	Parent      wire.Hash           `json:"parent"`
	TimeMs      uint64              `json:"time_ms"`
	FeeAccount  ledger.Address      `json:"fee_account"`
	Withdrawals []ledger.Withdrawal `json:"withdrawals,omitempty"`
	Version     ledger.Version      `json:"rule_changes,omitempty"`
	// TransfersMax, unless zero, asks for a smaller payload than the ledger allows.
	TransfersMax uint32 `json:"transfers_max,omitempty"`
	// FillForMs, unless zero, is how long the engine may go on adding transfers, once it has a few hundred.
	// An engine that could not begin in time still takes a moment for that.
	FillForMs uint32 `json:"fill_for_ms,omitempty"`
	// MayBlind is as in [Fill].
	MayBlind bool `json:"may_blind,omitempty"`
}

// Settings are the handoff settings in force.
type Settings struct {
	ChainID wire.Hash        `json:"chain_id"`
	Digest  wire.Hash        `json:"digest"` // Zero on the old rules.
	Handoff *network.Handoff `json:"handoff,omitempty"`
	// Overruling is given whenever there is one, since the digest does not cover it.
	Overruling *handoff.Overruling `json:"overruling,omitempty"`
	// Variant is likewise always given. It tells the roll call apart files that have these same settings.
	Variant string `json:"variant,omitempty"`
}

// Configuration is what the two layers must agree on. Its threshold and pin are those of the rule in force.
type Configuration struct {
	ChainID       wire.Hash   `json:"chain_id"`
	Threshold     ledger.Work `json:"threshold"`
	TerminalHash  wire.Hash   `json:"terminal_hash"`
	HandoffDigest wire.Hash   `json:"handoff_digest"` // Zero on the old rules.
	// KnownVersion is the newest version of the rules that the process knows.
	KnownVersion ledger.Version `json:"known_rule_changes"`
	// StallMs comes only from the engine, and is no setting: it is how long lost packets have lately held up most of its links.
	// Pressed, likewise, says that it is short of processor time.
	StallMs uint64 `json:"stall_ms,omitempty"`
	Pressed bool   `json:"pressed,omitempty"`
	// PeerAddress, likewise, is where other engines reach this one.
	PeerAddress string `json:"peer_address,omitempty"`
	// Overruling is for the consensus layer's own check of terminal blocks. It came from the engine, and is not sent.
	Overruling *handoff.Overruling `json:"-"`
}

// Rule is the rule for terminal blocks under that configuration.
func (c Configuration) Rule() handoff.Rule {
	return handoff.Rule{Threshold: c.Threshold, Pinned: c.TerminalHash}
}

// Compare explains how the engine's configuration differs from the consensus layer's, if it does.
func Compare(consensus, engine Configuration) error {
	const remedy = "if this lasts, start both processes with the same --home"
	switch {
	case consensus.ChainID != engine.ChainID:
		return fmt.Errorf("chain mismatch: consensus has %s, engine has %s; %s", consensus.ChainID.Short(), engine.ChainID.Short(), remedy)
	case consensus.Threshold != engine.Threshold:
		return fmt.Errorf("threshold mismatch: consensus has %d, engine has %d; %s", consensus.Threshold, engine.Threshold, remedy)
	case consensus.TerminalHash != engine.TerminalHash:
		return fmt.Errorf("pinned terminal block mismatch: consensus has %s, engine has %s; %s", consensus.TerminalHash.Short(), engine.TerminalHash.Short(), remedy)
	case consensus.HandoffDigest != engine.HandoffDigest:
		return fmt.Errorf("beacon genesis mismatch between consensus and engine; %s", remedy)
	case consensus.KnownVersion > engine.KnownVersion: // Or the node would say that it is ready for rules, and not be.
		return fmt.Errorf("the engine is an older program: it knows %s of the rules, and consensus knows %s; "+
			"restart it on the same release", engine.KnownVersion, consensus.KnownVersion)
	}
	return nil
}

// Report is the consensus layer's state, for the engine to show operators. No rule depends on it.
type Report struct {
	// MadeAtMs is the machine's time, or zero. A report may wait in the socket of an engine that is paused.
	MadeAtMs int64 `json:"made_at_ms,omitempty"`

	Slot          uint64 `json:"slot"` // By the clock.
	HeadSlot      uint64 `json:"head_slot"`
	FinalizedSlot uint64 `json:"finalized_slot"`
	Era           uint64 `json:"era"`
	Round         uint64 `json:"round"`
	// Syncing says why the layer is not at the head. It is zero when it is.
	Syncing readiness.Reason `json:"syncing,omitzero"`
	// AwaitsGenesis says that the beacon chain has yet to start, so that there is no head to be at, and that the layer has no fault.
	AwaitsGenesis bool `json:"awaits_genesis,omitempty"`
	// FarBehind says that the node is far behind finality. It will get new transfers in whole blocks, and so needs none from the relay.
	FarBehind bool `json:"far_behind,omitempty"`
	// ConfirmedMs is a time that over a third of the stake has signed for, or zero. In a stall it goes on, and the head's does not.
	// It proves no expiry, since the stalled round's block is older.
	ConfirmedMs uint64 `json:"confirmed_ms,omitempty"`

	Validators int           `json:"validators"`
	TotalStake ledger.Amount `json:"total_stake"`
	// OnlineStake has voted lately, and SignalledStake has announced this node's handoff settings.
	OnlineStake    ledger.Amount `json:"online_stake"`
	SignalledStake ledger.Amount `json:"signalled_stake"`
	Versions       rest.Versions `json:"versions"`

	// Keys is how many validator keys the node holds, and ActiveKeys how many of them are in the set.
	Keys       int `json:"keys"`
	ActiveKeys int `json:"active_keys"`
	Peers      int `json:"peers"`
	// NotFinalizing says why those keys may not finalize yet, as after a start. It is usually empty.
	NotFinalizing string `json:"not_finalizing,omitempty"`
	// KeyFaults is empty while all is well with the keys.
	KeyFaults []rest.KeyFault `json:"key_faults,omitempty"`
	// NextProposalMs is when the node expects to ask for a payload, or zero if not soon.
	NextProposalMs uint64 `json:"next_proposal_ms,omitempty"`
	Hubs
	// ClockOffsetMs estimates how far the clock is ahead of the peers'.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	// TimeServers is nil until they have been asked.
	TimeServers *rest.TimeServers `json:"time_servers,omitempty"`
	// Latency says where the wait for finality goes.
	Latency rest.Latency `json:"latency,omitzero"`
	// Unreachable says that peers have tried to dial this process, and cannot.
	Unreachable bool `json:"unreachable,omitempty"`
	// Copied says that another running process has this one's peer id, and CopyIsNewer that this one started first.
	Copied      bool `json:"copied,omitempty"`
	CopyIsNewer bool `json:"copy_is_newer,omitempty"`
	// Dispute is nil unless the node has refused a payload, or the votes of a stalled round are split.
	Dispute *rest.Dispute `json:"dispute,omitempty"`
	// Census comes only with a report every ten seconds or so. The engine keeps the last for clients, until one says Syncing.
	Census *rest.Validators `json:"census,omitempty"`
	// Roll comes about as often, but also while syncing. The engine keeps the last.
	Roll *rollcall.Roll `json:"roll,omitempty"`
}

// HubMatesMax is how many of [Hubs.HubMates] count.
const HubMatesMax = 2

// Hubs is the part of a [Report] that names the engines from which proposers gather, by their addresses.
type Hubs struct {
	// Hub is this node's own. It and its mates, the others of its group, are where to send clients' transfers.
	Hub      string   `json:"hub,omitempty"`
	HubMates []string `json:"hub_mates,omitempty"`
	// All are those that are known, for this node's own proposal.
	All []string `json:"hubs,omitempty"`
	// IsHub says that other nodes are told of this engine.
	IsHub bool `json:"is_hub,omitempty"`
}
