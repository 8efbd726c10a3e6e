package webhook

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
)

func TestTheStatusDecidesADeliveryHoweverLongTheHeadersAre(t *testing.T) {
	for _, serve := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id := r.Header.Get("webhook-id")
			if status, err := strconv.Atoi(id); err == nil {
				w.Header().Set("Cache-Tags", strings.Repeat("x", 4*answerHeadersMax))
				w.WriteHeader(status)
			} else if id == "dropped" {
				panic(http.ErrAbortHandler)
			}
		}))
		t.Cleanup(server.Close)
		d, err := newDispatcher([]Subscription{{shop, server.URL, secret}}, nil, nil)
		mustDo(t, err)
		post := func(id string) error { return d.post(t.Context(), d.accounts[shop], &message{id: id}) }
		if server.TLS != nil && post("plain") == nil {
			t.Error("a certificate of no known issuer was accepted")
		}
		d.transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		// The one that is dropped uses the connection on which a 200 has just come.
		for _, id := range []string{"200", "500", "plain", "dropped"} {
			if err := post(id); (err == nil) != (id == "200" || id == "plain") {
				t.Errorf("%s, answer %s: %v", server.URL, id, err)
			}
		}
	}
}

func TestThroughAProxyA200WithLongHeadersIsADelivery(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("webhook-id") == "long" {
			w.Header().Set("Cache-Tags", strings.Repeat("x", 4*answerHeadersMax))
		}
	}))
	defer server.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic c2hvcDpvcGVu" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := new(net.Dialer).DialContext(r.Context(), "tcp", server.Listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		if near, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer near.Close()
			_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
			go func() { _, _ = io.Copy(near, far) }()
			_, _ = io.Copy(far, near)
		}
	}))
	defer proxy.Close()
	d, err := newDispatcher([]Subscription{{shop, server.URL, secret}}, nil, nil)
	mustDo(t, err)
	via := &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	d.transport = client.NewTransport()
	defer d.transport.CloseIdleConnections()
	d.transport.Proxy, d.transport.MaxResponseHeaderBytes = http.ProxyURL(via), answerHeadersMax
	d.transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	keepStatuses(d.transport)
	if d.post(t.Context(), d.accounts[shop], &message{id: "short"}) == nil {
		t.Error("it was delivered without the proxy's password")
	}
	via.User = url.UserPassword("shop", "open")
	mustDo(t, d.post(t.Context(), d.accounts[shop], &message{id: "short"}))
	mustDo(t, d.post(t.Context(), d.accounts[shop], &message{id: "long"}))
}
