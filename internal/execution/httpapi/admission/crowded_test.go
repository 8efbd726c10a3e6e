package admission

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"
)

// crowdedServer has room for about ten calls, and holds each that it takes. It reports those on taken.
func crowdedServer(t *testing.T) (g *Gate, address string, taken chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, taken = newGate(t, Config{MemoryBytes: 12 * connectionBytes, Logger: slog.New(slog.DiscardHandler), NoRoom: func() []byte {
		return []byte("HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Length: 4\r\n\r\nbusy")
	}}), make(chan error, 1000)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = g.Serve(t.Context(), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err == nil && r.URL.Path != "/brief" {
				taken <- nil
				select {
				case <-t.Context().Done():
				case <-r.Context().Done():
				}
			}
		}), listener)
	})
	return g, listener.Addr().String(), taken
}

func wantBusy(response *http.Response, err error) error {
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || string(text) != "busy" {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func TestACallBeyondTheBudgetIsToldBusy(t *testing.T) {
	for _, bodyBytes := range []int{0, 400, 1 << 20} {
		_, address, fates := crowdedServer(t) // Nil for a call that has reached the handler, or been told.
		ctx, cancel := context.WithCancel(t.Context())
		client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, bytes.NewReader(make([]byte, bodyBytes)))
				fates <- wantBusy(client.Do(request)) //nolint:bodyclose // wantBusy does.
			})
			if err := <-fates; err != nil {
				t.Errorf("with a body of %d bytes: %v", bodyBytes, err)
			}
		}
		cancel()
		calls.Wait()
	}
}

// Its client may be sending the next call at that very moment.
func TestAnIdleConnectionThatHasJustLostItsRoomIsToldBusyWhenItAsks(t *testing.T) {
	g, address, taken := crowdedServer(t)
	ask := func(conn net.Conn, path string) net.Conn {
		var err error
		if conn == nil {
			if conn, err = net.Dial("tcp", address); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = conn.Close() })
		}
		if _, err = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		return conn
	}
	idleCount := func() int {
		g.memory.mu.Lock()
		defer g.memory.mu.Unlock()
		return g.memory.idle.accounts.Len()
	}
	idle := ask(nil, "/brief")
	answers := bufio.NewReader(idle)
	if response, err := http.ReadResponse(answers, nil); err != nil || response.Body.Close() != nil {
		t.Fatal(err)
	}
	for idleCount() == 0 {
		time.Sleep(time.Millisecond)
	}
	for idleCount() > 0 {
		ask(nil, "/")
		if err := <-taken; err != nil {
			t.Fatal(err)
		}
	}
	ask(idle, "/")
	if err := wantBusy(http.ReadResponse(answers, nil)); err != nil { //nolint:bodyclose // wantBusy does.
		t.Error(err)
	}
}

func TestABegunAnswerKeepsItsRoomWhileAnotherCallCanBeToldBusy(t *testing.T) {
	g := gateFor(t, 3)
	waiting, reading, streaming := g.connect(hog), g.connect(hog), g.connect(hog)
	streaming.account.stage.Store(answering)
	if g.connect(shop); waiting.evicted || !reading.evicted || streaming.evicted {
		t.Errorf("evicted: %t, %t and %t", waiting.evicted, reading.evicted, streaming.evicted)
	}
}
