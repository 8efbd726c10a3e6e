// Package admin is the consensus process's own HTTP listener, for its operator. It serves metrics,
// profiles, and what only this layer knows of validators. It takes nothing but evidence, which
// proves itself. It has no authentication, so it belongs on loopback.
//
// /v1/validators/{key} answers as of the node's own finalized block. With ?current it is 503 until the node has caught up once, and with
// ?hosted it says only whether the process still holds the key. Evidence stays on disk until a finalized block has acted on it. Commands
// ask on the socket run-consensus/admin.sock instead, since anyone can hold the port while the node is stopped.
package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/scorecard"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// dutyRounds is how far ahead proposers are listed. Rule 10 ("Proposers") fixes them about that far.
const dutyRounds = 32

const evidenceBytesMax = 16 << 10

// Snapshot is the node at one moment.
type Snapshot struct {
	Slot  beacon.Slot
	Rules registry.Rules
	Chain core.Status
	// Stale says that Chain may be older than what was final when the node started.
	Stale bool
	Votes aggregation.Status
	Keys  []bls.PublicKey // Those held here.
	// Score is nil for a key that is not held here.
	Score func(bls.PublicKey) *scorecard.Score
	// SignedTwice reports whether the node has seen a key sign two things that conflict.
	SignedTwice func(bls.PublicKey) bool
	// RetiresFromMs is nil for a validator that silence could not retire.
	RetiresFromMs func(*registry.State, *registry.Validator) *uint64
	// Charge offers two conflicting votes of any era, and reports whether they are kept for a block.
	Charge func(ctx context.Context, votes []beacon.Vote) (kept bool, err error)
}

// Validator answers GET /v1/validators/{key}, as of the finalized block.
type Validator struct {
	Key       bls.PublicKey  `json:"key"`
	Owner     ledger.Address `json:"owner"`
	Stake     ledger.Amount  `json:"stake"`
	Stage     string         `json:"stage"`
	SinceSlot beacon.Slot    `json:"since_slot"`
	Slashed   bool           `json:"slashed"`
	// Forfeit is the part of a slashed validator's stake that its payout would burn as things stand.
	Forfeit ledger.Amount `json:"forfeit"`
	// WithdrawalSlot is when a validator that has left is paid out.
	WithdrawalSlot beacon.Slot `json:"withdrawal_slot,omitempty"`
	Online         bool        `json:"online"` // Its vote has been seen lately.
	Hosted         bool        `json:"hosted"` // Its key is on this node.
	FinalizedSlot  beacon.Slot `json:"finalized_slot"`
	// OnlineUnknown says that the node sees no votes at all, since they are summed only from over a third of the stake.
	OnlineUnknown bool `json:"online_unknown,omitempty"`
	// Syncing is added by the operator's commands, if the node was not serving its head when asked. The rest may then be old.
	Syncing bool `json:"syncing,omitempty"`
	// SignedTwice says that this node has seen it sign two things that conflict, since it started. That need not cost anything.
	SignedTwice bool `json:"signed_twice,omitempty"`
	// These are as in the public API.
	RetiresFromMs     *uint64 `json:"retires_from_ms,omitempty"`
	RetiredForSilence bool    `json:"retired_for_silence,omitempty"`
	// Score is given only for a hosted key.
	Score *scorecard.Score `json:"score,omitempty"`
}

// MarshalJSON makes "online" null while it is unknown.
func (v Validator) MarshalJSON() ([]byte, error) {
	type plain Validator
	if !v.OnlineUnknown {
		return json.Marshal(plain(v))
	}
	return json.Marshal(struct {
		plain

		Online *bool `json:"online"`
	}{plain: plain(v)})
}

// Duties answers GET /v1/duties.
type Duties struct {
	Slot          beacon.Slot     `json:"slot"`
	FinalizedSlot beacon.Slot     `json:"finalized_slot"`
	Proposers     []bls.PublicKey `json:"proposers"`   // The first rank of each coming round, in order.
	Aggregators   []bls.PublicKey `json:"aggregators"` // One validator of each node that adds up votes now.
}

// Evidence is the body of POST /v1/evidence.
type Evidence struct {
	Votes []beacon.Vote `json:"votes"`
}

// NewHandler serves the metrics, and what look returns. That is nil while there is no beacon chain.
func NewHandler(metrics prometheus.Gatherer, look func() *Snapshot) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, *Snapshot){
		"GET /v1/validators/{key}": serveValidator,
		"GET /v1/adoption":         serveAdoption,
		"GET /v1/duties":           serveDuties,
		"GET /v1/stakes":           serveStakes,
		"POST /v1/evidence":        takeEvidence,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if now := look(); now != nil {
				serve(w, r, now)
			} else {
				http.Error(w, "the beacon chain has not started: the network file needs a beacon genesis", http.StatusServiceUnavailable)
			}
		})
	}
	return mux
}

func serveValidator(w http.ResponseWriter, r *http.Request, now *Snapshot) {
	var key bls.PublicKey
	if err := key.UnmarshalText([]byte(r.PathValue("key"))); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if now.Stale && r.URL.Query().Has("current") {
		http.Error(w, "syncing: the node has not caught up since it started", http.StatusServiceUnavailable)
		return
	}
	finalized := now.Chain.Finalized
	record, registered := finalized.State.Validator(key)
	if !registered {
		http.Error(w, "no validator has this key: its deposit is not final yet, or it has been paid out", http.StatusNotFound)
		return
	}
	sets := finalized.State.Committees()
	index, member := sets[len(sets)-1].Index(key)
	answer := Validator{
		Key: key, Owner: record.Owner, Stake: record.Stake, Stage: record.Stage.String(), SinceSlot: record.SinceSlot,
		Slashed: record.Slashed, Online: member && now.Votes.Online.Has(index), Hosted: slices.Contains(now.Keys, key),
		Forfeit: record.Forfeit(), FinalizedSlot: finalized.Header.Slot, Score: now.Score(key),
		OnlineUnknown: member && now.Votes.OnlineStake == 0, SignedTwice: now.SignedTwice(key),
		RetiresFromMs: now.RetiresFromMs(finalized.State, &record), RetiredForSilence: record.RetiredForSilence(),
	}
	if record.Stage == registry.Left {
		answer.WithdrawalSlot = record.HeldFrom() + beacon.Slot(now.Rules.WithdrawalDelaySlots)
	}
	writeJSON(w, answer)
}

func serveDuties(w http.ResponseWriter, _ *http.Request, now *Snapshot) {
	answer := Duties{Slot: now.Slot, FinalizedSlot: now.Chain.Finalized.Header.Slot, Aggregators: now.Votes.Aggregators}
	for _, opening := range now.Chain.Forecast(now.Rules, now.Slot.FirstTurn(), dutyRounds) {
		answer.Proposers = append(answer.Proposers, opening.Proposer)
	}
	writeJSON(w, answer)
}

func takeEvidence(w http.ResponseWriter, r *http.Request, now *Snapshot) {
	var evidence Evidence
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, evidenceBytesMax)).Decode(&evidence); err != nil {
		http.Error(w, `send {"votes": [one, other]}: `+err.Error(), http.StatusBadRequest)
		return
	}
	switch kept, err := now.Charge(r.Context(), evidence.Votes); {
	case err != nil:
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case !kept:
		http.Error(w, "not kept: the offenders are already charged or slashed, a signer has been paid out, "+
			"or the votes are not two certificates, as version 4 requires", http.StatusConflict)
	default:
		w.WriteHeader(http.StatusAccepted)
	}
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // It fails only if the client has gone.
}
