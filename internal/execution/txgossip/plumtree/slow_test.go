package plumtree

import "testing"

func TestASlowNodeSendsFewerMessagesUntilItRecovers(t *testing.T) {
	b := newBench("peer", "proposer")
	for _, c := range []struct {
		beatMs      uint64
		messagesMax int
		waitMs      uint64
	}{{SlowBeatMs, 4, 300}, {BeatMs, 7, 150}, {BackloggedBeatMs, 2, 600}} {
		b.SetBeatMs(c.beatMs)
		messages, waitedMs := b.serve(4, 1000, func() { b.AskedForOwn(b.nowMs, "proposer", "its subnet", b.nowMs+1000) })
		if messages["peer"] < c.messagesMax-1 || messages["peer"] > c.messagesMax || messages["proposer"] > 1000/int(c.beatMs)+1 ||
			waitedMs["peer"] > c.waitMs || waitedMs["proposer"] > c.beatMs {
			t.Errorf("with beats of %d ms it sent %v, after %v ms", c.beatMs, messages, waitedMs)
		}
	}
}

func TestASlowNodeAllowsForItsPeersBeatsBeforeItPulls(t *testing.T) {
	b := newBench("peer")
	b.SetBeatMs(SlowBeatMs)
	b.Receive(0, "peer", &Message{Announced: []Key{b.transfer().Key}})
	for want, atMs := range []uint64{restBeats * SlowBeatMs, (restBeats + 1) * SlowBeatMs} {
		out, _ := b.Beat(atMs)
		if len(out) != 1 || len(out[0].Message.Pulled) != want {
			t.Errorf("after %d ms it did not send one message with %d pulls", atMs, want)
		}
	}
}

func TestASlowNodeRushesNothing(t *testing.T) {
	b := newBench("peer")
	b.SetBeatMs(SlowBeatMs)
	if messages, _ := b.serve(4, 10, func() {}); messages["peer"] > 4 {
		t.Errorf("it sent ten transfers in %d messages", messages["peer"])
	}
}
