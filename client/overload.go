package client

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// retryAfterMax bounds what a node, or a proxy before it, can ask for. It keeps us only from that node.
const retryAfterMax = 30 * time.Second

// refusals is what one node has lately said of its load, which all of a client's calls go by. It may be nil.
type refusals struct{ retryAt, busyAt atomic.Pointer[time.Time] }

// noteRetryAfter takes only a count of seconds, which is what nodes send.
func (r *refusals) noteRetryAfter(header http.Header) {
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32); err == nil && r != nil {
		r.retryAt.Store(new(time.Now().Add(min(time.Duration(seconds)*time.Second, retryAfterMax))))
	}
}

func (r *refusals) note(problem *rest.Problem) {
	if problem.Code == rest.CodeBusy && r != nil {
		r.busyAt.Store(new(time.Now()))
	}
}

// retryAfter is what is left of the node's last Retry-After.
func (r *refusals) retryAfter() time.Duration {
	if r == nil || r.retryAt.Load() == nil {
		return 0
	}
	return max(time.Until(*r.retryAt.Load()), 0)
}

// busyNodes counts those that have said busy within the time for which a call is held.
func (c *Client) busyNodes() (count int) {
	for _, node := range c.nodes {
		if at := node.refusals.busyAt.Load(); at != nil && time.Since(*at) < pollWait {
			count++
		}
	}
	return count
}

// backOff returns how long to leave a node alone after a call to it has failed. Busy nodes share one call for each
// Retry-After, so naming more nodes adds nothing to an overload. Jitter keeps refused payments from returning together.
func (c *Client) backOff(node Node, err error) time.Duration {
	asked := node.refusals.retryAfter()
	if err == nil || asked == 0 {
		return 0
	}
	if hasCode(err, rest.CodeBusy) {
		asked = max(asked, min(asked*time.Duration(c.busyNodes()), pollWait))
	}
	return asked + rand.N(asked/4+1)
}
