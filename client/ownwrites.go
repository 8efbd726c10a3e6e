package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// olderNodeRest is how long a node that does not know min_height is asked without it. It may be upgraded at any time.
const olderNodeRest = time.Minute

// ownWrites lets a client see its own payments at one of its nodes. It may be nil.
type ownWrites struct {
	height    *atomic.Uint64 // Of the last block that is proved to hold one. All the nodes share it.
	refusedAt atomic.Pointer[time.Time]
}

func (c *Client) noteWrite(status rest.TransferStatus) {
	for status.Block != nil {
		if was := c.written.Load(); was >= status.Block.Height || c.written.CompareAndSwap(was, status.Block.Height) {
			return
		}
	}
}

// getCurrent is [get] for a read about now, which the node then holds until it has the client's last payment. A node of an
// earlier release refuses the parameter, and is asked without it.
func getCurrent[Answer any](ctx context.Context, n Node, path string, wait time.Duration) (Answer, error) {
	own := n.own
	if own == nil || own.height.Load() == 0 || own.wasRefused() {
		return call[Answer](ctx, n, http.MethodGet, path, wait, nil)
	}
	answer, err := call[Answer](ctx, n, http.MethodGet, withParameter(path, "min_height", own.height.Load()), wait, nil)
	if hasCode(err, rest.CodeMalformed) {
		if answer, err = call[Answer](ctx, n, http.MethodGet, path, wait, nil); !hasCode(err, rest.CodeMalformed) {
			own.refusedAt.Store(new(time.Now()))
		}
	}
	return answer, err
}

func (o *ownWrites) wasRefused() bool {
	at := o.refusedAt.Load()
	return at != nil && time.Since(*at) < olderNodeRest
}

func withParameter(path, name string, value any) string {
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	return fmt.Sprint(path, separator, name, "=", value)
}
