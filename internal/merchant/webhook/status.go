package webhook

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
)

// finalStatus passes over interim answers, such as 103.
var finalStatus = regexp.MustCompile(`(?m)^HTTP/1\.[01] ([2-5]\d\d)\s`)

// statusConn keeps the start of an answer. The status alone says whether a server has taken an event, and package http
// gives none if the headers pass [answerHeadersMax]. To raise that would let each account's server take much memory.
type statusConn struct {
	net.Conn

	mu    sync.Mutex
	start []byte
}

func (c *statusConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.start = append(c.start, into[:min(n, answerBytesMax-len(c.start))]...)
	return n, err
}

// takeStatus returns the status that has been read since the last call, or zero.
func (c *statusConn) takeStatus() (status int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if match := finalStatus.FindSubmatch(c.start); match != nil {
		status, _ = strconv.Atoi(string(match[1])) // They are digits.
	}
	c.start = nil
	return status
}

// keepStatuses makes each of a transport's connections a [statusConn]. Package http would secure a tunnel itself, out of
// our sight, so it is told of no proxy for a request that [roundTrip] has marked for one.
func keepStatuses(transport *http.Transport) {
	proxy := transport.Proxy
	transport.Proxy = func(request *http.Request) (*url.URL, error) {
		if request.Context().Value(tunnelKey{}) != nil {
			return nil, nil
		}
		return proxy(request)
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &statusConn{Conn: conn}, nil
	}
	transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := reach(ctx, transport, address)
		if err == nil {
			conn, err = secure(ctx, transport, conn, address)
		}
		if err != nil {
			return nil, err
		}
		return &statusConn{Conn: conn}, nil
	}
}

// secure closes the connection if it fails.
func secure(ctx context.Context, transport *http.Transport, conn net.Conn, address string) (net.Conn, error) {
	config := new(tls.Config)
	if transport.TLSClientConfig != nil {
		config = transport.TLSClientConfig.Clone()
	}
	config.ServerName, _, _ = net.SplitHostPort(address)                   // It has been dialled.
	ctx, cancel := context.WithTimeout(ctx, transport.TLSHandshakeTimeout) // A dial outlives its attempt.
	defer cancel()
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // A timeout has closed it already.
		return nil, err
	}
	return secured, nil
}

// roundTrip returns an answer of only a status, if that came and the headers then failed.
func roundTrip(transport *http.Transport, request *http.Request) (*http.Response, error) {
	var used atomic.Pointer[statusConn]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, ok := got.Conn.(*statusConn); ok {
			conn.takeStatus()
			used.Store(conn)
		}
	}}
	response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(markTunnel(transport, request), trace)))
	if conn := used.Load(); err != nil && conn != nil {
		if status := conn.takeStatus(); status != 0 {
			return &http.Response{StatusCode: status, Body: http.NoBody}, nil
		}
	}
	return response, err
}
