package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchmont-pay/larchmont/internal/lab/netns"
)

func TestTheKernelsTCPCrossesTheWireInSmallPacketsAndRepairsLoss(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("it needs the command ip")
	}
	must := func(err error) {
		if t.Helper(); errors.Is(err, os.ErrPermission) {
			t.Skip("it needs root")
		} else if err != nil {
			t.Fatal(err)
		}
	}
	var hosts []Host
	for node := range 2 {
		namespace, release, err := netns.New(addressOf(node), "reno") // The one that every kernel has.
		must(err)
		defer release()
		hosts = append(hosts, Host{namespace, addressOf(node), enginePort, consensusPort})
	}
	n := NewNetwork(1, Range{time.Millisecond, time.Millisecond}, nil)
	loss := &Rule{Targets: map[int]bool{1: true}, Layers: Engine, Loss: 0.02}
	n.Impose(loss)
	w, err := openWire(n, hosts)
	must(err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { w.run(ctx); close(stopped) }()
	defer func() { stop(); <-stopped }()

	address := &net.TCPAddr{IP: addressOf(1).AsSlice(), Port: enginePort}
	var listener *net.TCPListener
	var near *net.TCPConn
	must(hosts[1].Namespace.Do(func() (err error) { listener, err = net.ListenTCP("tcp", address); return err }))
	defer listener.Close()
	must(hosts[0].Namespace.Do(func() (err error) { near, err = net.DialTCP("tcp", nil, address); return err }))
	defer near.Close()
	sent := make([]byte, 2<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = near.Write(sent); _ = near.CloseWrite() }()
	far, err := listener.Accept()
	must(err)
	defer far.Close()
	got, err := io.ReadAll(far)
	must(err)

	raw, err := near.SyscallConn()
	must(err)
	var info *unix.TCPInfo
	var congestion string
	must(raw.Control(func(fd uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		congestion, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	must(err)
	if !bytes.Equal(got, sent) || congestion != "reno" || info.Pmtu != netns.MTU || info.Total_retrans == 0 || loss.Bites() == 0 {
		t.Fatalf("%d bytes came under %s in packets of %d, of which %d were lost and %d resent", len(got), congestion, info.Pmtu, loss.Bites(), info.Total_retrans)
	}
}
