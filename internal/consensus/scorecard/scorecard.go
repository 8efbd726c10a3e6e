// Package scorecard counts what a node's own validators have done and earned, for their operator. No rule reads it.
//
// The store keeps only recent blocks, so the counts are kept in a file as they grow. They leave out whatever
// happened while the node was too far behind to fetch every block, and votes while it was off.
package scorecard

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Score is one validator's counts.
type Score struct {
	// Blocks is how many of its blocks are final, and Earned the fees that they paid to the node's fee account.
	Blocks uint64        `json:"blocks"`
	Earned ledger.Amount `json:"earned"`
	// SlotsDue is the slots in which it was in the set and the node saw notarize votes. SlotsVoted is those in
	// which its own was among them.
	SlotsDue   uint64 `json:"slots_due"`
	SlotsVoted uint64 `json:"slots_voted"`

	// Each slot brings several aggregates, and is counted once. These are the first slots not yet counted.
	dueFrom, votedFrom beacon.Slot
}

// Card holds the scores of one node's validators. Its methods are safe for concurrent use.
type Card struct {
	mu    sync.Mutex
	saved saved
	// ours are the saved scores that are being counted. The others are kept, since a key may be away for only one run.
	ours map[bls.PublicKey]*Score
}

type saved struct {
	BeaconID wire.Hash                `json:"beacon_id"`
	Height   uint64                   `json:"height"` // Of the last block counted.
	Scores   map[bls.PublicKey]*Score `json:"scores"`
	// Arrived is the first slot whose blocks count, for each key that may have run on another node before.
	Arrived map[bls.PublicKey]beacon.Slot `json:"arrived,omitempty"`
}

// Open takes up the saved scores of these keys. If there are none for this beacon chain, it starts from zero.
func Open(path string, beaconID beacon.ID, keys []bls.PublicKey) *Card {
	var old saved
	encoded, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(encoded, &old) != nil || old.BeaconID != wire.Hash(beaconID) {
		old = saved{}
	}
	card := &Card{saved: saved{BeaconID: wire.Hash(beaconID), Height: old.Height, Scores: map[bls.PublicKey]*Score{}}}
	card.ours = map[bls.PublicKey]*Score{}
	for _, key := range keys {
		card.ours[key] = cmp.Or(old.Scores[key], new(Score))
	}
	card.saved.Arrived = map[bls.PublicKey]beacon.Slot{}
	maps.Copy(card.saved.Arrived, old.Arrived)
	maps.Copy(card.saved.Scores, old.Scores)
	maps.Copy(card.saved.Scores, card.ours)
	return card
}

// Arrive leaves out those of the keys' blocks before a slot that are yet to be counted, since another node made them.
func (c *Card) Arrive(keys []bls.PublicKey, slot beacon.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		c.saved.Arrived[key] = slot
	}
}

// Save writes the card to a file.
func (c *Card) Save(path string) error {
	c.mu.Lock()
	encoded, err := json.Marshal(c.saved)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return home.WriteFile(path, encoded, 0o644)
}

// Height is that of the last block counted.
func (c *Card) Height() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saved.Height
}

// CountBlock takes a finalized block, unless it has had one as high. It asks for the payload only of our own.
func (c *Card) CountBlock(header *beacon.Header, payload func() *ledger.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if header.Height <= c.saved.Height {
		return
	}
	c.saved.Height = header.Height
	score := c.ours[header.Proposer]
	if score == nil || header.Slot < c.saved.Arrived[header.Proposer] {
		return
	}
	score.Blocks++
	if block := payload(); block != nil {
		for i := range block.Body.Transfers {
			if sum, fits := score.Earned.Add(block.Body.Transfers[i].Fee); fits {
				score.Earned = sum
			}
		}
	}
}

// CountVotes takes a verified aggregate of a committee's votes.
func (c *Card) CountVotes(vote beacon.Vote, committee *beacon.Committee) {
	slot := vote.Statement.Slot
	if vote.Statement.Kind != beacon.Notarize || vote.Statement.Position.Era != committee.Era {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, score := range c.ours {
		place, member := committee.Index(key)
		if member && slot >= score.dueFrom {
			score.SlotsDue, score.dueFrom = score.SlotsDue+1, slot+1
		}
		if member && slot >= score.votedFrom && vote.Signers.Has(place) && score.SlotsVoted < score.SlotsDue {
			score.SlotsVoted, score.votedFrom = score.SlotsVoted+1, slot+1
		}
	}
}

// Score returns a copy of a validator's score, or nil if it is not one of the node's.
func (c *Card) Score(key bls.PublicKey) *Score {
	c.mu.Lock()
	defer c.mu.Unlock()
	if score := c.ours[key]; score != nil {
		return new(*score)
	}
	return nil
}
