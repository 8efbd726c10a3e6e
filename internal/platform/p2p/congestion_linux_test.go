package p2p

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAConnectionHasBBROnlyWhileItLosesPacketsOnALineThatIsNotFull(t *testing.T) {
	allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
	if !slices.Contains(strings.Fields(string(allowed)), "bbr") {
		t.Skip("this kernel does not offer BBR")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	s, now := newSocket(conn, nil).(*socket), time.Now()
	_ = s.raw.Control(func(fd uintptr) { askFor(int(fd), "reno") })
	if name := s.CongestionInLoss(); name != "bbr" {
		t.Errorf("in loss it would have %q", name)
	}
	for _, step := range []struct {
		after       time.Duration
		retransmits uint32
		queueMicros uint32
		wanted      string
	}{
		{0, 0, 0, "reno"}, {time.Second, 1, 0, "reno"}, {time.Second, 2, 0, "reno"}, {time.Second, 3, 0, "bbr"},
		{bbrLasts - 1, 3, 0, "bbr"}, {1, 3, 0, "reno"},
		{time.Second, 4, 0, "reno"}, {time.Second, 5, 0, "reno"}, {time.Second, 6, 0, "bbr"},
		{time.Second, 7, 100_000, "reno"}, {barLasts - 1, 8, 0, "reno"}, {1, 9, 0, "bbr"}, // A queue.
		{time.Second, 40, 0, "reno"}, // An overflow.
	} {
		_ = s.raw.Control(func(fd uintptr) {
			now = now.Add(step.after)
			info := unix.TCPInfo{Total_retrans: step.retransmits, Data_segs_out: s.congestion.segments + 100, Rtt: step.queueMicros}
			if s.congestion.follow(int(fd), now, &info); askFor(int(fd), "") != step.wanted {
				t.Errorf("at %+v it has %q", step, askFor(int(fd), ""))
			}
		})
	}
}
