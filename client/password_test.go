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
