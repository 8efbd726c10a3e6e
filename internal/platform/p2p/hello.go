package p2p

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const helloBytesMax = 16 << 10

// A hello asks to be a peer, or answers that. It is sent once a connection and
// read by people in packet captures more than by programs, so it is JSON.
//
// An answer refers the caller to other hosts, whether or not there is room. A
// boot node therefore spends one exchange on a newcomer, and is then left alone.
type hello struct {
	Self      referral   `json:"self"`
	Welcome   bool       `json:"welcome,omitempty"`
	Referrals []referral `json:"referrals,omitempty"`
	// Doubled says that the caller's id has another connection here, which may be a copy's; see copies.go.
	Doubled bool `json:"doubled,omitempty"`
}

type referral struct {
	Address string `json:"address"`
	ForkID  uint8  `json:"fork_id"`

	contact contact // Address, parsed.
}

func decodeHello(from PeerID, encoded []byte) (hello, error) {
	var h hello
	err := json.Unmarshal(encoded, &h)
	if err == nil {
		h.Self.contact, err = parseContact(h.Self.Address)
	}
	for i := 0; i < len(h.Referrals) && err == nil; i++ {
		h.Referrals[i].contact, err = parseContact(h.Referrals[i].Address)
	}
	switch {
	case err != nil:
		return hello{}, fmt.Errorf("%w: hello: %w", ErrMisbehaved, err)
	case h.Self.contact.id != from:
		return hello{}, fmt.Errorf("%w: its hello is in the name of %s", ErrMisbehaved, h.Self.contact.id)
	case len(h.Referrals) > referralsMax:
		return hello{}, fmt.Errorf("%w: its hello has %d referrals", ErrMisbehaved, len(h.Referrals))
	}
	return h, nil
}

func (h *Host) answerHello(_ context.Context, from PeerID, request []byte) ([]byte, error) {
	caller, err := decodeHello(from, request)
	if err != nil {
		return nil, err
	}
	caller.Self.contact.subnet = h.Remote(from).Subnet
	doubled := len(h.libp2p.Network().ConnsToPeer(from)) > 1
	defer h.nudge()
	h.mu.Lock()
	defer h.mu.Unlock()
	answer := hello{
		Self:    referral{Address: h.Address(), ForkID: h.table.forkID},
		Welcome: h.table.admit(caller.Self.contact, caller.Self.ForkID, time.Now()),
		Doubled: doubled,
	}
	for _, e := range h.table.referrals(from, caller.Self.ForkID) {
		answer.Referrals = append(answer.Referrals, referral{Address: e.String(), ForkID: e.forkID})
	}
	return json.Marshal(answer)
}

// greet dials a host and asks to be its peer.
func (h *Host) greet(c contact) {
	defer h.nudge()
	inUse := h.Connected(c.id)
	answer, err := h.sayHello(c)
	if c.subnet = h.Remote(c.id).Subnet; err == nil && !h.Connected(c.id) {
		err = errors.New("it hung up")
	}
	h.noteAnswer(c, &answer, err)
	if answer.Doubled {
		h.copies.suspect(c.id)
	}
	// A boot node turns thousands away, and should not have to hold their connections.
	if err == nil && !answer.Welcome && !inUse && !h.isPeer(c.id) {
		h.hangUp(c.id)
	}
}

func (h *Host) noteAnswer(c contact, answer *hello, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if err != nil {
		h.metrics.dials.WithLabelValues("failed").Inc()
		if e := h.table.entries[c.id]; e != nil && e.boot && e.failures == 2 && h.life.Err() == nil {
			h.log.Warn("cannot reach a boot node; check that it is up, and of this chain and layer",
				"address", c.String(), "error", err)
		}
		h.table.unreachable(c.id, now)
		return
	}
	h.table.meet(c, answer.Self.ForkID)
	for _, r := range answer.Referrals {
		h.table.hear(h.locate(r.contact), r.ForkID, c.subnet)
	}
	if answer.Welcome {
		h.metrics.dials.WithLabelValues("joined").Inc()
		h.table.joined(c.id, now)
	} else {
		h.metrics.dials.WithLabelValues("full").Inc()
		h.table.turnedAway(c.id, now)
	}
}

func (h *Host) sayHello(c contact) (hello, error) {
	h.mu.Lock()
	request, err := json.Marshal(hello{Self: referral{Address: h.Address(), ForkID: h.table.forkID}})
	h.mu.Unlock()
	if err != nil {
		return hello{}, err
	}
	h.remember(c)
	response, err := h.greeter.Request(h.life, c.id, request)
	if err != nil {
		return hello{}, err
	}
	answer, err := decodeHello(c.id, response)
	h.banIfMisbehaved(c.id, err)
	return answer, err
}
