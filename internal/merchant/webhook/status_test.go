package webhook

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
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
