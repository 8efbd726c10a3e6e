package link

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// flooded counts what a sender that never rests has got rid of, and what has arrived.
type flooded struct{ written, read atomic.Int64 }

func (f *flooded) Write(p []byte) (int, error) {
	f.read.Add(int64(len(p)))
	return len(p), nil
}

// flood runs such a sender on each path, over lines of 1 MB/s, for a time that is only simulated.
func flood(t *testing.T, lasting time.Duration, paths ...path) []flooded {
	t.Helper()
	counts := make([]flooded, len(paths))
	race.Bubble(t, func(t *testing.T) {
		n := NewNetwork(1, Range{300 * time.Millisecond, 300 * time.Millisecond}, nil)
		n.Limit(4, 8e6)
		ctx, stop := context.WithTimeout(t.Context(), lasting)
		defer stop()
		var all sync.WaitGroup
		for i, p := range paths {
			sender, near := net.Pipe()
			context.AfterFunc(ctx, func() { _ = near.Close() })
			all.Go(func() { n.carry(ctx, stop, p, near, io.Writer(&counts[i])) })
			all.Go(func() {
				for message := make([]byte, 50_000); ctx.Err() == nil; {
					size, _ := sender.Write(message)
					counts[i].written.Add(int64(size))
				}
			})
		}
		all.Wait()
	})
	return counts
}

func TestANodesConnectionsShareItsBandwidthEvenlyInEachDirection(t *testing.T) {
	const lineBytes = 10e6 * segmentBytes / (segmentBytes + headerBytes)
	for name, c := range map[string]struct {
		paths []path
		share float64
	}{
		"alone":                  {[]path{{0, 1, Engine}}, 1},
		"both ways":              {[]path{{0, 1, Engine}, {1, 0, Engine}}, 1},
		"both processes sending": {[]path{{0, 1, Engine}, {0, 2, Consensus}}, 1.0 / 2},
		"three sending to one":   {[]path{{1, 0, Engine}, {2, 0, Consensus}, {3, 0, Engine}}, 1.0 / 3},
	} {
		counts := flood(t, 10300*time.Millisecond, c.paths...)
		for i := range counts {
			written, read := counts[i].written.Load(), counts[i].read.Load()
			if got := float64(read) / lineBytes; got < 0.98*c.share || got > 1.01*c.share {
				t.Errorf("%s: connection %d had %.3f of a line, not %.3f", name, i, got, c.share)
			}
			if written-read > 450_000 {
				t.Errorf("%s: connection %d took %d bytes more than it delivered, and its sender was not stopped", name, i, written-read)
			}
		}
	}
}
