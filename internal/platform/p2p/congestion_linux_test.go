package p2p

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAConnectionHasBBROnlyWhileItLosesPackets(t *testing.T) {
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
		wanted      string
	}{{0, 0, "reno"}, {time.Second, 1, "bbr"}, {bbrLasts / 2, 2, "bbr"}, {bbrLasts - 1, 2, "bbr"}, {1, 2, "reno"}} {
		_ = s.raw.Control(func(fd uintptr) {
			now = now.Add(step.after)
			if s.congestion.follow(int(fd), now, step.retransmits); askFor(int(fd), "") != step.wanted {
				t.Errorf("at %+v it has %q", step, askFor(int(fd), ""))
			}
		})
	}
}
