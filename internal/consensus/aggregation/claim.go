package aggregation

import (
	"context"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file keeps the node's own record up to date, and by that finds twins: other nodes that run its keys. The core
// finds a twin by its votes, but only before this node has voted. Two nodes that began together, or while they could
// not hear each other, are found here.
//
// Each run of a node has a random id. A claim names the run that it outbids:
//
//	newer:  "the keys are mine"   run 7
//	older:  "the keys are mine"   run 3, outbids 7     so the newer stops
//
// Only a holder of the key who has seen this run's claim can sign one that names it. No old record can, so a replay
// stops nobody, whatever the clocks say. Every run claims, even at the address of the last, which may be a copy
// that is still running.

// The directory keeps one record for a key, so a third copy's claim can replace an answer before its target has seen
// it. Both go on voting until the answer arrives, so it is repeated at once. Only after repeatsMax repeats in a row
// does a node wait for reclaimAfter, which keeps it from signing claims flat out against a twin that does not stop.
const (
	repeatsMax   = 16
	reclaimAfter = 30 * time.Second
)

// isDueForRenewal reports whether our record was signed before the time of [Collector.RenewRecordBefore]. Its number says when,
// unless a fast clock has ever set that ahead.
func (r *records) isDueForRenewal(held *directory.Claim, nowMs uint64) bool {
	beforeMs := min(nowMs, r.renewBeforeMs.Load())
	if held.Sequence <= nowMs {
		return held.Sequence < beforeMs
	}
	return r.signedMs < beforeMs || beforeMs > 0 && r.signedMs > nowMs
}

// claimKeys signs a new record unless the directory already says what we would.
func (r *records) claimKeys(ctx context.Context, signal wire.Hash) {
	host, nowMs := r.config.Host, r.config.Clock.NowMs()
	voting := r.voting.Load()
	if voting && r.run.SinceMs == 0 {
		r.run.SinceMs = nowMs
	}
	claim := directory.Claim{
		Sequence: nowMs, Signal: signal, Peer: []byte(host.ID()), Address: []byte(host.Address()), Keys: r.signer.keys,
	}
	current, ownIdentity, handedBack := true, true, false
	var rival *directory.Claim
	own, judged := bls.SetOf(claim.Keys), map[*directory.Claim]bool{}
	for _, key := range claim.Keys {
		held := r.directory.Lookup(key)
		if ownIdentity = ownIdentity && r.sharesIdentity(key); held == nil {
			current = false
			continue
		} else if judged[held] { // One record may have thousands of keys.
			continue
		}
		judged[held] = true
		claim.Sequence = max(claim.Sequence, held.Sequence+1)
		handedBack = handedBack || held.Run.ID == r.run.ID && !slices.Equal(held.Peer, claim.Peer) // By our signer's other node.
		if held.Ousts(r.runAgainst(held, own)) {
			r.yieldTo(r.directory.RecordOf(key))
			return
		}
		card := r.directory.RecordOf(key).Card // A signer's run outlasts its node's, which may be upgraded meanwhile.
		outdated := !sameNode(held, &claim) || !card.SameText(r.card.Load()) || r.isDueForRenewal(held, nowMs)
		if held.Outbids == r.run.ID || outdated || held.Run.ID != r.run.ID {
			current = false
			if held.Run.ID != r.run.ID {
				claim.Outbids, rival = held.Run.ID, held
			}
		}
	}
	// A claim under a new peer id turns the aggregators away from a twin, whose votes the core is listening for.
	// So it waits until the node votes, or until a slot has passed with no votes to listen to. Keys on probation
	// vote only after a claim, so a node that has no others cannot wait.
	slot := time.Duration(r.config.Slots.SlotMs) * time.Millisecond
	listening := r.config.ClaimOnceVoting && !voting && time.Since(*r.heardAt.Load()) < slot && !r.probation.holdsAll(claim.Keys)
	if current || listening && !ownIdentity || r.config.Signer.Standby() {
		return
	}
	repeats := sameNode(&r.own, &claim) && slices.Equal(r.own.Keys, claim.Keys) && r.own.Outbids == claim.Outbids
	if repeats && !handedBack && r.repeated >= repeatsMax && time.Since(r.signedAt) < reclaimAfter {
		return
	}
	if r.run.SinceMs == 0 {
		r.run.SinceMs = nowMs
	}
	claim.Run = r.runAgainst(rival, own)
	signature, err := r.config.Signer.Sign(ctx, &claim, claim.Keys...)
	if err != nil {
		r.log.Debug("our host record was not signed", "why", err)
		return
	}
	record := directory.Sign(r.config.Checker.BeaconID, claim, signature, host.Sign).Sealed(r.config.Checker.BeaconID, *r.card.Load(), host.Sign)
	r.directory.Put(record)
	if answers := claim.Outbids != 0 && r.own.Sequence != 0; answers {
		r.pushUntil = time.Now().Add(probationSpan)
	}
	r.own, r.signedAt, r.signedMs, r.pushedAt = claim, time.Now(), nowMs, time.Now()
	if r.repeated++; !repeats || handedBack {
		r.repeated = 0
	}
	r.news = append(r.news, record)
	r.changes++
}

// yieldTo ends [Collector.Run], for the keys that we share with the signer of a claim.
func (r *records) yieldTo(record directory.Record) {
	found := twin.ByRecord(r.signer.keys, &record)
	select {
	case r.twin <- found:
	default:
	}
}

func (r *records) sharesIdentity(key bls.PublicKey) bool {
	if r.directory == nil {
		return false
	}
	held := r.directory.Lookup(key)
	return held != nil && string(held.Peer) == string(r.config.Host.ID())
}

func sameNode(a, b *directory.Claim) bool {
	return a.Signal == b.Signal && slices.Equal(a.Peer, b.Peer) && slices.Equal(a.Address, b.Address)
}
