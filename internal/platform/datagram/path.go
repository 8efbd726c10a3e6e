package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"time"
)

const (
	// An unanswered challenge is repeated after challengeEvery, and then at intervals that double so many times.
	challengeEvery        = 2 * time.Second
	challengeDoublingsMax = 5
	echoEvery             = 100 * time.Millisecond
	// timeoutSlack is what an acknowledgement may take beyond a round trip: the far end's queue, a group's parity, and its own wait.
	timeoutSlack = queueLasts + tickEvery + ackEvery
	// roundTripMax bounds what a far end can make us keep by answering late.
	roundTripMax = 3 * time.Second
	// A path is given up when it has answered no challenge in so many timeouts.
	doubtTimeouts = 3
)

// A path is where a link's datagrams go. The end that dialled sends to the address that it dialled. The other
// answers to wherever authentic datagrams come from, so the link passes a NAT, and outlives a change of its mapping.
type path struct {
	to        netip.AddrPort
	valid     bool
	roundTrip time.Duration
	doubtedAt time.Duration // Zero unless datagrams have timed out since the last echo.

	candidate    netip.AddrPort // Where the next challenge goes.
	invited      bool           // The candidate has sent a datagram since the last challenge.
	token        uint64         // Only the candidate has been sent it.
	challengedAt time.Duration
	challenges   int
	echoedAt     time.Duration
}

func (p *path) timeout() time.Duration { return p.roundTrip + timeoutSlack }

func (p *path) doubt(now time.Duration) {
	if p.doubtedAt == 0 {
		p.doubtedAt = now
	}
}

// newChallenge returns zero unless one is due.
func (c *Conn) newChallenge(now time.Duration) (token uint64) {
	p := &c.path
	known := p.valid && p.candidate == p.to
	wanted, every := c.isDialled() || p.invited, challengeEvery<<min(max(p.challenges-1, 0), challengeDoublingsMax)
	if known {
		wanted, every = p.doubtedAt != 0, p.timeout()
	}
	if !wanted || c.out == nil || now-p.challengedAt < every {
		return 0
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // Documented never to fail.
	p.token, p.challengedAt, p.challenges, p.invited = binary.LittleEndian.Uint64(random[:])|1, now, p.challenges+1, false
	return p.token
}

func (c *Conn) testPath(now time.Duration) {
	p := &c.path
	if p.doubtedAt != 0 && now-p.doubtedAt > doubtTimeouts*p.timeout() {
		p.valid, p.doubtedAt, p.challenges, c.flights = false, 0, 0, nil
	}
	if token := c.newChallenge(now); token != 0 {
		c.emit(now, &packet{kind: pathKind, challenge: token}, p.candidate)
	}
}

// followPath is shown each authentic packet. Anyone can resend an overtaken one from elsewhere, so only the newest may move the path.
func (c *Conn) followPath(now time.Duration, got *packet, from netip.AddrPort, newest bool) {
	p := &c.path
	if p.token != 0 && got.echo == p.token {
		p.to, p.valid, p.roundTrip = p.candidate, true, min(now-p.challengedAt, roundTripMax)
		p.token, p.doubtedAt, p.challenges = 0, 0, 0
	}
	if !c.isDialled() && newest {
		if p.invited = true; from != p.candidate {
			p.candidate, p.token = from, 0
		}
	}
	if got.challenge != 0 && p.candidate.IsValid() && now-p.echoedAt >= echoEvery {
		p.echoedAt = now
		c.emit(now, &packet{kind: pathKind, echo: got.challenge, challenge: c.newChallenge(now)}, p.candidate)
	}
}
