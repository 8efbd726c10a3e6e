// Package timeserver asks servers of Network Time Security (RFC 8915) for the time, and has a small server for test networks.
//
// It sets no clock. An answer is authenticated, so the time in it has come, however long the answer took: whoever
// delays, drops or replays packets can make the time seem earlier, and never later. A caller therefore compares an
// answer with its clock when it uses the answer, and need not care whether the clock was stepped during the call.
package timeserver

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"time"

	"github.com/beevik/ntp"
	"github.com/beevik/nts"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// askTimeout covers looking up the name, and four round trips to another continent.
const askTimeout = 5 * time.Second

// Source returns the time at which a server answered. [Ask] is the real one.
type Source func(context.Context, network.TimeServer) (time.Time, error)

// Ask exchanges keys with a server over TCP, and asks it for the time over UDP.
func Ask(ctx context.Context, server network.TimeServer) (_ time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	// The library panics on a nonce of the wrong size, which anyone on the path can send.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a malformed answer: %v", cause)
		}
	}()
	// It also takes no context, and would wait for ever on a server that falls silent after the handshake.
	dial := func(protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	}
	session, err := nts.NewSessionWithOptions(server.Address, &nts.SessionOptions{
		TLSConfig: tlsConfigFor(server),
		Dialer: func(protocol, address string, config *tls.Config) (*tls.Conn, error) {
			conn, err := dial(protocol, address)
			if err != nil {
				return nil, err
			}
			secured := tls.Client(conn, config)
			return secured, secured.HandshakeContext(ctx)
		},
	})
	if err != nil {
		return time.Time{}, err
	}
	answer, err := session.QueryWithOptions(&ntp.QueryOptions{
		Dialer: func(_, address string) (net.Conn, error) { return dial("udp", address) },
	})
	if err != nil {
		return time.Time{}, err
	}
	return answer.Time, validate(answer)
}

// noReference is how the library reads a reference timestamp of zero, which stands for none (RFC 5905, section 6).
var noReference = time.Date(2036, time.February, 7, 6, 28, 16, 0, time.UTC)

// validate refuses the answer of a server that has lost its own source. Some never say when they last heard that, as
// ntpd-rs did not before 1.5, and are judged by their stratum, leap indicator and dispersion alone.
func validate(answer *ntp.Response) error {
	if answer.ReferenceTime.Equal(noReference) {
		answer.ReferenceTime = answer.Time
	}
	return answer.Validate()
}

func tlsConfigFor(server network.TimeServer) *tls.Config {
	host, _, _ := net.SplitHostPort(server.Address)
	config := &tls.Config{ServerName: host, MinVersion: tls.VersionTLS13}
	if !server.Key.IsZero() {
		config.InsecureSkipVerify = true // The key takes the place of the authorities.
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo) != server.Key {
				return errors.New("its key is not the one in its name")
			}
			return nil
		}
	}
	return config
}
