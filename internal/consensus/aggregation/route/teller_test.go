package route

import (
	"slices"
	"strconv"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// rowHosts returns the validators of a row.
func (b *bench) rowHosts(row int) (hosts []int) {
	for i := range b.secrets {
		if b.rowOf(b.roster.byPeer[peer(i)]) == row {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// become makes the bench another host.
func (b *bench) become(self Peer) {
	b.Self = self
	b.SetRoster(b.roster)
}

// newTeller is a teller of row 0, to which a host and another node have subscribed.
func newTeller(t *testing.T) (b *bench, host Peer) {
	b, _ = newLargeBench(t)
	b.become(b.terms(0)[0].tellers[0][0])
	host = peer(b.rowHosts(1)[0])
	b.Receive("no host", Message{Purpose: Subscribe})
	b.Receive(host, Message{Purpose: Subscribe})
	b.Take()
	return b, host
}

// newSubscriber is a node without validators that has subscribed.
func newSubscriber(t *testing.T) *bench {
	b, _ := newLargeBench(t)
	b.become("no host")
	if b.pass(1); len(receivers(b.Take(), Subscribe)) != b.Policy.Rows {
		t.Fatal("it did not subscribe once in each row")
	}
	return b
}

func (b *bench) tellerOf(row int) Peer { return b.chosenTellers(row)[0] }

func (b *bench) rowSums(s beacon.Statement, rows ...int) {
	for _, row := range rows {
		b.Receive(b.tellerOf(row), single(RowSum, b.sign(s, b.rowHosts(row)...)))
	}
}

func rowSumsIn(out Output) []Send {
	return slices.DeleteFunc(out.Sends, func(send Send) bool { return send.Message.Purpose != RowSum })
}

func TestOneSumFromEachRowsTellerIsACertificateForOneCheck(t *testing.T) {
	subscriber := newSubscriber(t)
	teller, _ := newLargeBench(t)
	for row := range subscriber.Policy.Rows {
		teller.become(subscriber.tellerOf(row))
		teller.counting = newCounting(teller.committee())
		teller.Receive(subscriber.Self, Message{Purpose: Subscribe})
		for _, i := range teller.rowHosts(row) {
			teller.Receive(peer(i), single(ForTeller, teller.sign(finalize, i)))
		}
		sums := rowSumsIn(teller.Take())
		if len(sums) != 1 || !slices.Equal(sums[0].To, []Peer{subscriber.Self}) {
			t.Fatalf("the teller of row %d sent %v", row, sums)
		}
		subscriber.Receive(teller.Self, sums[0].Message)
	}
	out := subscriber.Take()
	if len(out.Aggregates) != 1 || out.Shortcuts != 1 || subscriber.checks != 1 || teller.checks != subscriber.Policy.Rows {
		t.Fatalf("%d certificates for %d checks, and %d at the tellers", len(out.Aggregates), subscriber.checks, teller.checks)
	}
	if told := receivers(out, Result); len(told) != subscriber.Policy.Fanout/4 {
		t.Errorf("it gossiped to %v", told)
	}
	if subscriber.pass(testSlotMs); len(subscriber.Take().Samples) > 0 || subscriber.informantLag > 0 {
		t.Error("it took itself for a final aggregator, or its informant for late")
	}
}

func TestAHostSendsItsTellersEachShareOnceAndNoHereVote(t *testing.T) {
	b, _ := newLargeBench(t)
	tellers := slices.DeleteFunc(b.tellersBeside(b.Self, 0), func(p Peer) bool { return p == b.Self })
	if b.Cast(b.sign(notarize, 0)); len(tellers) < b.Policy.Tellers-1 || !slices.Equal(receivers(b.Take(), ForTeller), tellers) {
		t.Fatalf("its share did not go to %v", tellers)
	}
	b.Cast(b.sign(here, 0))
	if b.pass(2 * testSlotMs); len(receivers(b.Take(), ForTeller)) > 0 {
		t.Error("it sent them more")
	}
}

func TestATellerSumsOnlyItsRowsOwnSharesAndBansAForger(t *testing.T) {
	b, host := newTeller(t)
	row := slices.DeleteFunc(b.rowHosts(0), func(i int) bool { return peer(i) == b.Self })
	forged := b.sign(finalize, row[0])
	forged.Statement = notarize
	b.Receive(peer(row[0]), single(ForTeller, forged))
	b.Receive(peer(row[1]), single(ForTeller, b.sign(notarize, row...)))
	b.Receive("stranger", single(ForTeller, b.sign(notarize, row...)))
	for _, i := range b.rowHosts(1) {
		b.Receive(peer(i), single(ForTeller, b.sign(notarize, i)))
	}
	if len(b.Take().Sends) > 0 || b.checks > 0 {
		t.Fatal("it counted votes that were not their senders' own, or of another row")
	}
	for _, i := range row[1:] {
		b.Receive(peer(i), single(ForTeller, b.sign(notarize, i)))
	}
	out := b.Take()
	sums := rowSumsIn(out)
	if !slices.Equal(banned(out), []Peer{peer(row[0])}) || len(sums) != 1 || !slices.Equal(sums[0].To, []Peer{host}) {
		t.Fatalf("it banned %v, and sent %v", banned(out), sums)
	}
	if err := beacon.NewChecker(beacon.ID{}).Vote(b.committee(), &sums[0].Message.Votes[0]); err != nil {
		t.Error(err)
	}
}

func TestOnlyATellerTakesSubscribersAndKeepsRoomForHosts(t *testing.T) {
	b, _ := newTeller(t)
	for i := range 2 * subscribersMax {
		b.Receive(Peer("stranger "+strconv.Itoa(i)), Message{Purpose: Subscribe})
	}
	late := peer(b.rowHosts(2)[0])
	b.Receive(late, Message{Purpose: Subscribe})
	if _, served := b.subscribers[late]; !served || len(b.subscribers) > subscribersMax {
		t.Errorf("of %d subscribers, a host is one: %v", len(b.subscribers), served)
	}
	if b.pass(2 * subscribeSlots * testSlotMs); len(b.subscribers) > 0 {
		t.Error("subscriptions do not lapse")
	}
	b.become(b.terms(0)[0].groups[0][0])
	if b.Receive(late, Message{Purpose: Subscribe}); len(b.subscribers) > 0 {
		t.Error("an aggregator was made to tell")
	}
}

func TestAForgedRowSumBansItsTellerAndOthersSumsAreIgnored(t *testing.T) {
	b := newSubscriber(t)
	b.rowSums(finalize, 0)
	for _, row := range []int{1, 2, 3} {
		b.Receive(b.terms(0)[0].groups[row][0], single(RowSum, b.sign(finalize, b.rowHosts(row)...)))
	}
	if b.checks > 0 {
		t.Fatal("it counted sums that it had not asked for")
	}
	forged := b.sign(notarize, b.rowHosts(1)...)
	forged.Statement = finalize
	b.Receive(b.tellerOf(1), single(RowSum, forged))
	b.rowSums(finalize, 2, 3)
	if out := b.Take(); !slices.Equal(banned(out), []Peer{b.tellerOf(1)}) {
		t.Errorf("it banned %v", banned(out))
	}
}

func TestATellerThatIsSilentThinOrGoneIsReplacedAndEachWaitIsLonger(t *testing.T) {
	b := newSubscriber(t)
	round, kept := beacon.Round(0), b.tellerOf(0)
	missesUntilReplaced := func(row int) (misses int) {
		for first := b.tellerOf(row); b.tellerOf(row) == first && misses < 100; misses++ {
			s := statement(beacon.Finalize, round, 1)
			b.SetRound(round)
			b.rowSums(s, 0)
			b.Receive(b.tellerOf(2), single(RowSum, b.sign(s, b.rowHosts(2)[0])))
			b.Receive("neighbour 0", b.certificate(s))
			b.pass(100)
			round++
		}
		return misses
	}
	thin := b.tellerOf(2)
	if first := missesUntilReplaced(1); first != tellerLagMax || b.tellerOf(2) == thin {
		t.Errorf("the silent one lasted %d finalizations, and the thin one stays: %v", first, b.tellerOf(2) == thin)
	}
	if second := missesUntilReplaced(1); second != 2*tellerLagMax || b.tellerOf(0) != kept {
		t.Errorf("the next lasted %d, and the good one stays: %v", second, b.tellerOf(0) == kept)
	}
	b.SetPeers(b.neighbours, slices.DeleteFunc(b.allHosts(), func(p Peer) bool { return p == kept }))
	if b.pass(1); b.tellerOf(0) == kept {
		t.Error("it waits for one whose connection has closed")
	}
}

func TestATellersBlocksGoToAggregatorsAndNotToItsRowOrSubscribers(t *testing.T) {
	b, _ := newTeller(t)
	spared := b.OnlyForSums()
	if !slices.Contains(spared, "no host") {
		t.Error("a subscriber is sent blocks")
	}
	for _, i := range b.rowHosts(0) {
		if slices.Contains(spared, peer(i)) == b.MayBeHub(peer(i)) {
			t.Errorf("host %d may be an aggregator: %v", i, b.MayBeHub(peer(i)))
		}
	}
}
