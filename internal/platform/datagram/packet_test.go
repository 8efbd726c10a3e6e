package datagram

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestAnyShardsAsManyAsTheDataRebuildIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var e encoder
		var shards []shard
		wanted := map[uint64][]byte{}
		for i, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, pieceBytesMax), 1, groupShardsMax).Draw(t, "data") {
			shards, wanted[uint64(i)] = append(shards, e.add(uint64(i), data)), data
		}
		var d decoder
		got := map[uint64][]byte{}
		for _, s := range rapid.Permutation(append(shards, e.finish()...)).Draw(t, "order")[:len(wanted)] {
			if s.count == 0 {
				got[pieceOf(s.bytes).offset] = pieceOf(s.bytes).bytes
			}
			for _, p := range d.add(&s) {
				got[p.offset] = p.bytes
			}
		}
		for offset, data := range wanted {
			if !bytes.Equal(got[offset], data) {
				t.Fatalf("piece %d is wrong or missing", offset)
			}
		}
	})
}

func TestFewerThanFourGroupsInTenThousandFailAtFivePercentOfLoss(t *testing.T) {
	for data := 1; data <= groupShardsMax; data++ {
		all, survives, ways := data+parityFor(data), 0.0, 1.0
		for lost := range parityFor(data) + 1 {
			survives += ways * math.Pow(0.05, float64(lost)) * math.Pow(0.95, float64(all-lost))
			ways *= float64(all-lost) / float64(lost+1)
		}
		if 1-survives >= 4e-4 {
			t.Errorf("a group of %d fails %.5f of the time", data, 1-survives)
		}
	}
}

func TestEachDatagramOpensOnceAndOnlyWhileItIsRecent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		out, in := newSeal(new(ticket), "", ""), newSeal(new(ticket), "", "")
		sealed := make([][]byte, 200)
		for i := range sealed {
			sealed[i] = out.close(nil, &packet{acked: uint64(i)})
		}
		opened, newest := map[int]bool{}, -1
		for _, i := range rapid.SliceOf(rapid.IntRange(0, len(sealed)-1)).Draw(t, "arrivals") {
			plain, _ := in.open(sealed[i])
			p, valid := parsePacket(plain)
			if valid != (!opened[i] && newest-i < 64) || valid && p.acked != uint64(i) {
				t.Fatalf("datagram %d after %d: %+v, %t", i, newest, p, valid)
			}
			opened[i], newest = true, max(newest, i)
		}
	})
}

func FuzzParsePacket(f *testing.F) {
	for _, p := range samplePackets() {
		f.Add(p.appendTo(nil))
	}
	f.Add(RelayHeader(netip.MustParseAddrPort("[::1]:7")))
	f.Fuzz(func(t *testing.T, b []byte) {
		if p, valid := parsePacket(b); valid && !bytes.Equal(p.appendTo(nil), b) {
			t.Errorf("%x is read as %+v", b, p)
		}
		if far, rest := CutRelayHeader(b); far.IsValid() != (rest != nil) || !bytes.HasSuffix(b, rest) {
			t.Errorf("%x is read as %v and %x", b, far, rest)
		}
	})
}

func samplePackets() []packet {
	var e encoder
	e.add(0, []byte("lost"))
	packets := []packet{
		{kind: pathKind, challenge: 1, flags: losingFlag}, {kind: probeKind, departed: 9}, {kind: shardKind, shard: e.add(4, []byte("early"))},
	}
	for _, s := range e.finish() {
		packets = append(packets, packet{kind: shardKind, shard: s})
	}
	return packets
}

// FuzzAPeerThatHasTheKey sends any packets, each after its length, and then any bytes on TCP.
func FuzzAPeerThatHasTheKey(f *testing.F) {
	var seed []byte
	for _, p := range samplePackets() {
		seed = p.appendTo(append(seed, byte(len(p.appendTo(nil)))))
	}
	f.Add(seed, []byte{2, 9, 0, 'o', 'k'})
	f.Fuzz(func(t *testing.T, packets, records []byte) {
		race.Bubble(t, func(t *testing.T) {
			p := newPeer()
			defer p.close()
			_, _ = p.conn.Write([]byte("something to acknowledge"))
			for len(packets) > 0 {
				size := min(int(packets[0]), len(packets)-1)
				p.sendAsItIs(packets[1:][:size])
				packets = packets[1+size:]
				time.Sleep(50 * time.Millisecond)
			}
			go func() { _, _ = p.tcp.Write(records); _ = p.tcp.Close() }()
			got, _ := io.ReadAll(p.conn)
			if uint64(len(got)) != p.conn.have || p.charged < 0 {
				t.Errorf("%d bytes were read of %d, and %d are charged", len(got), p.conn.have, p.charged)
			}
		})
	})
}

// A peer is the far end of a connection, played by hand.
type peer struct {
	conn    *Conn
	tcp     net.Conn
	seal    *seal
	charged int
	late    time.Duration
}

func newPeer() *peer {
	near, far := net.Pipe()
	p := &peer{tcp: far}
	p.conn = New(Config{BytesPerSecond: 1e6}).Carry(near, Link{Charge: func(bytes int) { p.charged += bytes }})
	var theirs ticket
	_, _ = io.ReadFull(far, theirs[:])
	_, _ = far.Write(theirs[:])
	go func() { _, _ = io.Copy(io.Discard, far) }()
	p.seal = newSeal(&theirs, "", "")
	return p
}

// send dates a packet, and sends it.
func (p *peer) send(plain []byte) {
	binary.LittleEndian.PutUint32(plain[2:], uint32((p.conn.endpoint.now() - p.late).Milliseconds()))
	p.sendAsItIs(plain)
}

func (p *peer) sendAsItIs(plain []byte) {
	p.seal.newest++
	clear := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.seal.name), p.seal.newest)
	nonce := slices.Concat(clear[nameBytes:], make([]byte, 4))
	p.conn.endpoint.take(p.seal.aead.Seal(clear, nonce, plain, nil), netip.MustParseAddrPort("10.0.0.1:1"))
}

func (p *peer) close() {
	_, _ = p.conn.Close(), p.tcp.Close()
	time.Sleep(time.Minute)
}

func TestWhatWaitsBehindAGapIsBoundedAndCharged(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		p := newPeer()
		defer p.close()
		for offset := range uint64(3 * piecesMax) {
			p.send((&packet{kind: shardKind, shard: new(encoder).add(1+offset, []byte{1})}).appendTo(nil))
		}
		if len(p.conn.early) != piecesMax || p.charged < piecesMax*datagramBytesMax {
			t.Errorf("%d pieces wait, and %d bytes are charged", len(p.conn.early), p.charged)
		}
		_, _ = p.tcp.Write([]byte{1, 0, 0, 1})
		if synctest.Wait(); p.conn.have != 1+piecesMax || p.charged > datagramBytesMax {
			t.Errorf("once the gap is filled %d bytes have come, and %d are charged", p.conn.have, p.charged)
		}
	})
}

type kernel struct{ unread int }

func (kernel) Unsent() int   { return 0 }
func (k kernel) IsDry() bool { return k.unread == 0 }

func TestBytesThatWaitInTheSocketAreNotTakenForLost(t *testing.T) {
	for unread, loses := range []bool{true, false} {
		race.Bubble(t, func(t *testing.T) {
			p := newPeer()
			defer p.close()
			p.conn.link.Kernel = kernel{unread}
			p.send((&packet{kind: probeKind, departed: 100}).appendTo(nil))
			if time.Sleep(2 * time.Second); p.conn.isLosing(p.conn.endpoint.now()) != loses {
				t.Errorf("with %d bytes unread, losing is not %t", unread, loses)
			}
		})
	}
}

func TestAfterAStallThatNoGapConfirmsAShortOneCountsForNothing(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		p := newPeer()
		defer p.close()
		lateBy := func(late time.Duration) (loses bool) {
			time.Sleep(2 * lossLasts)
			p.send((&packet{kind: probeKind, departed: p.conn.have + 1}).appendTo(nil))
			time.Sleep(late)
			_, _ = p.tcp.Write([]byte{1, 0, 0, 1})
			_, _ = p.conn.Read(make([]byte, 1))
			return p.conn.isLosing(p.conn.endpoint.now())
		}
		const short = 200 * time.Millisecond
		got := []bool{lateBy(short), lateBy(short), lateBy(time.Second)}
		p.seal.newest++ // A gap.
		p.send((&packet{kind: probeKind}).appendTo(nil))
		if got = append(got, lateBy(short)); !slices.Equal(got, []bool{true, false, true, true}) {
			t.Errorf("the stalls counted so: %v", got)
		}
	})
}

func TestALossAtAFullQueueDoesNotProtectALink(t *testing.T) {
	for late, loses := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		race.Bubble(t, func(t *testing.T) {
			p := newPeer()
			defer p.close()
			p.send((&packet{kind: probeKind}).appendTo(nil))
			p.late, p.seal.newest = late, p.seal.newest+1
			p.send((&packet{kind: probeKind, departed: 100}).appendTo(nil))
			p.late, p.seal.newest = 0, p.seal.newest+1 // The queue has drained.
			p.send((&packet{kind: probeKind, departed: 100}).appendTo(nil))
			if time.Sleep(time.Second); p.conn.isLosing(p.conn.endpoint.now()) != loses {
				t.Errorf("after a gap, and a probe that is %v late, losing is not %t", late, loses)
			}
		})
	}
}
