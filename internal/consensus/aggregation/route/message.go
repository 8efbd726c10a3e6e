package route

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// Peer names a node on the network.
type Peer string

// Purpose tells the receiver what to do with a message's votes.
type Purpose uint8

const (
	// ForFinal is a share or a group's aggregate, to be counted toward a certificate.
	ForFinal Purpose = iota + 1
	// ForGroup is a share, to be added to its group's and passed to the final aggregators.
	ForGroup
	// Result is a certificate, or here votes by more than 1/3. It is gossiped.
	Result
	// Participation is a late, full aggregate that shows who is online. It is gossiped.
	Participation
	// Offence is two conflicting votes. It is gossiped.
	Offence
	// Listen asks a host for its shares.
	Listen
	// Offer opens an exchange. Its one vote has no signature, and names the shares that the sender holds.
	Offer
	// Ask is like an Offer, but answers one that named shares which the sender lacks.
	Ask
	// Shares are hosts' shares of one statement, in answer to an Offer or an Ask.
	Shares
	// ForTeller is a share, to be added to its row's and sent to the teller's subscribers.
	ForTeller
	// RowSum is a teller's sum, which its subscribers add to the other rows'.
	RowSum
	// Subscribe asks a teller for its sums.
	Subscribe
)

// IsShortcut reports whether a purpose is one of the tellers'. Those need a protocol of their own, since older nodes ban their sender.
func (p Purpose) IsShortcut() bool { return p >= ForTeller }

// Message is what routers send each other. [Shares] has up to 64 votes, an [Offence] two, a [Listen] or [Subscribe]
// none, and any other has one.
type Message struct {
	Purpose Purpose
	Votes   []beacon.Vote `ssz-max:"64"`
}

func single(purpose Purpose, vote beacon.Vote) Message {
	return Message{Purpose: purpose, Votes: []beacon.Vote{vote}}
}

func (m *Message) checkShape() error {
	votes := 1
	switch m.Purpose {
	case Offence:
		votes = 2
	case Listen, Subscribe:
		votes = 0
	case Shares:
		votes = max(len(m.Votes), 1)
	}
	if m.Purpose < ForFinal || m.Purpose > Subscribe || len(m.Votes) != votes {
		return fmt.Errorf("no vote message has purpose %d and %d votes", m.Purpose, len(m.Votes))
	}
	return nil
}

var (
	errTooFewSigners = errors.New("gossiped votes that are too few to mean anything")
	errFlooding      = errors.New("sent far more votes than an honest node does")
)

// Send is one message for some connected peers.
type Send struct {
	To      []Peer
	Message Message
}

// Ban names a peer that sent what no honest node would.
type Ban struct {
	Peer   Peer
	Reason error
}

// Output is the work that a router leaves to its caller, who must not change the votes in it.
type Output struct {
	Sends []Send
	// Aggregates are certificates, and here votes by more than 1/3, each the first of its statement.
	Aggregates []beacon.CheckedVote
	// Shortcuts is how many of those were added up from tellers' sums.
	Shortcuts int
	// Samples show who has voted, the slow included.
	Samples []beacon.CheckedVote
	// Evidence convicts someone whom this router has not reported in this era.
	Evidence []beacon.Evidence
	Bans     []Ban
}
