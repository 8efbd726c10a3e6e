package signer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	protocolName = "larchmont-signer/1"
	// silenceMax ends a link, or a handshake, over which nothing comes. A move to the standby does not wait for it.
	silenceMax = 5 * time.Second
	// lineBytesMax has room for the greeting of a signer that has imported 8,192 keys, each with a certificate.
	lineBytesMax = 32 << 20
	queuedMax    = 64
)

// An Identity is the seed of the key with which one end of a link proves itself.
type Identity [32]byte

// ID is the public key, which the other end is given.
func (i Identity) ID() wire.Hash {
	return wire.Hash(ed25519.NewKeyFromSeed(i[:]).Public().(ed25519.PublicKey))
}

// tlsConfig is for either end, and accepts only one key at the other. A certificate merely carries its key: no name, date or
// authority is read, so none can expire, and the handshake proves that the key is held.
func (i Identity) tlsConfig(other wire.Hash) (*tls.Config, error) {
	key, template := ed25519.NewKeyFromSeed(i[:]), new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocolName}, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if shown, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !shown.Equal(ed25519.PublicKey(other[:])) {
				return fmt.Errorf("it has the id %x, and not %s; run `larchmont signer id` in each home", []byte(shown), other)
			}
			return nil
		},
	}, err
}

// A link carries one JSON message a line, each way, in order.
type link[In, Out any] struct {
	raw    net.Conn
	conn   *tls.Conn
	lines  *bufio.Scanner
	queued chan Out
	// closed is done once the link has failed, or the context that it was opened with has ended.
	closed  context.Context
	close   context.CancelFunc
	writing sync.WaitGroup
}

// openLink shakes hands. If that succeeds, the caller must call [link.end].
func openLink[In, Out any](ctx context.Context, conn *tls.Conn) (*link[In, Out], error) {
	l := &link[In, Out]{raw: conn.NetConn(), conn: conn, lines: bufio.NewScanner(conn), queued: make(chan Out, queuedMax)}
	l.lines.Buffer(nil, lineBytesMax)
	l.closed, l.close = context.WithCancel(ctx)
	context.AfterFunc(l.closed, func() { _ = l.raw.Close() })
	if err := errors.Join(conn.SetDeadline(time.Now().Add(silenceMax)), conn.Handshake(), conn.SetDeadline(time.Time{})); err != nil {
		l.close()
		return nil, err
	}
	l.writing.Go(l.write)
	return l, nil
}

func (l *link[In, Out]) end() {
	l.close()
	l.writing.Wait()
}

// send does not block. It closes a link whose other end has stopped reading.
func (l *link[In, Out]) send(message Out) {
	select {
	case l.queued <- message:
	default:
		l.close()
	}
}

func (l *link[In, Out]) write() {
	defer l.close()
	for lines := json.NewEncoder(l.conn); ; {
		select {
		case <-l.closed.Done():
			return
		case message := <-l.queued:
			if lines.Encode(&message) != nil {
				return
			}
		}
	}
}

func (l *link[In, Out]) receive() (message In, _ error) {
	if err := l.conn.SetReadDeadline(time.Now().Add(silenceMax)); err != nil {
		return message, err
	}
	if !l.lines.Scan() {
		return message, cmp.Or(l.lines.Err(), io.EOF)
	}
	err := json.Unmarshal(l.lines.Bytes(), &message)
	return message, err
}
