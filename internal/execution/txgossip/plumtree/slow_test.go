package plumtree

import "testing"

func TestASlowNodeSendsAThirdOfTheMessagesUntilItRecovers(t *testing.T) {
	b := newBench("peer", "proposer")
	for _, c := range []struct {
		slow        bool
		messagesMax int
		waitMs      uint64
	}{{true, 4, 300}, {false, 10, 100}} {
		b.SetSlow(c.slow)
		messages, waitedMs := b.serve(4, 1000, func() { b.AskedForOwn(b.nowMs, "proposer", "its subnet", b.nowMs+1000) })
		if messages["peer"] < c.messagesMax-1 || messages["peer"] > c.messagesMax || messages["proposer"] > 2*c.messagesMax ||
			waitedMs["peer"] > c.waitMs || waitedMs["proposer"] > c.waitMs/2 {
			t.Errorf("slow %t: it sent %v, after %v ms", c.slow, messages, waitedMs)
		}
	}
}

func TestASlowNodeAllowsForItsPeersBeatsBeforeItPulls(t *testing.T) {
	b := newBench("peer")
	b.SetSlow(true)
	b.Receive(0, "peer", &Message{Announced: []Key{b.transfer().Key}})
	for want, atMs := range []uint64{restBeats * slowBeatMs, (restBeats + 1) * slowBeatMs} {
		out, _ := b.Beat(atMs)
		if len(out) != 1 || len(out[0].Message.Pulled) != want {
			t.Errorf("after %d ms it did not send one message with %d pulls", atMs, want)
		}
	}
}
