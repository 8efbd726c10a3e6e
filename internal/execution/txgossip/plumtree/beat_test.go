package plumtree

import (
	"slices"
	"testing"
)

// serve publishes at a steady rate and beats when the router asks to. It returns the messages that each peer
// was sent in the last second, and the longest that one of those transfers waited.
func (b *bench) serve(seconds, perSecond uint64, eachSecond func()) (messages map[Peer]int, waitedMs map[Peer]uint64) {
	publishedMs := map[Key]uint64{}
	for range seconds {
		messages, waitedMs = map[Peer]int{}, map[Peer]uint64{}
		eachSecond()
		for ms := range uint64(1000) {
			b.nowMs++
			for range (ms+1)*perSecond/1000 - ms*perSecond/1000 {
				p := b.transfer()
				b.Publish(b.nowMs, p.Encoded)
				publishedMs[p.Key] = b.nowMs
			}
			if beatMs, due := b.NextBeatMs(b.nowMs); !due || beatMs > b.nowMs {
				continue
			}
			out, _ := b.Beat(b.nowMs)
			for _, e := range out {
				messages[e.To]++
				for _, p := range e.Message.Pushes {
					waitedMs[e.To] = max(waitedMs[e.To], b.nowMs-publishedMs[p.Key])
				}
			}
		}
	}
	return messages, waitedMs
}

func TestAnIdleNodeSendsAtOnceAndABusyOneNoMoreOften(t *testing.T) {
	for _, c := range []struct {
		perSecond                uint64
		messages, proposerGets   int
		waitMs, proposerWaitedMs uint64
	}{{7, 7, 7, 0, 0}, {100, 10, 20, 100, 50}, {5000, 7, 20, 150, 50}} {
		b := newBench("peer", "proposer", "later proposer")
		messages, waitedMs := b.serve(4, c.perSecond, func() {
			b.AskedForOwn(b.nowMs, "proposer", "its subnet", b.nowMs+1000)
			b.AskedForOwn(b.nowMs, "later proposer", "another", b.nowMs+4000)
		})
		if messages["peer"] != c.messages || messages["later proposer"] != c.messages || messages["proposer"] != c.proposerGets ||
			waitedMs["peer"] > c.waitMs || waitedMs["proposer"] > c.proposerWaitedMs || b.Busy() != (c.perSecond > busyPerSecond) {
			t.Errorf("at %d a second it sent %v, after %v ms, and is busy: %t", c.perSecond, messages, waitedMs, b.Busy())
		}
	}
}

func TestLargeTransactionsAreCutByTheirBytesAndKeptByTheirWeight(t *testing.T) {
	b := newBench("source", "other")
	const count = keptMax / 8
	for range count {
		p := b.transfer()
		p.Encoded = slices.Concat(p.Encoded, make([]byte, transactionBytesMax-len(p.Encoded)))
		b.Publish(0, p.Encoded)
	}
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
	if pushes != 2*count || len(b.kept)*transactionBytesMax > keptMax*transferBytesMax {
		t.Fatalf("%d were sent, and %d are kept", pushes, len(b.kept))
	}
}

func TestWhatIsShedCanStillBePulledAndIsPushedAgainOnceTheLoadFalls(t *testing.T) {
	b := newBench(names(16)...)
	b.policy.UploadBytesMin = 1000
	b.serve(5, 1000, func() {})
	p := b.transfer()
	b.Publish(b.nowMs, p.Encoded)
	b.pass(shedLateMs + busyRestMs)
	pushed := func(id Peer) bool {
		return slices.ContainsFunc(b.to(id).Pushes, func(sent Push) bool { return sent.Key == p.Key })
	}
	shed := slices.DeleteFunc(names(16), pushed)
	if len(shed) < 8 || len(shed) > 16-neverShedMin {
		t.Fatalf("%d of 16 peers were not pushed it", len(shed))
	}
	for _, id := range shed {
		if !slices.Contains(b.to(id).Announced, p.Key) {
			t.Fatalf("%s was not told of it", id)
		}
	}
	b.Receive(b.nowMs, shed[0], &Message{Pulled: []Key{p.Key}})
	if b.pass(BeatMs); !pushed(shed[0]) {
		t.Fatal("the pull went unanswered")
	}
	b.policy.UploadBytesMin = DefaultPolicy().UploadBytesMin
	b.serve(3, 10, func() {})
	p = b.transfer()
	b.Publish(b.nowMs, p.Encoded)
	if b.pass(restBeats * BeatMs); len(slices.DeleteFunc(names(16), pushed)) > 0 {
		t.Fatal("it still sheds")
	}
}

func TestABusyNodeSendsARareTransferOfItsOwnAtOnceAndToItsHub(t *testing.T) {
	b := newBench("peer")
	b.SetHubs("hub")
	for range 30 {
		var m Message
		for range 50 {
			m.Pushes = append(m.Pushes, b.transfer())
		}
		b.Receive(b.nowMs, "peer", &m)
		b.pass(BeatMs)
	}
	b.Publish(b.nowMs, b.transfer().Encoded)
	atMs, _ := b.NextBeatMs(b.nowMs)
	out, _ := b.Beat(atMs)
	if !b.Busy() || atMs > b.nowMs+rushGapMs || len(out) != 2 || out[1].To != "hub" || len(out[1].Message.Pushes) != 1 || len(b.transients) > 0 {
		t.Errorf("after %d ms it sent %+v, and is busy: %t", atMs-b.nowMs, out, b.Busy())
	}
}
