package timeserver

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beevik/ntp"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var noon = time.Date(2031, 5, 6, 12, 0, 0, 0, time.UTC)

func start(t *testing.T) (*Server, network.TimeServer) {
	server, err := StartLocal(clock.NewFake(noon).Read)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	named, err := network.ParseTimeServers([]string{server.Name})
	if err != nil {
		t.Fatal(err)
	}
	return server, named[0]
}

func TestOnlyTheServerThatIsNamedIsBelieved(t *testing.T) {
	_, named := start(t)
	if told, err := Ask(t.Context(), named); err != nil || !told.Equal(noon) {
		t.Errorf("it said %v, %v", told, err)
	}
	named.Key[0]++
	if _, err := Ask(t.Context(), named); err == nil || !strings.Contains(err.Error(), "not the one in its name") {
		t.Errorf("with another key: %v", err)
	}
	if _, err := Ask(t.Context(), network.TimeServer{Address: named.Address}); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("with no authority's signature: %v", err)
	}
}

func TestAnAnswerThatWasChangedOnTheWayIsAnError(t *testing.T) {
	for want, change := range map[string]func([]byte) []byte{
		"authentication failed": func(answer []byte) []byte { answer[40]++; return answer },
		"missing":               func(answer []byte) []byte { return answer[:headerBytes] },
		"malformed": func(answer []byte) []byte {
			return append(answer[:headerBytes], numbers(fieldAuthenticator, 8, 0, 0)...)
		},
	} {
		server, named := start(t)
		address := server.packets.LocalAddr().String()
		server.packets.Close()
		path, err := net.ListenPacket("udp", address)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			request := make([]byte, packetBytesMax)
			if size, from, err := path.ReadFrom(request); err == nil {
				_, _ = path.WriteTo(change(server.answer(request[:size])), from)
			}
		}()
		if _, err := Ask(t.Context(), named); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		path.Close()
	}
}

func TestAServerThatGivesNoReferenceTimeIsBelievedUnlessItHasLostItsSource(t *testing.T) {
	const version4Server, leapNotInSync = 4<<3 | 4, 3 << 6
	for name, c := range map[string]struct {
		first, stratum byte
		want           error
	}{"sound": {version4Server, 2, nil}, "not in sync": {version4Server | leapNotInSync, 2, ntp.ErrInvalidLeapSecond}, "no stratum": {version4Server, 16, ntp.ErrInvalidStratum}} {
		server, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			request, stamp := make([]byte, packetBytesMax), binary.BigEndian.AppendUint64(nil, uint64(noon.Unix()+secondsFrom1900)<<32)
			if _, from, err := server.ReadFrom(request); err == nil {
				_, _ = server.WriteTo(slices.Concat([]byte{c.first, c.stratum}, make([]byte, 22), request[40:headerBytes], stamp, stamp), from)
			}
		}()
		answer, err := ntp.Query(server.LocalAddr().String())
		if server.Close(); err != nil {
			t.Fatal(err)
		}
		if err := validate(answer); !errors.Is(err, c.want) {
			t.Errorf("%s: want %v, got %v", name, c.want, err)
		}
	}
}

func TestTheServerIgnoresWhatIsNoRequest(t *testing.T) {
	server, _ := start(t)
	header := make([]byte, headerBytes)
	for _, packet := range [][]byte{nil, header, slices.Concat(header, numbers(fieldCookie, 0)), slices.Concat(header, numbers(fieldCookie, 52), header)} {
		if server.answer(packet) != nil {
			t.Errorf("it answered %x", packet)
		}
	}
}

func TestOverHalfOfTheServersMustSayThatATimeHasCome(t *testing.T) {
	const dead, unknown = 99, -99
	for _, c := range []struct {
		hoursAhead []int
		want       int
	}{
		{nil, unknown}, {[]int{0}, 0}, {[]int{0, dead}, unknown}, {[]int{0, 5}, 0}, {[]int{5, dead, dead}, unknown},
		{[]int{0, 5, dead}, 0}, {[]int{-5, 0, 0}, 0}, {[]int{5, 0, 0}, 0}, {[]int{5, 5, 0, 0}, 0}, {[]int{5, 5, 0}, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			var servers []network.TimeServer
			for _, hours := range c.hoursAhead {
				servers = append(servers, network.TimeServer{Address: strconv.Itoa(hours)})
			}
			poll := Run(t.Context(), func(_ context.Context, server network.TimeServer) (time.Time, error) {
				hours, _ := strconv.Atoi(server.Address)
				if hours == dead {
					time.Sleep(askTimeout)
					return time.Time{}, errors.New("no answer")
				}
				return time.Now().Add(time.Duration(hours) * time.Hour), nil
			}, servers, func(Poll) {})
			reached, known := poll.Reached()
			if known != (c.want != unknown) || known && time.Until(reached) != time.Duration(c.want)*time.Hour {
				t.Errorf("%v gave %v, %t", c.hoursAhead, time.Until(reached), known)
			}
		})
	}
}
