package observe

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

func serve(t *testing.T, handle http.HandlerFunc) (_ *httptest.Server, _ *host, dials *atomic.Int32) {
	server, dials := httptest.NewUnstartedServer(handle), new(atomic.Int32)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			dials.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return server, newHost(sockets.OrSystem(nil), server.URL, 4), dials
}

func TestANodeIsSentWhatNetHTTPWouldSend(t *testing.T) {
	server, h, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		text, _ := httputil.DumpRequest(r, true)
		_, _ = w.Write(text)
	})
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/a?wait=8s", strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{DisableCompression: true}).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	want, _ := io.ReadAll(response.Body)
	if status, _, got := h.exchange(t.Context(), "/a?wait=8s", []byte("{}"), time.Minute); status != http.StatusOK || string(got) != string(want) {
		t.Errorf("got %d and %q, want %q", status, got, want)
	}
}

func TestAConnectionIsReusedUntilTheNodeClosesIt(t *testing.T) {
	server, h, dials := serve(t, func(http.ResponseWriter, *http.Request) {})
	for call, wantDials := range []int32{1, 1, 2, 2} {
		if call == 2 {
			for server.CloseClientConnections(); h.idle[0].isSilent(); {
				time.Sleep(time.Millisecond)
			}
		}
		if status, _, _ := h.exchange(t.Context(), "/", []byte("{}"), time.Minute); status != http.StatusOK || dials.Load() != wantDials {
			t.Errorf("call %d got %d, after %d dials", call, status, dials.Load())
		}
	}
}

func TestAPostThatGetsNoAnswerIsNotRepeated(t *testing.T) {
	var calls atomic.Int32
	_, h, _ := serve(t, func(http.ResponseWriter, *http.Request) {
		if calls.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	})
	h.exchange(t.Context(), "/", nil, time.Minute)
	if status, _, _ := h.exchange(t.Context(), "/", []byte("{}"), time.Minute); status != 0 || calls.Load() != 2 {
		t.Errorf("got %d, after %d calls", status, calls.Load())
	}
}

func TestACallEndsWithItsContextOrItsTime(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, h, _ := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/cancel" {
			cancel()
		}
		<-r.Context().Done()
	})
	late, _, _ := h.exchange(ctx, "/", nil, 10*time.Millisecond)
	if cancelled, _, _ := h.exchange(ctx, "/cancel", nil, time.Hour); late != 0 || cancelled != 0 {
		t.Errorf("got %d and %d", late, cancelled)
	}
}
