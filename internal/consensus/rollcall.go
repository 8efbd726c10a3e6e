package consensus

import (
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	program "github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rollIntervalMin is how soon a roll follows the last if hosts have come, or have taken this node's settings.
const rollIntervalMin = 2 * time.Second

// lastRoll is when the engine was last sent the roll, and what had been heard by then.
type lastRoll struct {
	mu        sync.Mutex
	at        time.Time
	hosts     int
	signalled ledger.Amount

	genesis   wire.Hash
	founders  []network.Validator
	votedMs   []uint64 // When each of those was last found voting.
	countedMs uint64   // When anyone was.
}

// cardOf is what a node says of itself for the roll call.
func cardOf(settings home.Consensus) directory.Card {
	card := directory.Card{Contact: []byte(settings.Contact)}
	if !settings.HideRelease {
		card.Release = fmt.Appendf(nil, "%.48s (%.8s)", program.Version(), program.Commit())
	}
	card.Release, card.Contact = card.Release[:min(len(card.Release), directory.CardBytesMax)], card.Contact[:min(len(card.Contact), directory.CardBytesMax)]
	return card
}

// roll returns the roll if one is due, or else nil. Unlike the census it is taken while syncing, since that is when it is needed.
func (n *node) roll(view *driver.View, votes *aggregation.Status) *rollcall.Roll {
	last, heard := &n.lastRoll, n.collector.Roll()
	last.mu.Lock()
	defer last.mu.Unlock()
	interval := censusInterval
	if votes.Hosts != last.hosts || votes.SignalledStake != last.signalled {
		interval = rollIntervalMin
	}
	if heard.Committee == nil || time.Since(last.at) < interval {
		return nil
	}
	last.at, last.hosts, last.signalled = time.Now(), votes.Hosts, votes.SignalledStake
	owners := make(map[bls.PublicKey]ledger.Address, heard.Committee.Size())
	for _, record := range view.Finalized.State.Validators() {
		owners[record.Key] = record.Owner
	}
	answers, voters := make([]rollcall.Answer, len(heard.Answers)), view.Verifier.Newest()
	for i, member := range heard.Committee.Members {
		said := &heard.Answers[i]
		place, votesNow := voters.Index(member.Key)
		answers[i] = rollcall.Answer{
			Owner: owners[member.Key], Stake: member.Stake, Settings: said.Signal, Release: said.Release, Contact: said.Contact,
			Voting: votesNow && votes.Online.Has(place),
		}
	}
	roll := rollcall.Take(n.Clock.NowMs(), uint64(heard.Committee.Era), answers)
	roll.Heard = rest.Heard{Genesis: last.genesis, Validators: wire.Bytes(last.heardLately(roll, heard, answers))}
	return roll
}

// heardLately picks the founders that have voted or signed a host record in the last day. That day ends when votes were last
// counted, since nothing shows who has gone in a stall. If none ever were, any record counts.
func (l *lastRoll) heardLately(roll *rollcall.Roll, hosts directory.Roll, answers []rollcall.Answer) beacon.Bitmap {
	const dayMs = 24 * 3_600_000
	if roll.VotesHeard {
		l.countedMs = roll.TakenAtMs
	}
	lately := beacon.NewBitmap(len(l.founders))
	for i, v := range l.founders {
		place, member := hosts.Committee.Index(v.Key)
		if !member {
			continue
		}
		if answers[place].Voting {
			l.votedMs[i] = roll.TakenAtMs
		}
		heardMs := max(l.votedMs[i], hosts.Answers[place].DatedMs)
		if heardMs > max(l.countedMs, dayMs)-dayMs {
			lately.Add(i)
		}
	}
	return lately
}
