package p2p

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

var (
	// ErrBusy is a host's answer to a request over its limits. Ask another, or
	// ask later. A handler may return it too.
	ErrBusy = errors.New("peer is busy")
	// ErrRefused is the answer to a request whose handler failed otherwise.
	ErrRefused = errors.New("peer refused the request")
)

// IsCutOff reports whether a request failed because the host reset its answer, and kept the connection. An honest one
// does that when another asker has the better claim to the place, so it means much the same as [ErrBusy].
func IsCutOff(err error) bool {
	reset, found := errors.AsType[*network.StreamError](err)
	return found && reset.Remote
}

const (
	// requestTimeout bounds a whole exchange, at both ends.
	requestTimeout = 30 * time.Second
	// Each patientBytesPerSecond of a patient service's answer add a second to that.
	patientBytesPerSecond = 32 << 10
	// Any other answer goes on for longer only if it has come at steadyBytesPerSecond. The largest block needs that.
	steadyBytesPerSecond = 192 << 10
	// requestArrivesWithin keeps a slow sender from sitting on a stream.
	requestArrivesWithin = 10 * time.Second
	// yieldWithin is how long an answer that has lost its place may go on being written.
	yieldWithin = time.Second
	// placesMin is the fewest places that a service has. A subnet yields its only place after half a minute at
	// the soonest, so as many subnets as there are places can make every newcomer wait that long.
	placesMin = 8
)

// The first byte of a response.
const (
	statusOK byte = iota
	statusBusy
	statusRefused
)

// ServiceConfig describes a request-and-response protocol.
type ServiceConfig struct {
	Name             string // With a version, such as "blocks/1".
	RequestBytesMax  int
	ResponseBytesMax int
	// PerSecond and Burst limit the requests of each peer, and of each subnet's transient hosts together. Defaults:
	// 20, 40.
	PerSecond float64
	Burst     int
	// ConcurrentMax limits the requests being answered, from all callers
	// together. One with more than its share may have Handle's context ended. Default: 64; at least 8.
	ConcurrentMax int
	// Urgent says that votes may wait for the answers, so that a peer gets the first few unpaced.
	Urgent bool
	// UrgentIf, unless nil, says the same of some requests.
	UrgentIf func(request []byte) bool
	// Patient gives an answer more time for as long as it keeps coming, since a narrow line may be shared by many.
	// A caller should then ask others too, or one slow peer could hold it for minutes.
	Patient bool
	// Handle answers one request. Calls are concurrent.
	Handle func(ctx context.Context, from PeerID, request []byte) ([]byte, error)
}

// A Service answers requests, and makes them of the same service elsewhere.
type Service struct {
	host       *Host
	config     ServiceConfig
	allowances *fairshare.Rates[payer]
	places     *fairshare.Places[Subnet]
	// turnedAway has the size of each subnet's last answer, if there was no room to send it.
	turnedAway *lru.Cache[Subnet, int]
	count      messageCounters
}

// Serve registers a service. Call it before Run.
func (h *Host) Serve(config ServiceConfig) *Service {
	s := &Service{
		host:       h,
		config:     config,
		allowances: fairshare.NewRates[payer](cmp.Or(config.PerSecond, 20), cmp.Or(config.Burst, 40)),
		places:     fairshare.NewPlaces[Subnet](max(cmp.Or(config.ConcurrentMax, 64), placesMin)),
		count:      h.metrics.countersFor(config.Name),
	}
	s.turnedAway, _ = lru.New[Subnet, int](turnsMax) // It fails only for a size below 1.
	h.libp2p.SetStreamHandler(h.protocol(config.Name), s.answer)
	return s
}

// Request asks one host, dialling it if need be. On an open connection it takes
// one round trip.
func (s *Service) Request(ctx context.Context, to PeerID, request []byte) ([]byte, error) {
	return s.RequestCounting(ctx, to, request, new(Arrival))
}

// An Arrival is how much of an answer has come.
type Arrival struct {
	// Size is what the sender has announced, and zero until it has.
	Bytes, Size atomic.Int64
	// SizeMax, unless zero, lowers the service's limit for a caller that knows what it has asked for.
	SizeMax int
}

// DiscardedBytes counts what has come for streams that were closed. All of an answer may be on its way when its request is dropped.
func (h *Host) DiscardedBytes() int64 { return h.discarded.Load() }

// RequestCounting is Request for a caller that must tell a slow answer from none.
func (s *Service) RequestCounting(ctx context.Context, to PeerID, request []byte, arrived *Arrival) ([]byte, error) {
	if len(request) > s.config.RequestBytesMax {
		return nil, fmt.Errorf("%s: a request of %d bytes, where the limit is %d", s.config.Name, len(request), s.config.RequestBytesMax)
	}
	if tap := s.host.tap.Load(); tap != nil {
		(*tap)(request, func(other []byte) {
			go func() {
				ctx, cancel := context.WithTimeout(s.host.life, requestArrivesWithin)
				defer cancel()
				_, _ = s.exchange(ctx, to, other, new(Arrival))
			}()
		})
	}
	ctx, cancel := s.withTimeout(ctx, &arrived.Bytes)
	defer cancel()
	response, err := s.exchange(ctx, to, request, arrived)
	if err != nil {
		s.host.banIfMisbehaved(to, err)
		return nil, fmt.Errorf("%s from %s: %w", s.config.Name, to, cmp.Or(context.Cause(ctx), err))
	}
	return response, nil
}

// withTimeout bounds an exchange, in which so many bytes of the answer have moved.
func (s *Service) withTimeout(ctx context.Context, moved *atomic.Int64) (context.Context, context.CancelFunc) {
	allowed := func(bytes int64) time.Duration {
		if s.config.Patient {
			return requestTimeout + time.Duration(bytes/patientBytesPerSecond)*time.Second
		}
		return max(requestTimeout, time.Duration(bytes/steadyBytesPerSecond)*time.Second)
	}
	if allowed(int64(s.config.ResponseBytesMax)) == requestTimeout {
		return context.WithTimeout(ctx, requestTimeout)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		began := time.Now()
		for left := requestTimeout; left > 0 && await.Sleep(ctx, left); {
			left = allowed(moved.Load()) - time.Since(began)
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

func (s *Service) exchange(ctx context.Context, to PeerID, request []byte, arrived *Arrival) ([]byte, error) {
	stream, err := s.host.open(ctx, to, s.host.protocol(s.config.Name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Close() }()
	stop := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	defer stop()

	s.count.sent.Inc()
	if _, err := stream.Write(appendFrame(nil, request)); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(countingReader{stream, &arrived.Bytes})
	status, err := reader.ReadByte()
	switch {
	case err != nil:
		return nil, err
	case status == statusOK:
		if header, err := reader.Peek(frameHeaderBytes); err == nil {
			arrived.Size.Store(int64(1 + frameHeaderBytes + frameSize(header)))
		}
		return readFrame(reader, min(cmp.Or(arrived.SizeMax, s.config.ResponseBytesMax), s.config.ResponseBytesMax))
	case status == statusBusy:
		return nil, ErrBusy
	default:
		return nil, ErrRefused
	}
}

func (s *Service) answer(stream network.Stream) {
	defer func() { _ = stream.Close() }()
	from := stream.Conn().RemotePeer()
	var sent atomic.Int64
	ctx, cancel := s.withTimeout(s.host.life, &sent)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	defer stop()

	_ = stream.SetReadDeadline(time.Now().Add(requestArrivesWithin))
	request, err := readFrame(stream, s.config.RequestBytesMax)
	if err != nil || !s.host.handlers.enter(ctx) {
		s.host.banIfMisbehaved(from, err)
		return
	}
	defer s.host.handlers.leave()
	seated, yield := context.WithCancel(ctx)
	defer yield()
	caller := s.host.remoteOn(stream.Conn())
	var leave func()
	wasteful := s.config.ResponseBytesMax > 4*bulkSliceBytes && s.host.wastesAnswers(caller.Subnet)
	urgent := caller.IsPeer && (s.config.Urgent || s.config.UrgentIf != nil && s.config.UrgentIf(request))
	if !wasteful && (urgent || !s.awaitsRoom(caller)) && s.allowances.Of(caller.payer()).Allow() {
		leave = s.places.Take(fairshare.Claimant[Subnet]{Party: caller.Subnet, Favoured: caller.IsPeer}, yield)
	}
	if leave == nil {
		s.count.dropped.Inc()
		_, _ = stream.Write([]byte{statusBusy})
		return
	}
	// The place is held until the response is written, to bound its memory too.
	defer leave()
	s.count.received.Inc()
	s.host.touch(from)

	response := s.respond(seated, from, request)
	if seated.Err() != nil {
		response = []byte{statusBusy}
	}
	// A caller that does not read must not keep its successor waiting.
	stopHurrying := context.AfterFunc(seated, func() { _ = stream.SetWriteDeadline(time.Now().Add(yieldWithin)) })
	defer stopHurrying()
	s.turnedAway.Remove(caller.Subnet)
	if err = s.host.writeAnswer(seated, stream, caller, response, urgent, &sent); errors.Is(err, ErrBusy) {
		s.turnedAway.Add(caller.Subnet, len(response))
		_, err = stream.Write([]byte{statusBusy})
	}
	if err != nil {
		_ = stream.Reset()
	}
}

// awaitsRoom reports whether a caller's last answer was turned away, and there is still no room for one of that size.
// Another would be made in vain, and count as wasted. A crowd that asked again would soon all be barred from an idle server.
func (s *Service) awaitsRoom(caller Remote) bool {
	bytes, found := s.turnedAway.Get(caller.Subnet)
	if !found {
		return false
	}
	outflow, now := s.host.outflows.of(caller), time.Now()
	return !outflow.wouldAdmit(now, caller.Subnet, bytes, outflow.budget(now, caller.Subnet, bytes, s.host.bulk))
}

func (s *Service) respond(ctx context.Context, from PeerID, request []byte) []byte {
	response, err := s.config.Handle(ctx, from, request)
	if err == nil && len(response) > s.config.ResponseBytesMax {
		err = fmt.Errorf("a response of %d bytes, where the limit is %d", len(response), s.config.ResponseBytesMax)
		s.host.log.Error("withheld an oversized response", "service", s.config.Name, "error", err)
	}
	switch {
	case err == nil:
		return appendFrame([]byte{statusOK}, response)
	case errors.Is(err, ErrBusy):
		return []byte{statusBusy}
	default:
		s.host.banIfMisbehaved(from, err)
		return []byte{statusRefused}
	}
}
