package sockets

import (
	"errors"
	"net"
	"net/netip"
	"testing"
)

func TestADatagramComesWithItsSendersAddressUntilTheSocketIsClosed(t *testing.T) {
	listen := func() (PacketConn, netip.AddrPort) {
		socket, err := new(system).ListenUDP(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	near, nearAddress := listen()
	far, farAddress := listen()
	into := make([]byte, 100)
	for _, text := range []string{"a probe", ""} {
		go func() { _, _ = far.WriteToUDPAddrPort([]byte(text), nearAddress) }()
		if size, from, err := near.ReadFromUDPAddrPort(into); err != nil || string(into[:size]) != text || from != farAddress {
			t.Errorf("%s sent %q, and there came %q from %s, with %v", farAddress, text, into[:size], from, err)
		}
	}
	if _, err := far.WriteToUDPAddrPort(make([]byte, 1<<16), nearAddress); err == nil {
		t.Error("a datagram that is too long was taken")
	}
	go near.Close()
	if _, _, err := near.ReadFromUDPAddrPort(into); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed socket said %v", err)
	}
}
