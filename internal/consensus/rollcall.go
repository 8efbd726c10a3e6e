package consensus

import (
	"cmp"
	"fmt"
	"math"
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

const (
	// rollIntervalMin is how soon a roll follows the last if hosts have come, or have taken this node's settings.
	rollIntervalMin = 2 * time.Second
	// A founder is heard for heardForMs after its last sign of life.
	heardForMs = 24 * 3_600_000
	// firstVotesMs is how long a node that has just started waits for votes, before it takes their absence for a stall.
	firstVotesMs = 5 * 60_000
)

// lastRoll is when the engine was last sent the roll, and what had been heard by then.
type lastRoll struct {
	mu        sync.Mutex
	at        time.Time
	hosts     int
	signalled ledger.Amount

	genesis  wire.Hash
	founders []network.Validator
	signs    []signOfLife // Of each of those.
	// judgesFromMs is when the node had listened for long enough to miss anyone.
	judgesFromMs uint64
	unheard      bool // None of its own keys was heard when votes were last counted.
}

// signOfLife is what a node has seen of one founder.
type signOfLife struct {
	seenMs  uint64 // By this node's clock.
	datedMs uint64 // Of its last host record.
}

// note returns when the founder was last there. A record that is dated ahead tells no time, since after one start on a fast
// clock a host dates all its records so. Then it counts only that a new one has come.
func (s *signOfLife) note(nowMs, datedMs uint64, voting bool) (lastMs uint64) {
	ahead, renewed := datedMs > nowMs, s.datedMs != 0 && s.datedMs != datedMs
	s.seenMs = min(s.seenMs, nowMs) // This node's own clock may have been fast.
	if voting || ahead && renewed {
		s.seenMs = nowMs
	}
	if s.datedMs = datedMs; ahead {
		return max(s.seenMs, 1)
	}
	return max(s.seenMs, datedMs)
}

// cardOf is what a node says of itself for the roll call.
func cardOf(settings home.Consensus, variant string) directory.Card {
	var release string
	if !settings.HideRelease {
		const versionBytesMax = directory.CardBytesMax - len(" (01234567)") - rollcall.VariantBytes
		release = fmt.Sprintf("%.*s (%.8s)", versionBytesMax, program.Version(), program.Commit())
	}
	card := directory.Card{Release: rollcall.WithVariant(release, variant), Contact: []byte(settings.Contact)}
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
	lately := last.heardLately(roll, heard, answers)
	roll.Heard = rest.Heard{Genesis: last.genesis, Validators: wire.Bytes(lately)}
	roll.Own = wire.Bytes(last.pick(n.signer.Keys()))
	n.collector.RenewRecordBefore(last.renewsBeforeMs(roll, lately, n.signer.Keys()))
	return roll
}

// pick returns the founders who have these keys.
func (l *lastRoll) pick(keys []bls.PublicKey) beacon.Bitmap {
	held, picked := make(map[bls.PublicKey]bool, len(keys)), beacon.NewBitmap(len(l.founders))
	for _, key := range keys {
		held[key] = true
	}
	for i, v := range l.founders {
		if held[v.Key] {
			picked.Add(i)
		}
	}
	return picked
}

// heardLately picks the founders that have voted or signed a host record in the last day. On a node that has just started,
// and has yet to count a vote, any record counts.
func (l *lastRoll) heardLately(roll *rollcall.Roll, hosts directory.Roll, answers []rollcall.Answer) beacon.Bitmap {
	if l.judgesFromMs = min(cmp.Or(l.judgesFromMs, math.MaxUint64), roll.TakenAtMs+firstVotesMs); roll.VotesHeard {
		l.judgesFromMs = roll.TakenAtMs
	}
	var sinceMs uint64
	if roll.TakenAtMs >= l.judgesFromMs {
		sinceMs = max(roll.TakenAtMs, heardForMs) - heardForMs
	}
	lately := beacon.NewBitmap(len(l.founders))
	for i, v := range l.founders {
		place, member := hosts.Committee.Index(v.Key)
		if !member {
			continue
		}
		if l.signs[i].note(roll.TakenAtMs, hosts.Answers[place].DatedMs, answers[place].Voting) > sinceMs {
			lately.Add(i)
		}
	}
	return lately
}

// renewsBeforeMs returns the date before which the node's own host record is to be signed again, or else zero.
//
// The votes of a third of the stake or less reach no other node, so in a stall only records show who is still there. A host
// that had fallen silent while votes were counted renews none. The old chain stalls as the others install a new genesis
// without it, and nodes that are late would otherwise hear it again, and refuse that file.
func (l *lastRoll) renewsBeforeMs(roll *rollcall.Roll, lately beacon.Bitmap, keys []bls.PublicKey) uint64 {
	if roll.VotesHeard {
		own := bls.SetOf(keys)
		l.unheard = true
		for i := range lately.All() {
			l.unheard = l.unheard && !own[l.founders[i].Key]
		}
	}
	if roll.VotesHeard || l.unheard || roll.TakenAtMs < l.judgesFromMs {
		return 0
	}
	return roll.TakenAtMs - min(roll.TakenAtMs, heardForMs/4)
}
