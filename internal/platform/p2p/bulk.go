package p2p

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	manet "github.com/multiformats/go-multiaddr/net"
)

// StallPaces is how many times its usual pace a host answers at in a stall. That pace is meant to be a quarter of the
// uplink, and only one of a node's two processes lifts it at a time.
const StallPaces = 3

const (
	// An answer of up to unpacedBytesMax, such as a status, costs little more than a refusal would.
	unpacedBytesMax = 1 << 10
	// bulkSliceBytes is the most that a vote can find ahead of it: 7 ms of a 20 Mbit/s link.
	bulkSliceBytes = 16 << 10
	// The hosts of one subnet may have urgentBurstBytes of urgent answers at once, which is a block of some
	// 45,000 transfers, or the start of a larger one. They earn that back at one urgentShare of the host's pace.
	urgentBurstBytes = 8 << 20
	urgentShare      = 4
	// A subnet may leave unreadBurstBytes of its answers unread, and earns that back at the host's pace. An honest
	// node abandons a few ranges when another peer is quicker.
	unreadBurstBytes = 16 << 20
)

// writeAnswer paces an answer, and the subnets that are being answered take turns. Written at once, answers
// would fill the queue of the uplink, which the node's other process shares, and TCP would keep that
// queue full for as long as anybody asked.
//
// An answer to a request has its paced bytes counted in sent. If it would come too late, nothing is written, and the
// result is [ErrBusy]. A message of a stream has no counter.
func (h *Host) writeAnswer(ctx context.Context, stream network.Stream, asker Remote, answer []byte, urgent bool, sent *atomic.Int64) error {
	to := asker.Subnet
	if h.isUnpaced(stream.Conn(), len(answer)) || urgent && h.urgent.Of(to).AllowN(time.Now(), len(answer)) {
		_, err := stream.Write(answer)
		return err
	}
	unsent := len(answer)
	defer func() { h.unread.Of(to).ReserveN(time.Now(), min(unsent, unreadBurstBytes)) }()
	var lag time.Duration
	if sent != nil {
		outflow, now := h.outflows.of(asker), time.Now()
		if !outflow.admit(now, to, len(answer), outflow.budget(now, to, len(answer), h.bulk)) {
			return ErrBusy
		}
		defer outflow.release(to, len(answer))
		defer func() { h.outflows.ended(asker, len(answer), unsent == 0, lag) }()
	}
	unpaced := 0
	if urgent && len(answer) > urgentBurstBytes && h.urgent.Of(to).AllowN(time.Now(), urgentBurstBytes) {
		unpaced = urgentBurstBytes
	}
	for slice := range slices.Chunk(answer, bulkSliceBytes) {
		if unpaced > 0 {
			unpaced -= len(slice)
		} else if err := h.bulk.Wait(ctx, to, len(slice)); err != nil {
			return err
		}
		if len(answer) >= restBytesMin {
			keepOnTCP(stream.Conn())
		}
		began := time.Now()
		_, err := stream.Write(slice)
		if lag += time.Since(began); err != nil {
			return err
		}
		if unsent -= len(slice); sent != nil {
			sent.Add(int64(len(slice)))
		}
	}
	return nil
}

// wastesAnswers reports whether a subnet has abandoned more than its allowance. An answer is read from the disk and
// encoded before it is paced, so a caller who hangs up could otherwise have far more made than one who reads.
func (h *Host) wastesAnswers(subnet Subnet) bool { return h.unread.Of(subnet).Tokens() < 0 }

// AllowBurst reports whether a host may now be sent so many bytes at once, and if so charges them to its
// subnet like an urgent answer. It is for what a host can draw at no cost to itself, and can wait.
func (h *Host) AllowBurst(to PeerID, bytes int) bool {
	conns := h.libp2p.Network().ConnsToPeer(to)
	return len(conns) > 0 && (h.isUnpaced(conns[0], bytes) || h.urgent.Of(h.subnetOn(conns[0])).AllowN(time.Now(), bytes))
}

func (h *Host) isUnpaced(conn network.Conn, bytes int) bool {
	return bytes <= unpacedBytesMax || h.config.BulkBytesPerSecond == 0 || h.isLocal(conn)
}

// PaceAnswers sets how far answers may exceed [Config.BulkBytesPerSecond], until the next call. The chain's growth is
// added, so that however busy the chain is, whoever fetches from this host alone gains on it. In a stall the cap is lifted
// too: votes are few then, and finality may be waiting for these very answers.
func (h *Host) PaceAnswers(growthBytesPerSecond float64, stalled bool) {
	pace := float64(h.config.BulkBytesPerSecond)
	if stalled {
		pace *= StallPaces
	}
	h.bulk.SetPace(pace + growthBytesPerSecond)
}

// isLocal reports whether a connection stays inside this machine. Behind a proxy all seem to.
func (h *Host) isLocal(conn network.Conn) bool {
	return h.config.Proxy == "" && manet.IsIPLoopback(conn.RemoteMultiaddr())
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}
