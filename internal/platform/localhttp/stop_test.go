package localhttp

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// The caller closes the store next, and a read of a stalled disk heeds no context.
func TestNoCallOutlivesTheServer(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var ended atomic.Bool
	go func() {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	_ = Serve(ctx, listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		stop()
		time.Sleep(drainTimeout + time.Second)
		ended.Store(true)
	}))
	if !ended.Load() {
		t.Error("it returned while a call was under way")
	}
}
