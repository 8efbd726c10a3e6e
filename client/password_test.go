package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNoErrorHasThePasswordInANodesURL(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusOK} {
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(front.Close)
		for _, start := range []string{"http://shop:sesame@", "http://shop:sesame%@", "shop:sesame@"} {
			url := start + front.Listener.Addr().String()
			_, alone := Node{URL: url}.Status(t.Context())
			c, err := New(Config{URLs: []string{url}, TrustNodes: true})
			if err == nil {
				_, err = c.Status(t.Context())
			}
			if said := fmt.Sprint(alone, "; ", err); alone == nil || err == nil || strings.Contains(said, "sesame") {
				t.Error(said)
			}
		}
	}
}

func TestEachNodeIsSentOnlyItsOwnPasswordOrToken(t *testing.T) {
	given := make(chan string, 1)
	front := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { given <- r.Header.Get("Authorization") }))
	t.Cleanup(front.Close)
	for user, want := range map[string]string{"": "", "a:b@": "Basic YTpi", "bearer:se%2Fsame=@": "Bearer se/same="} {
		_, _ = Node{URL: "http://" + user + front.Listener.Addr().String()}.Status(t.Context())
		if got := <-given; got != want {
			t.Errorf("%q sent %q, want %q", user, got, want)
		}
	}
}
