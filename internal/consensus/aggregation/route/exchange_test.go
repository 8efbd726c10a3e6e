package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// newExchanger returns a host whose finalize has gone unanswered for so long that it exchanges shares.
func newExchanger(t *testing.T, validators int) *bench {
	policy := DefaultPolicy()
	policy.EveryoneHostsMax = 0
	b := newBench(t, validators, policy)
	b.Cast(b.sign(finalize, 0))
	for b.Width() < widthMax {
		b.pass(testSlotMs)
	}
	b.Take()
	return b
}

func (b *bench) shareList(statement beacon.Statement, hosts ...int) Message {
	message := Message{Purpose: Shares}
	for _, i := range hosts {
		message.Votes = append(message.Votes, b.sign(statement, i))
	}
	return message
}

func TestAnOfferIsAnsweredWithWhatItLacksAndAskedForTheRest(t *testing.T) {
	b := newExchanger(t, 9)
	b.Receive(peer(1), b.shareList(finalize, 1, 2))
	b.Receive(peer(3), single(Offer, beacon.Vote{Statement: finalize, Signers: beacon.NewBitmap(9, 0, 2, 3)}))
	sends := b.Take().Sends
	if len(sends) != 2 || len(sends[0].Message.Votes) != 1 || !sends[0].Message.Votes[0].Signers.Has(1) || sends[1].Message.Purpose != Ask {
		t.Fatalf("%+v", sends)
	}
	b.Receive(peer(3), b.shareList(finalize, 3, 4, 5))
	b.wantAggregates(t, b.Take(), 6)
}

func TestTheExchangeTakesNoForgeryNoSumAndNothingThatWeDidNotSign(t *testing.T) {
	b := newExchanger(t, 9)
	before := b.checks
	b.Receive("stranger", b.shareList(finalize, 1))
	b.Receive(peer(1), b.shareList(statement(beacon.Finalize, 0, 2), 1))
	b.Receive(peer(1), Message{Purpose: Shares, Votes: []beacon.Vote{b.sign(finalize, 1, 2)}})
	if b.checks != before {
		t.Errorf("%d signatures were checked", b.checks-before)
	}
	forged := b.shareList(finalize, 3, 4)
	forged.Votes[0].Signature = forged.Votes[1].Signature
	b.Receive(peer(8), forged)
	if held := b.pool(finalize).claimed.Count(); held != 1 || !slices.Equal(banned(b.Take()), []Peer{peer(8)}) {
		t.Errorf("%d shares are held, or the forger is not banned", held)
	}
}

func TestTheExchangePassesOnAShareThatAKeyHasJoined(t *testing.T) {
	b := newExchanger(t, 9)
	host := b.roster.byPeer[peer(1)]
	host.members.Add(2)
	b.roster.byMember[2] = host
	b.Receive(peer(8), b.shareList(finalize, 1, 3))
	b.Receive(peer(1), Message{Purpose: Shares, Votes: []beacon.Vote{b.sign(finalize, 1, 2)}})
	before := b.checks
	b.Receive(peer(8), b.shareList(finalize, 1, 2))
	if b.checks != before {
		t.Error("a part of a share that is held was checked")
	}
	b.Receive(peer(3), single(Offer, beacon.Vote{Statement: finalize, Signers: beacon.NewBitmap(9, 0, 1, 3)}))
	if sends := b.Take().Sends; len(sends) != 1 || !sends[0].Message.Votes[0].Signers.Has(2) {
		t.Errorf("a host that has the old share is sent %+v", sends)
	}
	b.Receive(peer(3), b.shareList(finalize, 4, 5))
	b.wantAggregates(t, b.Take(), 6)
}

func TestTheLargestMessageFitsItsLimit(t *testing.T) {
	for _, members := range []int{8, 1500, beacon.MembersMax} {
		signers := beacon.NewBitmap(members)
		count := min(sharesMax, sharesBytesMax/(voteBytes+len(signers)))
		message := Message{Purpose: Shares, Votes: slices.Repeat([]beacon.Vote{{Signers: signers}}, count)}
		if size := len(wire.MustMarshal(&message)); size > MessageBytesMax {
			t.Errorf("%d shares of %d members take %d bytes", count, members, size)
		}
	}
}

// displaceShares sends a forged partial that overlaps every share, and then the shares, each from the host so many places on.
func displaceShares(t *testing.T, hostsOn int) (*bench, Output) {
	b := newBench(t, 25, DefaultPolicy())
	hosts := []Host{{Peer: "forger", Keys: []bls.PublicKey{b.committee().Members[24].Key}}}
	for i := 0; i < 24; i += 4 {
		h := Host{Peer: peer(i + 1)}
		for _, member := range b.committee().Members[i : i+4] {
			h.Keys = append(h.Keys, member.Key)
		}
		hosts = append(hosts, h)
	}
	roster := NewRoster(b.committee(), b.roster.salts, hosts)
	roster.groups = [groupCount]beacon.Bitmap{} // No partial straddles groups, so that defence does not apply.
	b.SetRoster(roster)
	b.Receive("forger", single(ForFinal, beacon.Vote{Statement: finalize, Signers: beacon.NewBitmap(25, 0, 4, 8, 12, 16, 20)}))
	for i := 0; i < 24; i += 4 {
		b.Receive(peer((i+4*hostsOn)%24+1), single(ForFinal, b.sign(finalize, i, i+1, i+2, i+3)))
	}
	b.pass(testSlotMs / 8)
	return b, b.Take()
}

// The fifth share makes a quorum, and that is sent at once.
func TestAForgeryDoesNotDisplaceTheHostsOwnShares(t *testing.T) {
	b, out := displaceShares(t, 0)
	if b.wantAggregates(t, out, 20); slices.ContainsFunc(banned(out), func(p Peer) bool { return p != "forger" }) {
		t.Errorf("banned %v", banned(out))
	}
}

// The forged partial is larger than any one share, so it is packed first and the sum stays under a quorum.
func TestAForgeryThatDisplacesSharesIsFoundThoughItsSumIsTooSmallToCheck(t *testing.T) {
	b, out := displaceShares(t, 1) // Not their own hosts, whose shares would also be packed alone.
	if b.wantAggregates(t, out, 24); !slices.Equal(banned(out), []Peer{"forger"}) {
		t.Errorf("banned %v", banned(out))
	}
}

// A depositor knows everything else that goes into the draw, so it could choose keys that win.
func TestWhoAggregatesDependsOnSaltsDrawnAfterTheKeys(t *testing.T) {
	b := newBench(t, 30, DefaultPolicy())
	before := b.roster.rank(beacon.ID{}, 7, 0).final
	b.roster.salts = slices.Repeat([]wire.Hash{{1}}, 30)
	if after := b.roster.rank(beacon.ID{}, 7, 0).final; slices.Equal(before[:4], after[:4]) {
		t.Errorf("the roots are %v whatever the salts", before[:4])
	}
}

func TestOffencesOfAnEraThatHasJustEndedAreStillPassedOn(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.Receive("a", single(Result, b.sign(finalize, 0, 1, 2, 3, 4, 5)))
	next, err := beacon.NewCommittee(beacon.Set{Era: 1, Members: b.committee().Members[:3]})
	if err != nil {
		t.Fatal(err)
	}
	b.SetRoster(NewRoster(next, b.roster.salts, nil))
	b.Take()

	rival := statement(beacon.Finalize, 0, 2)
	b.Receive("a", single(Result, b.sign(rival, 3, 4, 5, 6, 7, 8)))
	b.Receive("b", Message{Purpose: Offence, Votes: []beacon.Vote{b.sign(finalize, 8), b.sign(rival, 8)}})
	b.Receive("c", Message{Purpose: Offence, Votes: []beacon.Vote{b.sign(finalize, 7), {Statement: rival, Signers: beacon.NewBitmap(9, 7)}}})
	if out := b.Take(); len(out.Evidence) != 2 || len(receivers(out, Offence)) != 1 || !slices.Equal(banned(out), []Peer{"c"}) {
		t.Errorf("%+v", out)
	}
}
