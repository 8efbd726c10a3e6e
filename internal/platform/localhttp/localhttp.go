// Package localhttp serves HTTP to callers on the node's own machine: the other process, and the operator.
package localhttp

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

const (
	headerTimeout = 10 * time.Second
	drainTimeout  = 5 * time.Second
	// adminConnectionsMax keeps another user of the machine from using up the process's file descriptors.
	adminConnectionsMax = 32
	// adminHeaderBytesMax does the same for its memory. A header of five bytes takes about a hundred.
	adminHeaderBytesMax = 8 << 10
)

// Serve answers a trusted caller until ctx ends. It then lets the calls in progress finish, since
// they read a store that is about to close.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: endOnPanic(handler)}
	noticeHangUps(server)
	return serve(ctx, listener, server)
}

type hungUpKey struct{}

// HungUp returns a channel that is closed with the connection of a call to [Serve], even if the call has long ended.
// It is nil for any other context.
func HungUp(call context.Context) <-chan struct{} {
	closed, _ := call.Value(hungUpKey{}).(chan struct{})
	return closed
}

func noticeHangUps(server *http.Server) {
	var open sync.Map // From each connection to its channel.
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		closed := make(chan struct{})
		open.Store(conn, closed)
		return context.WithValue(ctx, hungUpKey{}, closed)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			closed, _ := open.LoadAndDelete(conn)
			close(closed.(chan struct{}))
		}
	}
}

// endOnPanic makes a panic end the process, as it does on any other goroutine. A trusted call changes the chain, and
// net/http would go on serving with the change half made, or with a lock held that nobody will release.
func endOnPanic(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if why := recover(); why != nil {
				report := fmt.Sprintf("%v\n%s", why, debug.Stack())
				go func() { panic(report) }()
				select {}
			}
		}()
		handler.ServeHTTP(w, r)
	})
}

// ServeAdmin is [Serve] for a port that has no log-in, and which any local user or web page can
// reach. The address is the one that the operator gave it.
func ServeAdmin(ctx context.Context, listener net.Listener, address string, handler http.Handler) error {
	server := &http.Server{Handler: RefuseWebPages(address, handler), ReadTimeout: headerTimeout, MaxHeaderBytes: adminHeaderBytesMax}
	return serve(ctx, netutil.LimitListener(listener, adminConnectionsMax), server)
}

// RefuseWebPages defends against DNS rebinding, in which a page that the operator visits points its
// own name at this machine and so reads the port. Such a request carries the page's name as its Host.
func RefuseWebPages(address string, handler http.Handler) http.Handler {
	ownName := (&url.URL{Host: address}).Hostname()
	handler = http.NewCrossOriginProtection().Handler(handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(name); err != nil && name != "localhost" && !strings.EqualFold(name, ownName) {
			http.Error(w, "call this port by its IP address, or as localhost", http.StatusMisdirectedRequest)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

func serve(ctx context.Context, listener net.Listener, server *http.Server) error {
	server.ReadHeaderTimeout = headerTimeout
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	defer awaitCalls(server)()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		_ = server.Close() // That ends the calls' contexts, as ctx does below.
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drain) != nil {
		return server.Close()
	}
	return nil
}

// awaitCalls returns a function that refuses further calls, and waits for those under way. To close a server does not,
// and one that reads a stalled disk heeds no context.
func awaitCalls(server *http.Server) (wait func()) {
	var mu sync.Mutex // Guards stopped.
	var stopped bool
	var calls sync.WaitGroup
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if stopped {
			mu.Unlock()
			http.Error(w, "this process is stopping", http.StatusServiceUnavailable)
			return
		}
		calls.Add(1)
		mu.Unlock()
		defer calls.Done()
		handler.ServeHTTP(w, r)
	})
	return func() {
		mu.Lock()
		stopped = true
		mu.Unlock()
		calls.Wait()
	}
}
