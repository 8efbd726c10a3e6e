package timeserver

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	siv "github.com/secure-io/siv-go"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
)

// These are from RFC 8915, sections 4.1 and 5.7, and RFC 5905.
const (
	critical                                     = 0x8000
	recordEnd, recordProtocol, recordAlgorithm   = 0, 1, 4
	recordCookie, recordPort                     = 5, 7
	fieldID, fieldCookie, fieldAuthenticator     = 0x0104, 0x0204, 0x0404
	algorithmSIV, keyBytes, nonceBytes           = 15, 32, 16
	headerBytes, packetBytesMax, secondsFrom1900 = 48, 2048, 2_208_988_800
)

// A Server tells the time of one clock to the nodes of a devnet, a rehearsal or a test. It has just enough of the
// protocol for [Ask], and no limits on its clients, so it is not for the internet.
type Server struct {
	// Name is what a network file or a node's settings call it.
	Name string

	clock   clock.Clock
	keys    net.Listener
	packets net.PacketConn
	tasks   sync.WaitGroup
	// cookieKey makes a cipher for each use, since one is not safe for two goroutines.
	cookieKey []byte
}

// Start listens on an address, whose port may be 0. The same seed gives the same key, and so with one address the same name.
func Start(address string, seed [32]byte, told clock.Clock) (*Server, error) {
	key := ed25519.NewKeyFromSeed(seed[:])
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	public, publicErr := x509.MarshalPKIXPublicKey(key.Public())
	s := &Server{clock: told, cookieKey: randomBytes(keyBytes)}
	if err = errors.Join(err, publicErr); err == nil {
		s.keys, err = tls.Listen("tcp", address, &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			MinVersion:   tls.VersionTLS13, NextProtos: []string{"ntske/1"},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("start a time server: %w", err)
	}
	if s.packets, err = net.ListenUDP("udp", &net.UDPAddr{IP: s.keys.Addr().(*net.TCPAddr).IP}); err != nil {
		return nil, errors.Join(err, s.keys.Close())
	}
	s.Name = fmt.Sprintf("%s#%x", s.keys.Addr(), sha256.Sum256(public))
	s.tasks.Go(s.serveKeys)
	s.tasks.Go(s.serveTime)
	return s, nil
}

// StartLocal listens on a free port of loopback, with a new key.
func StartLocal(told clock.Clock) (*Server, error) {
	return Start("127.0.0.1:0", [32]byte(randomBytes(32)), told)
}

// Close stops the server.
func (s *Server) Close() {
	s.keys.Close()
	s.packets.Close()
	s.tasks.Wait()
}

func (s *Server) serveKeys() {
	for {
		conn, err := s.keys.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			s.tasks.Go(func() {
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(askTimeout))
				_ = s.exchangeKeys(conn.(*tls.Conn)) // The client reports it.
			})
		}
	}
}

// exchangeKeys offers the one algorithm that every client has. Its cookie is both keys, sealed.
func (s *Server) exchangeKeys(conn *tls.Conn) error {
	for record := (struct{ Kind, Bytes uint16 }{Kind: recordProtocol}); record.Kind&^critical != recordEnd; {
		if err := binary.Read(conn, binary.BigEndian, &record); err != nil {
			return err
		}
		if _, err := io.CopyN(io.Discard, conn, int64(record.Bytes)); err != nil {
			return err
		}
	}
	var keys []byte
	state := conn.ConnectionState()
	for direction := range byte(2) {
		key, err := state.ExportKeyingMaterial("EXPORTER-network-time-security", []byte{0, 0, 0, algorithmSIV, direction}, keyBytes)
		if err != nil {
			return err
		}
		keys = append(keys, key...)
	}
	record := func(kind int, body []byte) []byte { return append(numbers(kind, len(body)), body...) }
	_, err := conn.Write(slices.Concat(
		record(critical|recordProtocol, numbers(0)), record(recordAlgorithm, numbers(algorithmSIV)),
		record(recordPort, numbers(s.packets.LocalAddr().(*net.UDPAddr).Port)),
		record(recordCookie, newCipher(s.cookieKey).Seal(nil, nil, aligned(keys), nil)), record(critical|recordEnd, nil)))
	return err
}

func (s *Server) serveTime() {
	for packet := make([]byte, packetBytesMax); ; {
		size, from, err := s.packets.ReadFrom(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if answer := s.answer(packet[:size]); answer != nil {
			_, _ = s.packets.WriteTo(answer, from) // The client asks again.
		}
	}
}

// answer is nil unless the request has a cookie of this server's.
func (s *Server) answer(request []byte) []byte {
	fields := make(map[uint16][]byte)
	for rest := request[min(headerBytes, len(request)):]; len(rest) >= 4; {
		size := int(binary.BigEndian.Uint16(rest[2:]))
		if size < 4 || size > len(rest) {
			return nil
		}
		fields[binary.BigEndian.Uint16(rest)], rest = rest[4:size], rest[size:]
	}
	keys, err := newCipher(s.cookieKey).Open(nil, nil, aligned(fields[fieldCookie]), nil)
	if err != nil {
		return nil
	}
	now := s.clock.Now()
	stamp := binary.BigEndian.AppendUint64(nil, uint64(now.Unix()+secondsFrom1900)<<32|uint64(now.Nanosecond())<<32/1e9)
	field := func(kind int, body []byte) []byte { return append(numbers(kind, 4+len(body)), body...) }
	const version4Server, stratum = 4<<3 | 4, 1
	answer := slices.Concat([]byte{version4Server, stratum}, make([]byte, 14), stamp, request[40:headerBytes], stamp, stamp, field(fieldID, fields[fieldID]))
	nonce := randomBytes(nonceBytes)
	sealed := newCipher(keys[keyBytes:]).Seal(nil, nonce, aligned(field(fieldCookie, fields[fieldCookie])), aligned(answer))
	return append(answer, field(fieldAuthenticator, slices.Concat(numbers(len(nonce), len(sealed)), nonce, sealed))...)
}

func newCipher(key []byte) cipher.AEAD {
	aead, err := siv.NewCMAC(aligned(key))
	if err != nil {
		panic(err) // Every key has the right size.
	}
	return aead
}

// aligned copies data to the start of a large allocation, since the cipher's assembly needs a multiple of 16.
func aligned(data []byte) []byte { return append(make([]byte, 0, packetBytesMax), data...) }

func randomBytes(size int) []byte {
	data := aligned(make([]byte, size))
	_, _ = rand.Read(data) // It cannot fail.
	return data
}

func numbers(values ...int) (data []byte) {
	for _, value := range values {
		data = binary.BigEndian.AppendUint16(data, uint16(value))
	}
	return data
}
