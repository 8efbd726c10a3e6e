package localhttp

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
)

func TestAnAdminPortAnswersOnlyUnderItsOwnNames(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = ServeAdmin(ctx, listener, "admin.example:8422", http.NotFoundHandler()) })
	defer server.Wait()
	defer stop()
	for host, served := range map[string]bool{
		"127.0.0.1:8422": true, "[::1]:8422": true, "localhost": true, "admin.example:8422": true,
		"evil.example:8422": false, "127.0.0.1.evil.example": false, "localhost.evil.example": false,
	} {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
		request.Host, request.Close = host, true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if (response.StatusCode == http.StatusNotFound) != served {
			t.Errorf("%s: %s", host, response.Status)
		}
	}
}

func TestAnAdminPortRefusesLongHeaders(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = ServeAdmin(ctx, listener, "", http.NotFoundHandler()) })
	defer server.Wait()
	defer stop()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
	request.Header.Set("Cookie", strings.Repeat("a", 16<<10))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	if _ = response.Body.Close(); response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Error(response.Status)
	}
}
