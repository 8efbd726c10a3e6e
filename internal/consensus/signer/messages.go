package signer

import (
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// toNode is what a signer says. One field is set.
type toNode struct {
	Greeting *Greeting `json:",omitempty"`
	Status   *status   `json:",omitempty"`
	Answer   *answer   `json:",omitempty"`
	Fees     *feesTold `json:",omitempty"`
	// Waiting is all that a signer with no beacon genesis says. The node answers with an empty message.
	Waiting *status `json:",omitempty"`
}

// toSigner is what a node says. One field is set.
type toSigner struct {
	Report  *report  `json:",omitempty"`
	Request *request `json:",omitempty"`
	Twin    *twinned `json:",omitempty"`
	Era     *era     `json:",omitempty"`
	// Unanswered are keys whose probation is over.
	Unanswered []bls.PublicKey    `json:",omitempty"`
	Cleared    *startup.Clearance `json:",omitempty"`
}

// A Greeting opens each link. All but Unrecorded, OnProbation and Cleared stay the same for as long as Run does.
type Greeting struct {
	Run      directory.Run
	BeaconID wire.Hash
	Keys     []bls.PublicKey
	// FreshSlot is the first whose certificates can end the signer's own wait under rule 12 ("Starting").
	FreshSlot beacon.Slot
	// These are for the fields of [core.Config] with the same names.
	Unrecorded    []bls.PublicKey
	OnProbation   []bls.PublicKey
	Cleared       startup.Clearance
	Imported      core.Imported
	ImportedByKey map[bls.PublicKey]core.Imported
}

// status comes in every turn, and when the signer moves. The node answers with a report.
type status struct {
	Served bool
	// SentAt is the age of the run. The report repeats it, which times the link.
	SentAt time.Duration
	// Era is the newest whose set the signer knows.
	Era beacon.Era
	// Highest is what took the signer past the position of the node's last report, if anything did.
	Highest []beacon.Vote
	Faults  []rest.KeyFault
}

// feesTold comes before a link's first status, and at each change.
type feesTold struct{ Known *custody.Fees }

// report is what the signer chooses between its nodes by.
type report struct {
	// AskedAt is the SentAt of the status that it answers.
	AskedAt  time.Duration
	Position beacon.Position
	// Notarizing is the last position at which the node's core asked for a notarize, whether or not that was signed.
	Notarizing beacon.Position
	// Voting says that the core has asked for a vote of any kind. Unheard is zero before that.
	Voting bool
	// Quiet is the time since the node heard others' votes. Unheard is that since it heard the signer's keys among them, or the same if
	// none of those is in the set.
	Quiet, Unheard time.Duration
	HeardQuorum    bool
	// NoEngine says that the node can neither execute a block nor build one, though it may still cast here votes.
	NoEngine bool `json:",omitempty"`
	// NoAdoption is that of [core.Status].
	NoAdoption string `json:",omitempty"`
}

// request asks for one signature. It holds the message itself, and never a hash, so that the signer knows what it signs.
type request struct {
	ID   uint64
	Keys beacon.Bitmap // Of the greeting's.
	Kind string
	Body []byte // In package wire's encoding.
}

type answer struct {
	ID        uint64
	Signature bls.Signature
	Refusal   string `json:",omitempty"`
}

// twinned shows that some keys seem to run elsewhere. One field is set.
type twinned struct {
	// Vote is one that they were heard in, perhaps through this signer.
	Vote   *beacon.Vote
	Record *directory.Record
}

// era takes the signer from one validator set to the next.
type era struct {
	Closes beacon.Era
	Proof  []byte // A [beacon.EraProof], in package wire's encoding.
}

// vote is a statement, with what [core.Sign] adds to it.
type vote struct {
	Statement   beacon.Statement
	Certificate []beacon.Vote `ssz-max:"1"`
	// Shown are other certificates that the node has heard; see [Session.Heard].
	Shown []beacon.Vote `ssz-max:"2"`
	// Unrecorded picks the greeting's keys whose past is still unknown.
	Unrecorded beacon.Bitmap `ssz-max:"65536"`
}

func (v *vote) Root(id beacon.ID) wire.Hash { return v.Statement.Root(id) }

// waiver is a vote under a kind of its own. A signer that does not know waivers thus refuses it, where it would take it for a
// plain here. One that does goes by the statement alone.
type waiver struct{ *vote }

type life struct {
	Ready bool
	List  beacon.Set
}

func encode(message custody.Message) (kind string, body []byte, _ error) {
	switch message := message.(type) {
	case *vote:
		return "vote", wire.MustMarshal(message), nil
	case waiver:
		return "waiver", wire.MustMarshal(message.vote), nil
	case *beacon.Header:
		return "block", wire.MustMarshal(message), nil
	case *beacon.CompactBlock:
		return "seal", wire.MustMarshal(message), nil
	case *directory.Claim:
		return "claim", wire.MustMarshal(message), nil
	case custody.Reveal:
		return "reveal", wire.MustMarshal(&message.Duty), nil
	case custody.Life:
		return "life", wire.MustMarshal(&life{Ready: message.Ready, List: message.List.Set}), nil
	}
	return "", nil, fmt.Errorf("a signer signs no %T", message)
}

func decode(kind string, body []byte) (message custody.Message, err error) {
	switch kind {
	case "vote", "waiver":
		message = new(vote)
	case "block":
		message = new(beacon.Header)
	case "seal":
		message = new(beacon.CompactBlock)
	case "claim":
		message = new(directory.Claim)
	case "reveal":
		var reveal custody.Reveal
		err = wire.Unmarshal(body, &reveal.Duty)
		return reveal, err
	case "life":
		var sign life
		if err := wire.Unmarshal(body, &sign); err != nil {
			return nil, err
		}
		list, err := beacon.NewCommittee(sign.List)
		return custody.Life{Ready: sign.Ready, List: list}, err
	default:
		return nil, fmt.Errorf("this signer knows no message of the kind %q; upgrade it", kind)
	}
	return message, wire.Unmarshal(body, message)
}

// picked returns the keys at a bitmap's places, and ignores any place beyond them.
func picked(keys []bls.PublicKey, places beacon.Bitmap) (some []bls.PublicKey) {
	for place := range places.All() {
		if place < len(keys) {
			some = append(some, keys[place])
		}
	}
	return some
}
