package signer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// handshakesMax bounds the callers who have yet to prove themselves. The oldest makes room, so idle ones cannot keep the
// signer out.
const handshakesMax = 64

type signerLink = link[toNode, toSigner]

// A Listener is a node's end of the link to its signer.
type Listener struct {
	Identity Identity
	SignerID wire.Hash
	Logger   *slog.Logger
	// OnRun is called when [Listener.Session] has changed. The node's core must then start afresh, with the new one.
	OnRun func()

	session atomic.Pointer[Session]
	waiting atomic.Pointer[status]

	mu         sync.Mutex // Guards what follows, and changes of session.
	handshakes []net.Conn
	warnedAt   time.Time
}

// Session returns the signer's latest run, or nil if it has never called.
func (l *Listener) Session() *Session { return l.session.Load() }

// Serve takes the signer's calls until ctx ends, and closes the socket.
func (l *Listener) Serve(ctx context.Context, socket net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	config, err := l.Identity.tlsConfig(l.SignerID)
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		raw, err := socket.Accept()
		if err != nil {
			await.Sleep(ctx, redialAfter) // The process may be out of files for a moment.
			continue
		}
		l.admit(raw)
		calls.Go(func() {
			if err := l.converse(ctx, tls.Server(raw, config)); ctx.Err() == nil && l.mayWarn() {
				l.Logger.Warn("no link to the signer", "caller", raw.RemoteAddr(), "why", err)
			}
		})
	}
	return nil
}

func (l *Listener) admit(raw net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.handshakes = append(l.handshakes, raw); len(l.handshakes) > handshakesMax {
		_ = l.handshakes[0].Close()
		l.handshakes = l.handshakes[1:]
	}
}

// mayWarn keeps strangers from filling the log.
func (l *Listener) mayWarn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.warnedAt) < 2*silenceMax {
		return false
	}
	l.warnedAt = time.Now()
	return true
}

func (l *Listener) converse(ctx context.Context, conn *tls.Conn) error {
	link, err := openLink[toNode, toSigner](ctx, conn)
	l.mu.Lock()
	l.handshakes = slices.DeleteFunc(l.handshakes, func(raw net.Conn) bool { return raw == conn.NetConn() })
	l.mu.Unlock()
	if err != nil {
		return err
	}
	defer link.end()
	first, err := link.receive()
	if err == nil && first.Waiting != nil {
		return l.hearWaiting(link, first.Waiting)
	}
	if err != nil || first.Greeting == nil {
		return fmt.Errorf("it sent no greeting, so see its log: %w", err)
	}
	session, err := l.attach(link, first.Greeting)
	for err == nil {
		var message toNode
		if message, err = link.receive(); err == nil {
			session.take(link, message)
		}
	}
	return err
}

// attach lets a link reach only the session of its own run, so that no core which began before a run is signed for by it.
func (l *Listener) attach(link *signerLink, greeting *Greeting) (*Session, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	session := l.session.Load()
	if session != nil && session.Run == greeting.Run {
		session.attach(link, greeting.Unrecorded)
		return session, nil
	}
	if session != nil && session.Linked() {
		return nil, errors.New("another signer with the same id is linked; stop one of them for good")
	}
	session = newSession(greeting)
	session.attach(link, greeting.Unrecorded)
	l.session.Store(session)
	l.Logger.Info("the signer has started", "keys", len(greeting.Keys))
	l.OnRun()
	return session, nil
}
