package p2p

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// This also holds yamux to reading a connection's settings anew for each stream.
func TestAnOpenConnectionsNewStreamsAreWideOnceTheLineHasProvedSo(t *testing.T) {
	const bytesPerSecond = 2 << 20
	sender := newTestHost(t, nil)
	receiver := made(New(Config{Layer: "test", Identity: NewIdentity(), Listen: "127.0.0.1:0", TestNetwork: true, NarrowWindows: true}))
	t.Cleanup(receiver.Close)
	receiver.Stream(StreamConfig{Name: "wide/1"}) // Its host is not running, so it reads nothing.
	sender.remember(receiver.self)
	made(sender.open(t.Context(), receiver.ID(), sender.protocol("wide/1")))

	receiver.widening.bytes.Store(bytesPerSecond)
	stream := made(sender.open(t.Context(), receiver.ID(), sender.protocol("wide/1")))
	_ = stream.SetWriteDeadline(time.Now().Add(time.Minute))
	if n, err := stream.Write(make([]byte, bytesPerSecond-1<<10)); err != nil {
		t.Fatalf("%d bytes were taken: %v", n, err)
	}
}

func TestAFirstWindowIsASecondOfTheLineUntilTheMeasurementLapses(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const narrow = 256 << 10
		host := new(Host)
		first := &firstWindow{usual: narrow, widening: &host.widening}
		expect := func(when string, want uint32) {
			if first.follow(); first.settings.InitialStreamWindowSize != want {
				t.Errorf("%s it is %d bytes, want %d", when, first.settings.InitialStreamWindowSize, want)
			}
		}
		host.NoteDownlink(100_000)
		expect("on a narrow line", narrow)
		host.NoteDownlink(1e12)
		expect("on a vast one", windowBytesMin)
		time.Sleep(widenedFor - time.Second)
		host.NoteDownlink(1e6)
		time.Sleep(widenedFor - time.Second)
		expect("on a wide one", 1e6)
		time.Sleep(2 * time.Second)
		expect("later", narrow)
	})
}
