package link

import (
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"github.com/larchmont-pay/larchmont/internal/platform/ports"
)

func TestAFleetsRuleHoldsInItsCarrierAndItsBitesComeBack(t *testing.T) {
	target := must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	var claim ports.Claim
	defer claim.Release()
	socks := (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: must(claim.Take(1))}).String()

	ordersOut, ordersIn := io.Pipe()
	receiptsOut, receiptsIn := io.Pipe()
	c := &carrier{orders: ordersIn, receipts: json.NewDecoder(receiptsOut)}
	f := &Fleet{carriers: []*carrier{c}, stopping: make(chan struct{}), onLoss: func(err error) { t.Error(err) }}
	f.running.Go(func() {
		if err := Carry(t.Context(), ordersOut, receiptsIn); err != nil {
			t.Error(err)
		}
	})
	defer f.Stop()
	must(c.ask(Layout{
		Nodes: map[string]int{"elsewhere": 0, target.Addr().String(): 1}, Proxies: []Proxy{{socks, 0, Engine}},
		BitsPerSecond: 20e6, LinesFile: filepath.Join(t.TempDir(), "lines"),
	}))
	near := must(must(proxy.SOCKS5("tcp", socks, nil, proxy.Direct)).Dial("tcp", target.Addr().String()))
	far := must(target.Accept())

	cut := &Rule{Targets: map[int]bool{1: true}, Layers: Engine, OneWay: true}
	lift := f.Impose(cut)
	if arrives(near, far, 200*time.Millisecond) || !arrives(far, near, time.Minute) {
		t.Fatal("the target should be heard, and hear nothing")
	}
	if lift(); !arrives(near, far, time.Minute) || cut.Bites() == 0 {
		t.Errorf("after %d bites the link did not heal", cut.Bites())
	}
}

func TestCarriersQueueBehindEachOtherOnANodesLine(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "lines"), time.Now()
	one, other := must(mapLines(path, 3)), must(mapLines(path, 3))
	first, second := one[2].down.book(now, 948, 8000), other[2].down.book(now, 948, 8000)
	if second.Sub(first) != time.Second || !other[2].up.book(now, 948, 8000).Equal(first) {
		t.Errorf("the second packet passed %v after the first", second.Sub(first))
	}
}
