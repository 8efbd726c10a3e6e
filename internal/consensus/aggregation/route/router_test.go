package route

import (
	"math/big"
	"slices"
	"strconv"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const testSlotMs = 2000

// bench is one router, with real signatures. Validator i has a stake of 1 and lives on peer(i).
type bench struct {
	*Router
	secrets []*bls.SecretKey
	checks  int
}

func peer(i int) Peer { return Peer(strconv.Itoa(i)) }

func newBench(t testing.TB, validators int, policy Policy) *bench {
	b := new(bench)
	var set beacon.Set
	var hosts []Host
	for i := range validators {
		b.secrets = append(b.secrets, bls.KeyFromSeed([32]byte{byte(i)}))
		key := b.secrets[i].PublicKey()
		set.Members = append(set.Members, beacon.Member{Key: key, Stake: 1})
		hosts = append(hosts, Host{Peer: peer(i), Keys: []bls.PublicKey{key}})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Self: peer(0), Clock: beacon.Clock{SlotMs: testSlotMs}, Policy: policy, Checker: beacon.Checker{Scheme: b}, Add: bls.Aggregate}
	b.Router = New(config, NewRoster(committee, make([]wire.Hash, validators), hosts), 100*testSlotMs)
	b.SetPeers([]Peer{"neighbour"}, nil)
	return b
}

func (b *bench) SignedBy(bls.PublicKey, wire.Hash, bls.Signature) bool { return false }

func (b *bench) SignedByAll(c *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	b.checks++
	return beacon.BLS{}.SignedByAll(c, signers, root, signature)
}

func (b *bench) sign(statement beacon.Statement, signers ...int) beacon.Vote {
	var secrets []*bls.SecretKey
	for _, i := range signers {
		secrets = append(secrets, b.secrets[i])
	}
	root := statement.Root(beacon.ID{})
	return beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(len(b.secrets), signers...), Signature: bls.SumSecretKeys(secrets).Sign(root[:])}
}

// shares has each host send its own share to the router as a final aggregator.
func (b *bench) shares(statement beacon.Statement, hosts ...int) {
	for _, i := range hosts {
		b.Receive(peer(i), single(ForFinal, b.sign(statement, i)))
	}
}

func (b *bench) pass(ms uint64) {
	b.SetTime(b.nowMs + ms)
	b.Tick()
}

func (b *bench) wantAggregates(t *testing.T, out Output, stakes ...ledger.Amount) {
	t.Helper()
	var got []ledger.Amount
	for _, checked := range out.Aggregates {
		vote := checked.Vote()
		if err := beacon.NewChecker(beacon.ID{}).Vote(b.committee(), &vote); err != nil {
			t.Fatal(err)
		}
		got = append(got, b.committee().Stake(vote.Signers))
	}
	if !slices.Equal(got, stakes) {
		t.Fatalf("got aggregates of stake %v, want %v", got, stakes)
	}
}

func banned(out Output) (peers []Peer) {
	for _, ban := range out.Bans {
		peers = append(peers, ban.Peer)
	}
	return distinct(peers)
}

func receivers(out Output, purpose Purpose) (peers []Peer) {
	for _, send := range out.Sends {
		if send.Message.Purpose == purpose {
			peers = append(peers, send.To...)
		}
	}
	return distinct(peers)
}

func statement(kind beacon.Kind, round beacon.Round, block byte) beacon.Statement {
	return beacon.Statement{Kind: kind, Position: beacon.Position{Round: round}, Slot: 100, Block: wire.Hash{block}}
}

var (
	notarize = statement(beacon.Notarize, 0, 1)
	finalize = statement(beacon.Finalize, 0, 1)
	here     = statement(beacon.Here, 0, 0)
)

func TestAQuorumCostsOneCheckAndIsReportedOnce(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.shares(notarize, 1, 2, 3, 4, 5, 5)
	b.wantAggregates(t, b.Take())
	b.shares(notarize, 6, 7)
	b.Receive("other", single(Result, b.sign(notarize, 0, 1, 2, 3, 4, 8)))
	out := b.Take()
	b.wantAggregates(t, out, 6)
	if b.checks != 1 || len(out.Sends) != 1 {
		t.Errorf("%d checks and %d sends, want one of each", b.checks, len(out.Sends))
	}
}

func TestBadSignaturesCannotSpoilOrDisplace(t *testing.T) {
	b := newBench(t, 12, DefaultPolicy())
	wrongMessage, notAPoint, othersVotes := b.sign(finalize, 9), b.sign(notarize, 10), b.sign(notarize, 11)
	wrongMessage.Statement, notAPoint.Signature, othersVotes.Signers = notarize, bls.Signature{1}, beacon.NewBitmap(12, 1, 2, 3)
	b.Receive(peer(9), single(ForFinal, wrongMessage))
	b.Receive(peer(10), single(ForFinal, notAPoint))
	b.Receive(peer(11), single(ForFinal, othersVotes))
	b.Receive("stranger", single(ForFinal, othersVotes))
	b.shares(notarize, 0, 1, 2, 3, 4, 5, 6, 7)
	out := b.Take()
	b.wantAggregates(t, out, 8)
	if want := []Peer{"10", "11", "9", "stranger"}; !slices.Equal(banned(out), want) {
		t.Errorf("banned %v, want %v", banned(out), want)
	}
}

func TestOverlappingAggregatesCannotHideAShare(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.Receive(peer(7), single(ForFinal, b.sign(notarize, 1, 2, 3)))
	b.Receive(peer(8), single(ForFinal, b.sign(notarize, 3, 4, 5, 6)))
	b.wantAggregates(t, b.Take())
	b.shares(notarize, 1, 2)
	b.wantAggregates(t, b.Take(), 6)
}

func TestHereVotesAreReportedAboveAThirdAndAtAQuorum(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.shares(here, 1, 2, 3, 4, 5, 6, 7)
	b.wantAggregates(t, b.Take(), 4, 6)
	b.pass((beacon.FreshSlots + 1) * testSlotMs)
	b.Receive("late", single(Result, b.sign(here, 0, 1, 2, 3, 4, 5, 6)))
	b.wantAggregates(t, b.Take())
}

func TestGossipThatIsForgedOrTooLightIsNotPassedOn(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	forged := b.sign(notarize, 1, 2, 3, 4, 5)
	forged.Signers.Add(6)
	b.Receive("a", single(Result, forged))
	b.Receive("b", single(Result, b.sign(notarize, 1, 2, 3, 4, 5)))
	b.Receive("c", single(Participation, forged))
	b.Receive("d", Message{Purpose: Offence, Votes: []beacon.Vote{b.sign(notarize, 1), b.sign(finalize, 1)}})
	b.Receive("e", Message{Purpose: Result})
	if out := b.Take(); len(out.Sends)+len(out.Aggregates)+len(out.Evidence) > 0 || len(banned(out)) != 5 {
		t.Errorf("%+v", out)
	}
	b.Receive("honest", single(Result, b.sign(notarize, 1, 2, 3, 4, 5, 6)))
	b.wantAggregates(t, b.Take(), 6)
}

func TestOnlyGenuineConflictsAreEvidenceAndOnlyOnce(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	rival := statement(beacon.Notarize, 0, 2)
	framed := b.sign(rival, 8)
	framed.Signers = beacon.NewBitmap(9, 2)
	b.shares(finalize, 1, 2)
	b.shares(notarize, 1, 2, 3)
	b.shares(rival, 3) // Two notarizes are no offence.
	b.Receive(peer(8), single(ForFinal, framed))
	b.shares(rival, 1)
	b.shares(statement(beacon.Finalize, 0, 3), 1)
	out := b.Take()
	if len(out.Evidence) != 1 || !slices.Equal(out.Evidence[0].Offenders(b.committee()), []bls.PublicKey{b.secrets[1].PublicKey()}) {
		t.Fatalf("evidence: %+v", out.Evidence)
	}
	if !slices.Equal(banned(out), []Peer{peer(8)}) || len(receivers(out, Offence)) != 1 {
		t.Errorf("%+v", out)
	}
}

func TestFloodsCostBoundedMemoryAndSpareOthersVotes(t *testing.T) {
	b := newBench(t, 9, DefaultPolicy())
	b.shares(notarize, 1, 2, 3, 4, 5)
	junk := b.sign(notarize, 8)
	for i := range 20_000 {
		junk.Statement = statement(beacon.Notarize, beacon.Round(i%5), 2)
		junk.Statement.Slot = beacon.Slot(1000 + i)
		b.Receive(peer(8), single(ForFinal, junk))
		if i%100 == 0 {
			b.SetTime(b.nowMs + testSlotMs)
			b.prune()
		}
	}
	if b.prune(); len(b.tallies) != heldMax+1 || b.checks > 0 {
		t.Errorf("%d tallies and %d checks", len(b.tallies), b.checks)
	}
	for i := range 1000 {
		b.Receive(Peer("stranger"+strconv.Itoa(i)), single(ForFinal, beacon.Vote{Statement: finalize, Signers: junk.Signers}))
	}
	if b.checks != strangersMax {
		t.Errorf("strangers cost %d checks in a slot", b.checks)
	}
	b.shares(notarize, 6)
	b.wantAggregates(t, b.Take(), 6)

	b.SetRound(2*beacon.NearRounds + 1)
	if b.pass(testSlotMs); len(b.tallies)+len(b.accounts) > 0 {
		t.Errorf("%d tallies and %d accounts outlived their round", len(b.tallies), len(b.accounts))
	}
}

func TestAPeerThatKeepsRepeatingItselfIsBanned(t *testing.T) {
	b := newBench(t, 3, DefaultPolicy())
	certificate := single(Result, b.sign(notarize, 1, 2))
	for range floodMessages {
		b.Receive("parrot", certificate)
	}
	if out := b.Take(); len(out.Bans) > 0 || b.checks != 1 {
		t.Fatalf("%d checks, and bans %v", b.checks, out.Bans)
	}
	if b.Receive("parrot", certificate); len(b.Take().Bans) != 1 {
		t.Error("it was not banned")
	}
}

func TestAClockSetBeforeGenesisBansNoHonestPeer(t *testing.T) {
	b := newBench(t, 3, DefaultPolicy())
	b.Clock.GenesisMs = 1 << 40
	certificate := single(Result, b.sign(notarize, 1, 2))
	for i := range uint64(2 * floodMessages) {
		b.SetTime(i * testSlotMs / 10)
		b.Receive("honest", certificate)
	}
	if bans := b.Take().Bans; len(bans) > 0 {
		t.Errorf("it banned %v", bans[0])
	}
}

func TestCatchingUpDoesNotGossipHistory(t *testing.T) {
	b := newBench(t, 3, DefaultPolicy())
	for round := range beacon.Round(20) {
		b.Announce(b.sign(statement(beacon.Notarize, round, 1), 1, 2))
	}
	if sends := b.Take().Sends; len(sends) != announcedMax || b.round != 20 {
		t.Errorf("%d sends, at round %d", len(sends), b.round)
	}
}

// Both of a key and its negation can prove possession, and their sum verifies nothing.
func TestKeysThatCancelNeitherHangAGroupAggregatorNorSpoilItsGroup(t *testing.T) {
	b := newBench(t, 3, DefaultPolicy())
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	secret := b.secrets[1].Bytes()
	negated, err := bls.ParseSecretKey(order.Sub(order, new(big.Int).SetBytes(secret[:])).FillBytes(secret[:]))
	if err != nil {
		t.Fatal(err)
	}
	set := beacon.Set{Members: slices.Clone(b.committee().Members)}
	b.secrets[2], set.Members[2].Key = negated, negated.PublicKey()
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	b.SetRoster(NewRoster(committee, b.roster.salts, []Host{{Peer: b.Self, Keys: []bls.PublicKey{set.Members[0].Key, set.Members[1].Key, set.Members[2].Key}}}))
	for _, i := range []int{1, 2, 0} {
		b.Receive(peer(i), single(ForGroup, b.sign(notarize, i)))
		if i != 1 {
			b.pass(testSlotMs / 2)
		}
	}
	b.wantAggregates(t, b.Take(), 3)
}

func TestAnUnansweredFinalizeIsResentEverWiderUntilCertified(t *testing.T) {
	policy := DefaultPolicy()
	policy.EveryoneHostsMax = 0
	b := newBench(t, 30, policy)
	b.SetPeers(nil, b.allHosts())
	b.Cast(b.sign(finalize, 0))
	var counts []int
	for range 5 {
		to := receivers(b.Take(), ForFinal)
		counts = append(counts, len(distinct(append(to, b.aggregators(ForFinal)...))))
		if len(to) < counts[len(counts)-1]-1 { // We may be a final aggregator ourselves.
			t.Fatalf("sent to only %v", to)
		}
		b.pass(testSlotMs * 3 / 2)
	}
	if want := []int{4, 8, 8, 16, 16}; !slices.Equal(counts, want) {
		t.Errorf("sent to %v roots, want %v", counts, want)
	}
	b.Receive("other", single(Result, b.sign(finalize, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)))
	b.Take()
	for range widthMax {
		b.pass(calmSlots * testSlotMs)
	}
	if to := receivers(b.Take(), ForFinal); len(to) > 0 || b.Width() != 0 {
		t.Errorf("still at width %d, and sending to %v", b.Width(), to)
	}
}

func TestAVoteThatIsCastAgainGoesOutWithTheKeysThatHaveJoinedIt(t *testing.T) {
	b, stalled := newBench(t, 6, DefaultPolicy()), statement(beacon.Notarize, 0, 1)
	b.SetPeers(nil, b.allHosts())
	for _, signers := range [][]int{{0}, {0, 1}} {
		b.Cast(b.sign(stalled, signers...))
		if !slices.ContainsFunc(b.Take().Sends, func(s Send) bool {
			return s.Message.Purpose == ForFinal && s.Message.Votes[0].Signers.Count() == len(signers)
		}) {
			t.Errorf("no share of %d keys was sent", len(signers))
		}
	}
}

func TestSilencingTheLeadingHostsDoesNotSilenceASender(t *testing.T) {
	policy := DefaultPolicy()
	policy.EveryoneHostsMax = 0
	b := newBench(t, 60, policy)
	silenced := append(slices.Clone(head(b.terms(0)[0].final, 40)), b.Self)
	b.Cast(b.sign(finalize, 0))
	for range 8 * shiftSlots {
		b.pass(testSlotMs)
		b.SetPeers(nil, slices.DeleteFunc(b.Wanted(), func(p Peer) bool { return slices.Contains(silenced, p) }))
	}
	out := b.Take()
	if to := receivers(out, ForFinal); len(to) < 19 {
		t.Errorf("the vote reached only %v", to)
	}
	if to := receivers(out, Offer); len(to) < partnersMax {
		t.Errorf("the vote was offered only to %v", to)
	}
}

func TestTheNextTermsAggregatorsAreDialledBeforeTheyServe(t *testing.T) {
	policy := DefaultPolicy()
	policy.EveryoneHostsMax = 0
	b := newBench(t, 60, policy)
	b.SetPeers(nil, b.allHosts())
	before := b.aggregators(ForFinal)
	b.SetTime((termSlots - dialAheadSlots) * testSlotMs)
	wanted := append(b.Wanted(), b.Self)
	b.SetTime((termSlots + overlapSlots) * testSlotMs)
	after := b.aggregators(ForFinal)
	if slices.Equal(before, after) || slices.ContainsFunc(slices.Concat(before, after), func(p Peer) bool { return !slices.Contains(wanted, p) }) {
		t.Errorf("roots went from %v to %v, with %v dialled", before, after, wanted)
	}
}

func TestWhoeverMissedACertificateIsGivenIt(t *testing.T) {
	b := newBench(t, 3, DefaultPolicy())
	b.shares(finalize, 1, 2)
	b.pass(testSlotMs)
	b.Take()
	b.shares(finalize, 2)
	b.SetPeers([]Peer{"neighbour", "newcomer"}, nil)
	if got := receivers(b.Take(), Result); !slices.Equal(got, []Peer{peer(2), "newcomer"}) {
		t.Errorf("it went to %v", got)
	}
}

func TestAListenerIsSentSharesUntilItStopsAsking(t *testing.T) {
	host, listener := newBench(t, 3, DefaultPolicy()), newBench(t, 3, DefaultPolicy())
	listener.Self = "listener"
	listener.SetPeers([]Peer{peer(1), "a", "b", "c"}, nil)
	if wanted := listener.Wanted(); wanted != nil {
		t.Fatalf("in what looks like a large network, it dials %v", wanted)
	}
	listener.SetPeers([]Peer{peer(1), "a"}, nil)
	listener.SetPeers([]Peer{peer(1), "a"}, listener.Wanted())
	listener.Tick()
	request := listener.Take().Sends[0]
	if len(request.To) != 3 {
		t.Fatalf("it asked %v", request.To)
	}
	host.Receive(listener.Self, request.Message)
	for _, want := range []bool{true, false} {
		host.Cast(host.sign(notarize, 0))
		if got := slices.Contains(receivers(host.Take(), ForFinal), listener.Self); got != want {
			t.Errorf("sent is %v, want %v", got, want)
		}
		host.pass(3 * listenSlots * testSlotMs)
		host.Take()
	}
}

func TestTheParticipationSampleCountsVotesThatCameAfterTheQuorum(t *testing.T) {
	root, other := newBench(t, 9, DefaultPolicy()), newBench(t, 9, DefaultPolicy())
	root.shares(notarize, 1, 2, 3, 4, 5, 6, 7, 8)
	root.pass(testSlotMs)
	for _, send := range root.Take().Sends {
		other.Receive("root", send.Message)
	}
	if _, stake := other.Online(); stake != 8 {
		t.Errorf("%d are online, want 8", stake)
	}
	other.pass(onlineSlots * testSlotMs)
	if _, stake := other.Online(); stake != 0 {
		t.Errorf("%d are still online", stake)
	}
}

func FuzzReceive(f *testing.F) {
	b := newBench(f, 3, DefaultPolicy())
	for _, purpose := range []Purpose{ForFinal, ForGroup, Result, Participation, ForTeller, RowSum} {
		f.Add(wire.MustMarshal(new(single(purpose, b.sign(notarize, 1, 2)))))
	}
	f.Add(wire.MustMarshal(&Message{Purpose: Offence, Votes: []beacon.Vote{b.sign(finalize, 1), b.sign(statement(beacon.Finalize, 0, 2), 1)}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message Message
		if wire.Unmarshal(encoded, &message) != nil {
			return
		}
		r := New(b.Config, b.roster, b.nowMs)
		r.Receive(peer(1), message)
		r.Receive("stranger", message)
		r.SetTime(b.nowMs + testSlotMs)
		r.Tick()
		for _, checked := range r.Take().Aggregates {
			vote := checked.Vote()
			if err := beacon.NewChecker(beacon.ID{}).Certificate(b.committee(), &vote); err != nil {
				t.Fatal(err)
			}
		}
	})
}
