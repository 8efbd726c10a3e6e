package httpapi

import (
	"net/http"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// doorstepMax connections cost a goroutine each, or about 5 MB in all.
	doorstepMax      = 1024
	doorstepPatience = 2 * time.Second
)

// doorstep says busy to connections for which there is no place. A client that is only hung up on
// cannot tell a full node from a dead one, and calls again at once.
type doorstep struct {
	room    chan struct{}
	callers sync.WaitGroup
}

func newDoorstep() *doorstep { return &doorstep{room: make(chan struct{}, doorstepMax)} }

// turnAway takes over the connection, and does not wait for it.
func (d *doorstep) turnAway(c *connection) {
	select {
	case d.room <- struct{}{}:
		d.callers.Go(func() {
			sayBusy(c)
			_ = c.Close()
			<-d.room
		})
	default:
		_ = c.Close()
	}
}

// sayBusy answers only once it is asked, or the client would take the answer for noise. It then
// reads to the end, because closing on unread bytes resets a connection, answer and all.
func sayBusy(c *connection) {
	_ = c.SetDeadline(time.Now().Add(doorstepPatience))
	unread := make([]byte, 512)
	if _, err := c.TCPConn.Read(unread); err != nil {
		return
	}
	reply := &draft{header: http.Header{allowOriginHeader: anyOrigin}}
	writeProblem(reply, rest.NewProblem(rest.CodeBusy, "this node has as many connections as it can serve; try again shortly, or use another node"))
	if _, err := c.Write(reply.encode(http.MethodGet, false)); err != nil || c.CloseWrite() != nil {
		return
	}
	for range (headerBytesMax + bodyBytesMax) / len(unread) {
		if _, err := c.TCPConn.Read(unread); err != nil {
			return
		}
	}
}
