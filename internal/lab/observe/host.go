package observe

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const idleFor = 20 * time.Second

// A host makes HTTP calls to one node, on the caller's own goroutine. [http.Transport] has two more for each
// connection, and handing a call between the three was half of what it cost. The node sees no difference: the same
// headers, and connections that are kept, reused and given up by the same rules.
type host struct {
	network sockets.Network
	address string
	idleMax int

	mu   sync.Mutex
	idle []*connection // Oldest first.
}

type connection struct {
	net.Conn
	answers   *bufio.Reader
	request   []byte
	idleSince time.Time
}

func newHost(network sockets.Network, url string, idleMax int) *host {
	return &host{network: network, address: strings.TrimPrefix(url, "http://"), idleMax: idleMax}
}

// exchange makes a POST if there is a body. It returns status 0 unless a whole answer came.
func (h *host) exchange(ctx context.Context, path string, body []byte, limit time.Duration) (status int, _ http.Header, text []byte) {
	for deadline := time.Now().Add(limit); ctx.Err() == nil; {
		c, reused := h.take(ctx, deadline)
		if c == nil {
			break
		}
		intact := context.AfterFunc(ctx, func() { _ = c.Close() })
		began, response, text, err := c.call(h.address, path, body, deadline) //nolint:bodyclose // It has been read, and the connection owns it.
		if intact() && err == nil && !response.Close {
			h.keep(c)
		} else {
			_ = c.Close()
		}
		if err == nil {
			return response.StatusCode, response.Header, text
		}
		// The node may have closed the connection just as it was reused. Only a GET is safe to repeat unasked.
		if closedMeanwhile := reused && !began && !errors.Is(err, os.ErrDeadlineExceeded); !closedMeanwhile || body != nil {
			break
		}
	}
	return 0, nil, nil
}

// call reports whether an answer began to come, even if it fails.
func (c *connection) call(address, path string, body []byte, deadline time.Time) (began bool, response *http.Response, text []byte, err error) {
	method := "GET "
	if body != nil {
		method = "POST "
	}
	c.request = append(c.request[:0], method+path+" HTTP/1.1\r\nHost: "+address+"\r\nUser-Agent: Go-http-client/1.1\r\n"...)
	if body != nil {
		c.request = append(c.request, "Content-Length: "+strconv.Itoa(len(body))+"\r\nContent-Type: application/json\r\n"...)
	}
	c.request = append(append(c.request, "\r\n"...), body...)
	if err = c.SetDeadline(deadline); err == nil {
		_, err = c.Write(c.request)
	}
	if err == nil {
		_, err = c.answers.Peek(1)
	}
	if err != nil {
		return false, nil, nil, err
	}
	for response == nil || response.StatusCode < http.StatusOK {
		if response, err = http.ReadResponse(c.answers, nil); err != nil {
			return true, nil, nil, err
		}
	}
	text, err = io.ReadAll(io.LimitReader(response.Body, answerBytesMax))
	response.Close = response.Close || len(text) == answerBytesMax
	return true, response, text, err
}

// take returns the newest idle connection that the node has not closed, or else a new one, or nil.
func (h *host) take(ctx context.Context, deadline time.Time) (_ *connection, reused bool) {
	for c := h.newest(); c != nil; c = h.newest() {
		if c.SetDeadline(deadline) == nil && c.isSilent() {
			return c, true
		}
		_ = c.Close()
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := h.network.DialContext(ctx, "tcp", h.address)
	if err != nil {
		return nil, false
	}
	return &connection{Conn: conn, answers: bufio.NewReader(conn)}, false
}

func (h *host) newest() (c *connection) {
	h.closeIdle(idleFor)
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.idle) - 1; last >= 0 {
		c, h.idle[last], h.idle = h.idle[last], nil, h.idle[:last]
	}
	return c
}

// isSilent reports, without waiting, whether a read would wait. If not, the node has closed the connection.
func (c *connection) isSilent() (silent bool) {
	var first [1]byte
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket { // It is in memory, where a read that is already late would not look.
		_ = c.SetReadDeadline(time.Now().Add(time.Nanosecond))
		_, err := c.Read(first[:])
		return errors.Is(err, os.ErrDeadlineExceeded)
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Read(func(fd uintptr) bool {
		_, err := syscall.Read(int(fd), first[:])
		silent = errors.Is(err, syscall.EAGAIN)
		return true
	}) == nil && silent
}

func (h *host) keep(c *connection) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.idleSince = time.Now(); len(h.idle) < h.idleMax {
		h.idle = append(h.idle, c)
	} else {
		_ = c.Close()
	}
}

func (h *host) closeIdle(forAtLeast time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ; len(h.idle) > 0 && time.Since(h.idle[0].idleSince) >= forAtLeast; h.idle = h.idle[1:] {
		_ = h.idle[0].Close()
	}
}
