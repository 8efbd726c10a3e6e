package httpapi

import (
	"bufio"
	"errors"
	"net/http"
	"net/url"
	"strings"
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
	answer  func(w http.ResponseWriter, method, path string)
	room    chan struct{}
	callers sync.WaitGroup
}

func newDoorstep(answer func(w http.ResponseWriter, method, path string)) *doorstep {
	return &doorstep{answer: answer, room: make(chan struct{}, doorstepMax)}
}

// turnAway takes over the connection, and does not wait for it.
func (d *doorstep) turnAway(c *connection) {
	select {
	case d.room <- struct{}{}:
		d.callers.Go(func() {
			d.reply(c)
			_ = c.Close()
			<-d.room
		})
	default:
		_ = c.Close()
	}
}

// reply answers only once it is asked, or the client would take the answer for noise. It then
// reads to the end, because closing on unread bytes resets a connection, answer and all.
func (d *doorstep) reply(c *connection) {
	_ = c.SetDeadline(time.Now().Add(doorstepPatience))
	request := bufio.NewReaderSize(c.TCPConn, 512)
	line, err := request.ReadSlice('\n')
	if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
		return
	}
	method, target, _ := strings.Cut(string(line), " ")
	target, _, _ = strings.Cut(target, " ")
	path, _, _ := strings.Cut(target, "?")
	reply := &draft{header: http.Header{allowOriginHeader: anyOrigin}}
	d.answer(reply, method, path)
	if _, err := c.Write(reply.encode(method, false)); err != nil || c.CloseWrite() != nil {
		return
	}
	_, _ = request.Discard(headerBytesMax + bodyBytesMax)
}

// answerUnplaced keeps the promises that hold however full the node is: its status and readiness
// are never refused, and until it has caught up it says only syncing.
func (s *Server) answerUnplaced(w http.ResponseWriter, method, path string) {
	routes := s.nodeRoutes()
	for i := range routes {
		if at := &routes[i]; at.cost == free && at.path == path {
			s.endpoint(at).ServeHTTP(w, &http.Request{Method: method, URL: &url.URL{Path: path}})
			return
		}
	}
	err := s.serving()
	if err == nil {
		err = rest.NewProblem(rest.CodeBusy, "this node has as many connections as it can serve; try again shortly, or use another node")
	}
	s.conclude("unplaced", w, err)
}
