package admission

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	aRequest     = "GET / HTTP/1.1\r\nHost: node\r\n\r\n"
	aRefusal     = "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Length: 4\r\n\r\nbusy"
	aLateRefusal = "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nContent-Length: 4\r\n\r\nlate"
)

// arrivals is a listener of the sockets that a test makes.
type arrivals chan net.Conn

func (a arrivals) Addr() net.Addr { return &net.TCPAddr{} }
func (a arrivals) Close() error   { close(a); return nil }

func (a arrivals) Accept() (net.Conn, error) {
	if socket, open := <-a; open {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (a arrivals) connect(t *testing.T) net.Conn {
	caller, socket := net.Pipe()
	t.Cleanup(func() { _ = caller.Close() })
	a <- socket
	synctest.Wait()
	return caller
}

func serveWithin(t *testing.T, memoryBytes int) arrivals {
	g := newGate(t, Config{
		MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler),
		NoRoom: func() []byte { return []byte(aRefusal) }, TooSlow: func() []byte { return []byte(aLateRefusal) },
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	door := make(arrivals)
	serving.Go(func() {
		_ = g.Serve(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.Begin(w, r) }), door)
	})
	return door
}

func wantStatus(t *testing.T, caller net.Conn, status int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(caller), nil)
	if err != nil {
		t.Fatalf("want status %d: %v", status, err)
	}
	if _ = response.Body.Close(); response.StatusCode != status {
		t.Errorf("status %d, want %d", response.StatusCode, status)
	}
}

func TestACallerWithNoRoomHasAsLongToAskAsAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := serveWithin(t, 1).connect(t)
		time.Sleep(readTimeout - time.Millisecond)
		if _, err := io.WriteString(caller, aRequest); err != nil {
			t.Fatal(err)
		}
		wantStatus(t, caller, http.StatusTooManyRequests)
	})
}

func TestACallerThatCannotBeWaitedForIsToldBusyBeforeItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door := serveWithin(t, 1)
		oldest := door.connect(t)
		for range refusalsMax {
			door.connect(t)
		}
		began := time.Now()
		wantStatus(t, oldest, http.StatusTooManyRequests)
		if _, err := io.ReadAll(oldest); err != nil || time.Since(began) > 0 {
			t.Errorf("it was let go after %v: %v", time.Since(began), err)
		}
	})
}

// There is room for two connections, and three clients call in turn. So each finds that it has lost its room.
func TestAnIdleConnectionThatHasLostItsRoomIsServedIfThereIsRoomWhenItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door := serveWithin(t, 3*connectionBytes-1)
		callers := make([]net.Conn, 3)
		for i := range 4 * len(callers) {
			if i < len(callers) {
				callers[i] = door.connect(t)
			}
			// The later requests are longer than what is read before a connection is let in again.
			if _, err := io.WriteString(callers[i%len(callers)], strings.Replace(aRequest, "/", "/"+strings.Repeat("x", 200*i), 1)); err != nil {
				t.Fatal(err)
			}
			wantStatus(t, callers[i%len(callers)], http.StatusOK)
			synctest.Wait()
		}
	})
}

// What net/http had read went with its buffers, and the rest must not be taken for a request.
func TestAConnectionThatLostItsRoomInTheMiddleOfAPipelinedRequestIsToldBusy(t *testing.T) {
	for sent := 1; sent < len(aRequest); sent++ {
		synctest.Test(t, func(t *testing.T) {
			door := serveWithin(t, 2*connectionBytes-1)
			caller := door.connect(t)
			_, _ = io.WriteString(caller, aRequest+aRequest[:sent])
			wantStatus(t, caller, http.StatusOK)
			synctest.Wait()
			_ = door.connect(t).Close()
			synctest.Wait()
			_, _ = io.WriteString(caller, aRequest[sent:])
			wantStatus(t, caller, http.StatusTooManyRequests)
		})
	}
}

// In a starved process each pass of the scheduler's queue takes milliseconds, and clients give up after a second or two.
func TestABurstOfConnectionsIsAcceptedInAFewPassesOfTheScheduler(t *testing.T) {
	const burst = 512
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	door := make(arrivals, burst)
	for range burst {
		_, socket := net.Pipe()
		door <- socket
	}
	var passes atomic.Int64
	var other sync.WaitGroup
	other.Go(func() {
		for ; len(door) > 0; runtime.Gosched() {
			passes.Add(1)
		}
	})
	in := &entrance{Listener: door, gate: gateFor(t, burst)}
	for range burst {
		if _, err := in.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	if other.Wait(); passes.Load() == 0 || passes.Load() > burst/4 {
		t.Errorf("other work ran %d times meanwhile", passes.Load())
	}
}

func TestHeadersThatTakeTooLongAreToldBusy(t *testing.T) {
	for sent := range len(aRequest) {
		for _, served := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				caller := serveWithin(t, 1<<20).connect(t)
				if served {
					_, _ = io.WriteString(caller, aRequest)
					wantStatus(t, caller, http.StatusOK)
					synctest.Wait()
				}
				want := ""
				if sent > 0 {
					_, _ = io.WriteString(caller, aRequest[:sent])
					want = aLateRefusal
				}
				if answer, _ := io.ReadAll(caller); string(answer) != want {
					t.Errorf("after %q it is told %q; served before: %t", aRequest[:sent], answer, served)
				}
			})
		}
	}
}

// A victim is chosen under a lock and evicted after it, so net/http may have let go of the socket by then.
func TestAnEvictionThatComesLateLeavesTheRefusalItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(t, Config{MemoryBytes: 1 << 20, NoRoom: func() []byte { return []byte(aRefusal) }})
		defer g.refusals.stop()
		door := make(arrivals, 1)
		caller := door.connect(t)
		conn, err := (&entrance{Listener: door, gate: g}).Accept()
		if err != nil {
			t.Fatal(err)
		}
		victim := conn.(*connection)
		victim.account.stage.Store(refused)
		_ = victim.Close()
		victim.evict()
		synctest.Wait()
		_, _ = io.WriteString(caller, aRequest)
		wantStatus(t, caller, http.StatusTooManyRequests)
	})
}

// pausedSocket is in a process that runs again only once the request has come, and each deadline has passed.
type pausedSocket struct{ *net.TCPConn }

func (s pausedSocket) Read(into []byte) (int, error) {
	_ = s.SetReadDeadline(time.Unix(1, 0))
	return s.TCPConn.Read(into)
}

func TestARequestThatCameWhileTheNodeWasPausedIsAnswered(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for memoryBytes, status := range map[int]int{1: http.StatusTooManyRequests, 1 << 20: http.StatusOK} {
		caller, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = caller.Close() })
		socket, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		// The request comes in one packet, so it has come when the byte before it has.
		_, _ = io.WriteString(caller, "."+aRequest)
		if _, err := socket.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		serveWithin(t, memoryBytes) <- pausedSocket{socket}
		wantStatus(t, caller, status)
	}
}
