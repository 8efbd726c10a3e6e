package httpapi

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestAClientThatCallsEveryNineMinutesConnectsOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, transport, dials := workNode(t, nil), client.NewTransport(), 0
		transport.DialContext = func(ctx context.Context, kind, address string) (net.Conn, error) {
			dials++
			return n.client.Transport.(*http.Transport).DialContext(ctx, kind, address)
		}
		defer transport.CloseIdleConnections()
		for range 3 {
			_, err := client.Node{URL: n.url, HTTP: &http.Client{Transport: transport}}.Status(t.Context())
			n.check(err)
			time.Sleep(9 * time.Minute)
		}
		if hint := n.get("/v1/status").header.Get("Keep-Alive"); dials != 1 || hint != "timeout=600" {
			t.Errorf("%d dials, and Keep-Alive is %q", dials, hint)
		}
	})
}
