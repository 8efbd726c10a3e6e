package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// forgotten is a connection that carries nothing more once its NAT has lost its table, and is not closed.
type forgotten struct {
	net.Conn
	lost      func() bool
	swallowed func()
}

func (f forgotten) Write(data []byte) (int, error) {
	if f.lost() {
		f.swallowed()
		return len(data), nil
	}
	return f.Conn.Write(data)
}

func TestAConnectionThatHasDiedSilentlyCostsOneCall(t *testing.T) {
	for _, offersHTTP2 := range []bool{false, true} {
		front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "{}")
		}))
		front.EnableHTTP2 = offersHTTP2
		front.TLS = &tls.Config{NextProtos: map[bool][]string{true: {"h2", "http/1.1"}}[offersHTTP2]}
		front.StartTLS()
		defer front.Close()

		doomed, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		var table atomic.Int32
		node := Node{URL: front.URL, HTTP: newHTTPClient(), timeout: longTimeout}
		transport := node.HTTP.Transport.(*http.Transport)
		transport.TLSClientConfig = &tls.Config{RootCAs: front.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			listed := table.Load()
			return forgotten{conn, func() bool { return table.Load() != listed }, giveUp}, err
		}
		if _, err := node.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		table.Add(1)
		_, _ = node.Status(doomed)
		if _, err := node.Status(t.Context()); err != nil {
			t.Errorf("when the front offers HTTP/2 (%t), the next call: %v", offersHTTP2, err)
		}
	}
}

func TestANodeThatNeverAnswersKeepsNoSocket(t *testing.T) {
	for _, url := range []string{"http://node", "https://node"} {
		race.Bubble(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			defer func() { _ = theirs.Close() }()
			node := Node{URL: url, HTTP: newHTTPClient()}
			transport := node.HTTP.Transport.(*http.Transport)
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return ours, nil }
			go func() { _, _ = node.Status(t.Context()) }()
			err := theirs.SetReadDeadline(time.Now().Add(time.Minute))
			if _, open := io.Copy(io.Discard, theirs); errors.Join(err, open) != nil {
				t.Errorf("the socket to %s is still open after a minute", url)
			}
		})
	}
}

func TestANodesHeadersAreBounded(t *testing.T) {
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Padding", strings.Repeat("x", 1<<20))
		_, _ = io.WriteString(w, "{}")
	}))
	defer liar.Close()
	if _, err := (Node{URL: liar.URL}).Status(t.Context()); err == nil || !strings.Contains(err.Error(), "headers") {
		t.Errorf("after a megabyte of headers: %v", err)
	}
}
