package link

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"
)

const (
	enginePort, consensusPort, dialledFrom = 10001, 10002, 40000
	packetDelay                            = 50 * time.Millisecond
)

var packetsBegin = time.Unix(1_800_000_000, 0)

func addressOf(node int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(node), 0, 1}) }

func threeHosts() *packets {
	w := &packets{Network: NewNetwork(1, Range{packetDelay, packetDelay}, nil), nodes: map[netip.Addr]int{}, ports: map[netip.AddrPort]port{}}
	for node := range 3 {
		w.nodes[addressOf(node)] = node
		w.ports[netip.AddrPortFrom(addressOf(node), enginePort)] = port{node, Engine}
		w.ports[netip.AddrPortFrom(addressOf(node), consensusPort)] = port{node, Consensus}
	}
	return w
}

func segment(from int, fromPort uint16, to int, toPort uint16) []byte {
	data := make([]byte, 1500)
	data[0], data[9] = 0x45, 6
	copy(data[12:], addressOf(from).AsSlice())
	copy(data[16:], addressOf(to).AsSlice())
	binary.BigEndian.PutUint16(data[20:], fromPort)
	binary.BigEndian.PutUint16(data[22:], toPort)
	return data
}

func (w *packets) landed(now time.Time) (count int) {
	w.land(now, func(packet) { count++ })
	return count
}

func (w *packets) passes(at time.Time, data []byte) bool {
	w.launch(at, data)
	return w.landed(at.Add(packetDelay)) == 1
}

func TestAPacketArrivesAfterItsLinksDelayAndOnlyBetweenPeers(t *testing.T) {
	w := threeHosts()
	for _, data := range [][]byte{
		segment(0, dialledFrom, 1, enginePort), segment(1, enginePort, 0, dialledFrom),
		segment(0, dialledFrom, 1, 80), segment(0, dialledFrom, 9, enginePort), segment(0, enginePort, 9, dialledFrom), {0x45},
	} {
		w.launch(packetsBegin, data)
	}
	if early, due := w.landed(packetsBegin.Add(packetDelay-1)), w.landed(packetsBegin.Add(packetDelay)); early != 0 || due != 2 || len(w.flying) > 0 {
		t.Fatalf("%d came early and %d on time, and %d are left", early, due, len(w.flying))
	}
}

func TestAPartitionDropsOnlyThePacketsOfItsLayerAndDirection(t *testing.T) {
	w := threeHosts()
	lift := w.Impose(&Rule{Targets: map[int]bool{1: true}, Layers: Engine, OneWay: true})
	for name, c := range map[string]struct {
		data []byte
		want bool
	}{
		"a call to it":       {segment(0, dialledFrom, 1, enginePort), false},
		"an answer to it":    {segment(0, enginePort, 1, dialledFrom), false},
		"what it sends":      {segment(1, enginePort, 0, dialledFrom), true},
		"its other layer":    {segment(0, dialledFrom, 1, consensusPort), true},
		"between the others": {segment(0, dialledFrom, 2, enginePort), true},
	} {
		if got := w.passes(packetsBegin, c.data); got != c.want {
			t.Errorf("%s: passed: %t", name, got)
		}
	}
	if lift(); !w.passes(packetsBegin, segment(0, dialledFrom, 1, enginePort)) {
		t.Error("the partition did not heal")
	}
}

func TestLossTakesItsShareOfATargetsPacketsSinglyOrInBursts(t *testing.T) {
	const count, share = 200_000, 0.05
	for burst, wantRun := range map[time.Duration]float64{0: 1, 20 * time.Millisecond: 20} {
		w, lost, runs, alike, passed := threeHosts(), 0.0, 0.0, 0, true
		w.Impose(&Rule{Targets: map[int]bool{1: true}, Layers: Engine, Loss: share, Burst: burst})
		for i := range count {
			at, before := packetsBegin.Add(time.Duration(i)*time.Millisecond), passed
			if passed = w.passes(at, segment(0, dialledFrom, 1, enginePort)); !passed {
				if lost++; before {
					runs++
				}
			}
			if w.passes(at, segment(2, dialledFrom, 1, enginePort)) == passed {
				alike++
			}
			if !w.passes(at, segment(0, dialledFrom, 2, enginePort)) {
				t.Fatal("a packet between other nodes was lost")
			}
		}
		if math.Abs(lost/count-share) > 0.01 || math.Abs(lost/runs/wantRun-1) > 0.15 || (alike == count) != (burst > 0) {
			t.Errorf("bursts of %v lost %.3f, %.1f at a time, and two senders fared alike %d times", burst, lost/count, lost/runs, alike)
		}
	}
}

func TestJitterHoldsPacketsUpByAShareOfTheDelayAndReordersThemOnlyIfAsked(t *testing.T) {
	const count, most = 1000, packetDelay / 2
	for _, reorder := range []bool{false, true} {
		w, took, newest, overtaken := threeHosts(), []time.Duration{}, uint64(0), 0
		w.Impose(&Rule{Targets: map[int]bool{1: true}, Layers: Engine, Jitter: 0.5, Reorder: reorder})
		sentAt := func(order uint64) time.Time { return packetsBegin.Add(time.Duration(order) * most / 2) }
		for i := range uint64(count) {
			w.launch(sentAt(i+1), segment(0, dialledFrom, 1, enginePort))
		}
		w.land(packetsBegin.Add(time.Hour), func(p packet) {
			if took, newest = append(took, p.due.Sub(sentAt(p.order))-packetDelay), max(newest, p.order); p.order < newest {
				overtaken++
			}
		})
		least, greatest := slices.Min(took), slices.Max(took)
		if len(took) != count || least < 0 || least > most/10 || greatest < most*9/10 || greatest > most || (overtaken > 0) != reorder {
			t.Errorf("reorder is %t: %d came, from %v to %v late, and %d were overtaken", reorder, len(took), least, greatest, overtaken)
		}
		if !w.passes(packetsBegin, segment(0, dialledFrom, 2, enginePort)) {
			t.Error("a packet between other nodes was held up")
		}
	}
}

func TestALineCarriesItsBandwidthAndDropsWhatItsBufferCannotHold(t *testing.T) {
	const perSecond = 1000
	for name, ends := range map[string][2][2]int{"one sender": {{0, 1}, {0, 2}}, "one receiver": {{1, 0}, {2, 0}}} {
		w, landed := threeHosts(), 0
		w.Limit(3, perSecond*1500*8)
		for ms := range 2000 {
			now := packetsBegin.Add(time.Duration(ms) * time.Millisecond)
			for _, e := range ends {
				if ms < 1000 {
					w.launch(now, segment(e[0], dialledFrom, e[1], enginePort))
				}
			}
			landed += w.landed(now)
		}
		// It carries for a second, then empties its buffer, and has made up for a moment of idleness.
		if want := int((time.Second + queueMax + creditMax).Seconds() * perSecond); landed < want-2 || landed > want+2 || int(w.overflowed) != 2000-landed {
			t.Errorf("%s: %d landed and %d overflowed, want %d to land", name, landed, w.overflowed, want)
		}
	}
}
