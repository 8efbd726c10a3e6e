package p2p

import (
	"context"
	"io"
	"slices"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
	manet "github.com/multiformats/go-multiaddr/net"
)

const (
	// An answer beyond bulkBytesMin is for somebody who is far behind, and can wait.
	bulkBytesMin = 256 << 10
	// bulkSliceBytes is the most that a vote can find ahead of it: 7 ms of a 20 Mbit/s link.
	bulkSliceBytes = 16 << 10
)

// writeAnswer paces a large answer. Written at once it would fill the queue of the uplink, which the
// node's other process shares, and TCP would keep that queue full for as long as anybody asked.
func (h *Host) writeAnswer(ctx context.Context, stream network.Stream, answer []byte) error {
	if len(answer) < bulkBytesMin || h.config.BulkBytesPerSecond == 0 || h.isLocal(stream.Conn()) {
		_, err := stream.Write(answer)
		return err
	}
	for slice := range slices.Chunk(answer, bulkSliceBytes) {
		if err := h.bulk.WaitN(ctx, len(slice)); err != nil {
			return err
		}
		if _, err := stream.Write(slice); err != nil {
			return err
		}
	}
	return nil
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
