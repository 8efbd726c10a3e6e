package p2p

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// Two hosts with one identity, as from a copied home, never meet: libp2p does not dial its own id. Their common peers take
// them for one host, and send each message to only one of them. So such a peer is the witness:
//
//	copy ── hello ──▶ witness            "you have two connections here"
//	copy ── challenge ──▶ witness ──▶ every connection of that id
//	copy ◀── proofs ── witness ◀── the original
//
// A proof is a MAC of the challenge under the identity, and a host answers no challenge of its own run. So a witness
// can hide a copy but cannot invent one, and nothing from before a restart counts. No clocks are compared.
const (
	// challengeEvery is how often each witness is asked, for as long as there is cause.
	challengeEvery = 2 * time.Second
	// copyLasts is how long a proof or a hint counts. It spans a witness's hanging up on both copies.
	copyLasts    = 20 * time.Second
	witnessesMax = 32
	// proofWait lets a witness pass over the dead connection of a host that has restarted.
	proofWait = 2 * time.Second
	// proofsMax is the connections that one id may have.
	proofsMax = 8

	runBytes       = 16
	challengeBytes = runBytes + 16   // The asker's run, and a nonce.
	proofBytes     = 8 + sha256.Size // How long the prover has run, and the MAC.
	proofService   = "same-id-proof/1"
)

// Copy says whether another running host has this one's identity.
type Copy uint8

const (
	// NoCopy is also what a host says while it has no peer in common with its copy.
	NoCopy Copy = iota
	// NewerCopy means that this host started first.
	NewerCopy
	// OlderCopy means that one of the others did.
	OlderCopy
)

type copies struct {
	run       [runBytes]byte
	startedAt time.Time
	witness   *Service

	mu        sync.Mutex // Guards the fields below.
	witnesses map[PeerID]time.Time
	provedAt  [OlderCopy + 1]time.Time
}

// Copy reports what has been proved in the last [copyLasts].
func (h *Host) Copy() Copy {
	h.copies.mu.Lock()
	defer h.copies.mu.Unlock()
	for _, found := range []Copy{OlderCopy, NewerCopy} {
		if time.Since(h.copies.provedAt[found]) < copyLasts {
			return found
		}
	}
	return NoCopy
}

func (h *Host) openCopies() {
	c := &h.copies
	_, _ = rand.Read(c.run[:]) // Documented never to fail.
	c.startedAt, c.witnesses = time.Now(), map[PeerID]time.Time{}
	c.witness = h.Serve(ServiceConfig{
		Name: "same-id/1", RequestBytesMax: challengeBytes, ResponseBytesMax: proofsMax * proofBytes,
		PerSecond: proofsMax / challengeEvery.Seconds(), Burst: proofsMax, Handle: h.gatherProofs,
	})
	h.Serve(ServiceConfig{
		Name: proofService, RequestBytesMax: challengeBytes, ResponseBytesMax: proofBytes,
		PerSecond: proofsMax / challengeEvery.Seconds(), Burst: proofsMax, Handle: h.answerChallenge,
	})
}

// suspect notes a host that may be connected to a copy of this one.
func (c *copies) suspect(witness PeerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.witnesses[witness]; known || len(c.witnesses) < witnessesMax {
		c.witnesses[witness] = time.Now()
	}
}

// lookForCopies keeps [Host.Copy] true to the facts, until the host closes. With no suspicion it sends nothing.
func (h *Host) lookForCopies() {
	for c := &h.copies; await.Sleep(h.life, challengeEvery); {
		c.mu.Lock()
		maps.DeleteFunc(c.witnesses, func(_ PeerID, at time.Time) bool { return time.Since(at) > copyLasts })
		witnesses := slices.Collect(maps.Keys(c.witnesses))
		c.mu.Unlock()
		var asking sync.WaitGroup
		for _, witness := range witnesses {
			if h.Connected(witness) {
				asking.Go(func() { h.challenge(witness) })
			}
		}
		asking.Wait()
	}
}

func (h *Host) challenge(witness PeerID) {
	c := &h.copies
	ctx, cancel := context.WithTimeout(h.life, 2*proofWait)
	defer cancel()
	challenge, age := make([]byte, challengeBytes), time.Since(c.startedAt)
	_, _ = rand.Read(challenge[copy(challenge, c.run[:]):])
	proofs, _ := c.witness.Request(ctx, witness, challenge) // A failure proves nothing.
	for proof := range slices.Chunk(proofs, proofBytes) {
		if len(proof) < proofBytes {
			return
		}
		theirAge, found := time.Duration(binary.BigEndian.Uint64(proof)), NewerCopy
		if !hmac.Equal(proof, h.proof(challenge, theirAge)) {
			return
		}
		if theirAge >= age {
			found = OlderCopy
		}
		c.suspect(witness)
		c.mu.Lock()
		c.provedAt[found] = time.Now()
		c.mu.Unlock()
	}
}

func (h *Host) proof(challenge []byte, age time.Duration) []byte {
	proof := binary.BigEndian.AppendUint64(nil, uint64(age))
	mac := hmac.New(sha256.New, h.config.Identity[:])
	_, _ = mac.Write(slices.Concat([]byte("larchmont/same-id/v1"), challenge, proof))
	return mac.Sum(proof)
}

func (h *Host) answerChallenge(_ context.Context, witness PeerID, challenge []byte) ([]byte, error) {
	if len(challenge) != challengeBytes {
		return nil, fmt.Errorf("%w: a challenge of %d bytes", ErrMisbehaved, len(challenge))
	}
	if bytes.HasPrefix(challenge, h.copies.run[:]) {
		return nil, nil
	}
	if h.isPeer(witness) {
		h.copies.suspect(witness) // Anyone can make up a challenge, so this host needs a proof of its own.
	}
	return h.proof(challenge, time.Since(h.copies.startedAt)), nil
}

// gatherProofs is the witness's part. It calls only whoever has the asker's id, and on connections that are open.
func (h *Host) gatherProofs(ctx context.Context, from PeerID, challenge []byte) ([]byte, error) {
	if len(challenge) != challengeBytes {
		return nil, fmt.Errorf("%w: a challenge of %d bytes", ErrMisbehaved, len(challenge))
	}
	ctx, cancel := context.WithTimeout(ctx, proofWait)
	defer cancel()
	conns := h.libp2p.Network().ConnsToPeer(from)
	proofs := make([][]byte, min(len(conns), proofsMax))
	var asking sync.WaitGroup
	for i := range proofs {
		asking.Go(func() { proofs[i] = h.proofFrom(ctx, conns[i], challenge) })
	}
	asking.Wait()
	return slices.Concat(proofs...), nil
}

// proofFrom returns nil if it gets none. [Service.Request] would leave the choice of a connection to libp2p.
func (h *Host) proofFrom(ctx context.Context, conn network.Conn, challenge []byte) []byte {
	stream, err := openOn(ctx, conn, h.protocol(proofService))
	if err != nil {
		return nil
	}
	defer func() { _ = stream.Close() }()
	defer context.AfterFunc(ctx, func() { _ = stream.Reset() })()
	if _, err := stream.Write(appendFrame(nil, challenge)); err != nil {
		return nil
	}
	var status [1]byte
	if _, err := io.ReadFull(stream, status[:]); err != nil || status[0] != statusOK {
		return nil
	}
	if proof, _ := readFrame(stream, proofBytes); len(proof) == proofBytes {
		return proof
	}
	return nil
}
