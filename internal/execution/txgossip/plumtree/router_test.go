package plumtree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
)

const far Origin = 7

// A bench is one router, whose peers are played by the test.
type bench struct {
	*Router
	nowMs uint64
	sent  map[Peer]*Message // All that each peer has been sent.
	made  uint64
}

// newBench joins peers in order of rank.
func newBench(peers ...Peer) *bench {
	b := &bench{Router: New(DefaultPolicy(), 1), sent: map[Peer]*Message{}}
	for rank, id := range peers {
		b.Join(id, string(id), uint64(rank), false, false)
	}
	return b
}

func (b *bench) transfer() Push {
	b.made++
	encoded := binary.LittleEndian.AppendUint64(nil, b.made)
	return Push{Key: KeyOf(encoded), Encoded: encoded, Origin: far, Hops: 3}
}

func (b *bench) push(from Peer, p Push) { b.Receive(b.nowMs, from, &Message{Pushes: []Push{p}}) }

func (b *bench) announce(from Peer, p Push) {
	b.Receive(b.nowMs, from, &Message{Announced: []Key{p.Key}})
}

// pass beats for a while, and accepts all that arrives.
func (b *bench) pass(ms uint64) {
	for untilMs := b.nowMs + ms; b.nowMs < untilMs; {
		b.nowMs += BeatMs
		for _, t := range b.TakeArrivals() {
			b.Accept(b.nowMs, t)
		}
		out, _ := b.Beat(b.nowMs)
		for _, e := range out {
			m := b.to(e.To)
			m.Quiet, m.Announced, m.Pulled = e.Message.Quiet, append(m.Announced, e.Message.Announced...), append(m.Pulled, e.Message.Pulled...)
			m.Routes, m.Pushes = append(m.Routes, e.Message.Routes...), append(m.Pushes, e.Message.Pushes...)
		}
	}
}

func (b *bench) to(id Peer) *Message {
	if b.sent[id] == nil {
		b.sent[id] = &Message{}
	}
	return b.sent[id]
}

func (b *bench) wantRoutes(t *testing.T, want map[Peer][]Route) {
	t.Helper()
	b.pass(compareAfterMs + routesWaitMs + 2*BeatMs)
	for _, l := range b.peers {
		if got := b.to(l.id).Routes; !slices.Equal(got, want[l.id]) {
			t.Errorf("%s was sent the routes %v, want %v", l.id, got, want[l.id])
		}
	}
}

func names(count int) (ids []Peer) {
	for i := range count {
		ids = append(ids, Peer(fmt.Sprint("peer", i)))
	}
	return ids
}

func TestAllButTheTwoFastestUpstreamPeersArePruned(t *testing.T) {
	b := newBench("a", "b", "c", "late", "other origin")
	p := b.transfer()
	for _, id := range []Peer{"c", "a", "b"} {
		b.push(id, p)
		b.pass(BeatMs)
	}
	b.push("other origin", Push{Key: p.Key, Encoded: p.Encoded, Origin: far + 1})
	b.pass(compareAfterMs)
	b.push("late", p)
	b.wantRoutes(t, map[Peer][]Route{"b": {{far, true}}, "late": {{far, true}}})
}

func TestEarlyAnnouncersNeverDisplaceTheFirstToDeliver(t *testing.T) {
	b := newBench("early", "earlier", "first", "second")
	p := b.transfer()
	b.announce("earlier", p)
	b.pass(BeatMs)
	b.announce("early", p)
	b.pass(2 * BeatMs)
	b.push("first", p)
	b.push("second", p)
	b.wantRoutes(t, map[Peer][]Route{"earlier": {{far, false}}, "second": {{far, true}}})
}

func TestAPrunedOriginIsAnnouncedAndCanBePulledOnce(t *testing.T) {
	b := newBench("source", "muter", "other")
	b.Receive(0, "muter", &Message{Routes: []Route{{far, true}}})
	p := b.transfer()
	b.push("source", p)
	b.pass(200)
	if m := b.to("muter"); len(m.Pushes) != 0 || !slices.Equal(m.Announced, []Key{p.Key}) {
		t.Fatalf("the peer that muted it was sent %+v", m)
	}
	if len(b.to("other").Pushes) != 1 || !b.to("source").empty() {
		t.Fatalf("another peer was sent %+v, and its source %+v", b.to("other"), b.to("source"))
	}
	b.Receive(b.nowMs, "muter", &Message{Pulled: []Key{p.Key, p.Key, p.Key}})
	b.pass(200)
	if got := len(b.to("muter").Pushes); got != 1 {
		t.Fatalf("three pulls of one announcement brought %d copies", got)
	}
	b.push("source", b.transfer())
	b.pass(200)
	if got := len(b.to("muter").Pushes); got != 2 {
		t.Fatal("the pull did not unmute the origin")
	}
}

func TestNothingIsPassedOnBeforeItIsAccepted(t *testing.T) {
	b := newBench("source", "other")
	b.links["other"].credit = 1
	p := b.transfer()
	b.push("source", p)
	b.Refuse(b.TakeArrivals()[0])
	b.Receive(0, "other", &Message{Pulled: []Key{p.Key}})
	b.push("source", p)
	if b.pass(refusedMs); !b.to("other").empty() {
		t.Fatalf("a refused transfer led to %+v", b.to("other"))
	}
	b.push("source", p)
	if b.pass(200); len(b.to("other").Pushes) != 1 {
		t.Fatal("it got no second hearing")
	}
}

func TestLiarsDelayAPullOnlySoLong(t *testing.T) {
	liars := names(7)
	b := newBench(append(liars, "honest")...)
	for _, limitMs := range []uint64{pullAfterMs + 2*pullEveryMs, pullAfterMs} { // The second time they are known.
		p := b.transfer()
		for _, id := range append(liars, "honest") {
			b.announce(id, p)
		}
		b.pass(limitMs)
		if !slices.Contains(b.to("honest").Pulled, p.Key) {
			t.Fatalf("the honest upstream peer was not asked within %d ms", limitMs)
		}
		b.push("honest", p)
	}
}

func TestALiarWhoAnnouncesLongBeforeCannotSuppressATransfer(t *testing.T) {
	for leadMs := uint64(0); leadMs < 5000; leadMs += BeatMs {
		b := newBench("liar", "honest")
		p := b.transfer()
		b.announce("liar", p)
		b.pass(leadMs)
		b.announce("honest", p)
		if b.pass(pullAfterMs + pullEveryMs); len(b.to("honest").Pulled) != 1 {
			t.Fatalf("with a lead of %d ms, the honest upstream peer was asked %d times", leadMs, len(b.to("honest").Pulled))
		}
	}
}

func TestAFloodFillsNoTableAndCrowdsOutNobody(t *testing.T) {
	b := newBench("flooder", "honest")
	for i := range keptMax + 100 {
		b.Receive(0, "flooder", &Message{Announced: []Key{Key(i)}, Routes: []Route{{Origin(i), true}}, Pushes: []Push{b.transfer()}})
	}
	if pruned := len(b.links["flooder"].pruned); len(b.wanted) > wantsMax || pruned > prunedMax || len(b.kept) > keptMax+1 {
		t.Fatalf("it waits for %d, has muted %d and keeps %d", len(b.wanted), pruned, len(b.kept))
	}
	p := b.transfer()
	b.announce("honest", p)
	if b.pass(pullAfterMs); !slices.Equal(b.to("honest").Pulled, []Key{p.Key}) {
		t.Fatal("the honest announcement was not followed up")
	}
	b.pass(keptMs)
	if _, busy := b.Beat(b.nowMs); busy || len(b.wanted)+len(b.kept)+len(b.byAge)+b.links["flooder"].wants > 0 {
		t.Fatalf("long after, it waits for %d and keeps %d", len(b.wanted), len(b.kept))
	}
}

func TestALostUpstreamPeerIsReplaced(t *testing.T) {
	peers := names(9)
	b := newBench(peers...)
	if b.pass(BeatMs); !b.to(peers[8]).Quiet || b.to(peers[7]).Quiet {
		t.Fatal("the ninth peer, and only it, should be quiet")
	}
	b.Leave(peers[0])
	if b.pass(BeatMs); b.to(peers[8]).Quiet {
		t.Fatal("it was not asked to feed")
	}
}

func TestAComingProposerIsSentOnlyLowHopTransfers(t *testing.T) {
	b := newBench("source")
	deliver := func(count int) {
		for i := range count {
			p := b.transfer()
			if i%20 == 0 {
				p.Hops = 0
			}
			b.push("source", p)
		}
		b.pass(BeatMs)
	}
	deliver(1000)
	b.Asked(b.nowMs, "proposer", "its subnet", b.nowMs+lowHopForMs+500)
	if deliver(100); len(b.to("proposer").Pushes) > 0 {
		t.Fatal("it was sent transfers long before its slot")
	}
	b.pass(500)
	deliver(1000)
	got := b.to("proposer").Pushes
	older := len(slices.DeleteFunc(slices.Clone(got), func(p Push) bool { return p.Hops == 1 }))
	if len(got)-older != 50 || len(got) > 100 {
		t.Fatalf("of 50 low-hop transfers and 950 others it was sent %d and %d", len(got)-older, older)
	}
}

func TestRequestsOfProposersAreBoundedAndLapse(t *testing.T) {
	b := newBench()
	for _, id := range names(3 * gatherersMax) {
		b.Asked(0, id, string(id), 0)
	}
	b.Publish(0, b.transfer().Encoded)
	if b.pass(askLastsMs); len(b.sent) != gatherersMax || len(b.links) > 0 {
		t.Fatalf("it sent to %d hosts, want %d, and still has %d links", len(b.sent), gatherersMax, len(b.links))
	}
}

func TestALongWelcomeIsCutIntoMessagesThatDecode(t *testing.T) {
	b := newBench("new")
	b.Supply("new", slices.Repeat([][]byte{make([]byte, transferBytesMax)}, 2*pushesMax+1))
	b.links["new"].next.Pulled = make([]Key, listMax+1)
	out, _ := b.Beat(0)
	pushes := 0
	for _, e := range out {
		data := e.Message.Encode()
		m, err := Decode(data)
		if err != nil || len(data) > MessageBytesMax {
			t.Fatalf("a message of %d bytes gave %v", len(data), err)
		}
		pushes += len(m.Pushes)
	}
	if pushes != 2*pushesMax+1 {
		t.Fatalf("%d transfers were sent", pushes)
	}
}

// FuzzDecode also shows what it decodes to a router.
func FuzzDecode(f *testing.F) {
	p := newBench().transfer()
	f.Add((&Message{true, []Key{p.Key, 2}, []Key{p.Key}, []Route{{far, true}}, []Push{p, {Extra: true}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(m.Encode(), data) || m.Size() != len(data) {
			t.Fatalf("%x decodes to %+v, which encodes otherwise", data, m)
		}
		b := newBench("a", "b", "c")
		for _, id := range []Peer{"a", "stranger", "b", "c", "a"} {
			b.Receive(b.nowMs, id, m)
			b.pass(400)
			b.Leave("b")
		}
		b.pass(keptMs)
	})
}

// A caller is told whether it is an upstream peer, so it can try new identities until its ranks are the lowest.
func TestCallersCannotBeAllTheUpstreamPeers(t *testing.T) {
	b := newBench(names(24)...)
	for i, id := range []Peer{"a", "b", "c", "d"} {
		b.Join(id, string(id), uint64(100+i), true, false)
	}
	b.pass(BeatMs)
	var feeders []Peer
	for _, l := range b.peers {
		if !b.to(l.id).Quiet {
			feeders = append(feeders, l.id)
		}
	}
	if want := append(names(5), "a", "b", "c"); !slices.Equal(feeders, want) {
		t.Errorf("the upstream peers are %v, want %v", feeders, want)
	}
}
