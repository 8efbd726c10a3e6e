package webhook

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// postOverPipe begins one attempt, and returns the endpoint's end of its connection.
func postOverPipe(t *testing.T, url string) net.Conn {
	d, err := newDispatcher([]Subscription{{shop, url, secret}}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	ours, theirs := net.Pipe()
	t.Cleanup(func() { _ = theirs.Close() })
	d.transport.CloseIdleConnections() // This fixes its protocols, which a dialer of ours would otherwise change.
	d.transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return ours, nil }
	go func() { _ = d.post(t.Context(), d.accounts[shop], &message{id: "1"}) }()
	return theirs
}

func TestAnEndpointThatNeverAnswersKeepsNoSocketBeyondItsAttempt(t *testing.T) {
	for _, url := range []string{"http://shop", "https://shop"} {
		race.Bubble(t, func(t *testing.T) {
			conn := postOverPipe(t, url)
			err := conn.SetReadDeadline(time.Now().Add(deliveryTimeout + time.Second))
			if _, open := io.Copy(io.Discard, conn); errors.Join(err, open) != nil {
				t.Errorf("the socket to %s is still open", url)
			}
		})
	}
}

// An attempt that times out would leave an HTTP/2 connection in use, though it has died.
func TestAnEndpointIsNotOfferedHTTP2(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		var hello *tls.ClientHelloInfo
		_ = tls.Server(postOverPipe(t, "https://shop"), &tls.Config{
			GetConfigForClient: func(said *tls.ClientHelloInfo) (*tls.Config, error) { hello = said; return nil, io.EOF },
		}).HandshakeContext(t.Context())
		if hello == nil || slices.Contains(hello.SupportedProtos, "h2") {
			t.Errorf("its hello is %+v", hello)
		}
	})
}
