package catchup

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"
	"github.com/larchmont-pay/larchmont/protocol/textfile"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Trusted is what the operator's checkpoint vouches for: how one era ended, and the set of the next.
type Trusted struct {
	*beacon.Committee

	Closing beacon.FinalityProof
}

// NewTrusted takes an era proof on trust. It checks only that the proof agrees with itself.
func NewTrusted(proof *beacon.EraProof) (*Trusted, error) {
	committee, err := beacon.NewCommittee(proof.Next)
	if err = errors.Join(err, proof.Closing.CheckShape()); err != nil {
		return nil, err
	}
	if committee.Hash() != proof.Closing.Final().Boundary.NextSet {
		return nil, errors.New("its set is not the one that its block names")
	}
	return &Trusted{Committee: committee, Closing: proof.Closing}, nil
}

// ErrSetAside is no fault: a checkpoint's setting may stay when its beacon genesis is replaced.
var ErrSetAside = errors.New("the checkpoint is of a beacon genesis that has been replaced")

// ErrOtherChain is for any other checkpoint that is not of the node's beacon chain.
var ErrOtherChain = errors.New("it names another beacon chain than the network file does, so consensus.checkpoint may be of another chain, " +
	"or that file old; fetch the checkpoint again from a node of this network, or install the current file")

// ReadTrusted reads an operator's checkpoint for the beacon chain of a handoff section: the answer to GET /v1/eras/{era} from
// a node that they trust. The id is zero if there is no such chain yet. It refuses one that the store contradicts, if there is a store.
func ReadTrusted(path string, id beacon.ID, section *network.Handoff, chain *store.Store) (*Trusted, error) {
	var era rest.Era
	var proof beacon.EraProof
	data, err := textfile.Read(path)
	if err == nil {
		err = json.Unmarshal(data, &era)
	}
	if err == nil {
		err = wire.Unmarshal(era.Proof, &proof)
	}
	var trusted *Trusted
	if err == nil {
		trusted, err = NewTrusted(&proof)
	}
	if err != nil {
		return nil, fmt.Errorf(
			"consensus.checkpoint must name a file that holds a trusted node's answer to GET /v1/eras/{era}: %w", err)
	}
	if err := trusted.checkIsOf(id, section, beacon.ID(era.BeaconID)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if chain == nil {
		return trusted, nil
	}
	for _, held := range chain.Eras(proof.Closing.Era(), 1) {
		if held.Next.Era == trusted.Era && held.Closing.Certified.Boundary.NextSet != trusted.Hash() {
			return nil, fmt.Errorf("the checkpoint in %s is not on the chain that this node has finalized; "+
				"find out which is right, and remove the other", path)
		}
	}
	return trusted, nil
}

// checkIsOf compares the beacon chain that a checkpoint names with the node's. Nodes of earlier releases name none. Theirs
// is taken for the node's own unless it could be a replaced chain's, and then only its signature can tell.
func (t *Trusted) checkIsOf(id beacon.ID, section *network.Handoff, named beacon.ID) error {
	unnamed, mayBeReplaced := named == beacon.ID{}, section.SetsOthersAside() && t.Closing.Certified.Payload.IsZero()
	switch {
	case id == beacon.ID{}, named == id, unnamed && (!mayBeReplaced || t.isSignedFor(id)):
		return nil
	case mayBeReplaced:
		return ErrSetAside
	}
	return ErrOtherChain
}

// isSignedFor tries the next era's validators as the signers. Before the handoff none joins or exits, so they seldom differ.
func (t *Trusted) isSignedFor(id beacon.ID) bool {
	signers := t.Set
	signers.Era = t.Closing.Era()
	committee, err := beacon.NewCommittee(signers)
	return err == nil && beacon.NewRememberingChecker(id).Finality(committee, &t.Closing) == nil
}

func (s *Syncer) needsTrustedCheckpoint() bool {
	return s.config.Trusted != nil && s.config.Driver.View().Verifier.Newest().Era < s.config.Trusted.Era
}

// awaited returns the checkpoint's finalization while the node waits for its block. Peers may hold that block, and lack only this.
func (s *Syncer) awaited() *beacon.Vote {
	if !s.needsTrustedCheckpoint() {
		return nil
	}
	return &s.config.Trusted.Closing.Finalization
}

// Obstacle says, with the remedy, why the chain cannot restart from a checkpoint. It is usually empty.
func (s *Syncer) Obstacle() string {
	if era := s.conflict.Load(); era != nil {
		return fmt.Sprintf("peers have shown two histories, both signed by the validators of era %d, "+
			"so this node takes neither; set consensus.checkpoint to a newer era's proof "+
			"from a node that you trust, and restart", *era)
	}
	if !s.needsTrustedCheckpoint() {
		return ""
	}
	// A node cannot tell a foreign checkpoint from peers that all lie or lag.
	return fmt.Sprintf("no peer has proved a block that follows from the trusted validators of era %d; if this lasts, "+
		"consensus.checkpoint may be of another chain: fetch it again from a node of this network, and restart",
		s.config.Trusted.Era)
}

// warnIfObstructed logs the obstacle once, when it has outlasted what a survey may take.
func (s *Syncer) warnIfObstructed() {
	if obstacle := s.Obstacle(); obstacle != "" && !s.warned && time.Since(s.began) > planner.PatienceSlots*s.slot {
		s.warned = true
		s.log.Warn("not serving the head", "why", obstacle)
	}
}
