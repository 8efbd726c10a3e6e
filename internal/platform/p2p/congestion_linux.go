package p2p

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// CUBIC, the usual default, takes each loss for congestion: over a long link that loses 1% it carries some 20 KB a second.
// BBR does not, but it spreads a burst over time and halts every ten seconds, which on a clean link adds a second to the
// p99 wait. So a connection has BBR only while it loses packets (journal/datagrams.md).
const (
	congestionLookEvery = time.Second
	bbrLasts            = 15 * time.Second
	// A full line loses packets too, and BBR would keep it full. So one burst of loss is not enough: it takes lossyLooksMin.
	// And loss beside a queue of queueMicros, or of over one in overflowShare of many packets, bars BBR for barLasts.
	lossyLooksMin                  = 3
	queueMicros                    = 60_000
	overflowShare, overflowLostMin = 8, 10
	barLasts                       = time.Minute
)

// congestion chooses one connection's congestion control. Only the connection's writer uses it.
type congestion struct {
	usual                 string // What the system gave it.
	hasBBR                bool
	retransmits, segments uint32
	lossyLooks            int
	barredAt              time.Time
	lookedAt              time.Time
	lostAt                time.Time
}

// askFor returns what the connection has afterwards. The kernel may lack an algorithm, or forbid it.
func askFor(fd int, name string) (inUse string) {
	if name != "" {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
	inUse, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return inUse
}

// review is called before each write.
func (c *congestion) review(fd int, now time.Time) {
	if now.Sub(c.lookedAt) < congestionLookEvery {
		return
	}
	c.lookedAt = now
	if info, known := tcpInfo(fd); known {
		c.follow(fd, now, &info)
	}
}

func (c *congestion) follow(fd int, now time.Time, info *unix.TCPInfo) {
	lost, sent := info.Total_retrans-c.retransmits, info.Data_segs_out-c.segments
	if c.retransmits, c.segments = info.Total_retrans, info.Data_segs_out; lost > 0 {
		c.lostAt, c.lossyLooks = now, c.lossyLooks+1
		if overflows := lost >= overflowLostMin && lost*overflowShare > sent; overflows || info.Rtt > info.Min_rtt+queueMicros {
			c.barredAt = now
		}
	} else if now.Sub(c.lostAt) >= bbrLasts {
		c.lossyLooks = 0
	}
	if loses := c.lossyLooks >= lossyLooksMin && now.Sub(c.barredAt) >= barLasts; loses != c.hasBBR {
		if c.hasBBR, c.usual = loses, cmp.Or(c.usual, askFor(fd, "")); loses {
			askFor(fd, "bbr")
		} else {
			askFor(fd, c.usual)
		}
	}
}

// CongestionInLoss tries what a new connection would get if it lost packets.
func (s *socket) CongestionInLoss() (name string) {
	_ = s.raw.Control(func(fd uintptr) { // It fails only on a socket that is closed.
		usual := askFor(int(fd), "")
		name = askFor(int(fd), "bbr")
		askFor(int(fd), usual)
	})
	return name
}
