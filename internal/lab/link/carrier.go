package link

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sync/errgroup"
)

// Layout describes the links of one host.
type Layout struct {
	Seed   uint64
	Delays Range
	// Nodes tells which node listens at each host:port that may be dialled.
	Nodes map[string]int
	// Links have either Proxies, which carry streams, or Hosts, whose packets are carried.
	Proxies []Proxy
	Hosts   []Host
	// BitsPerSecond, if not zero, limits each node. LinesFile is then where carriers share their queues.
	BitsPerSecond uint64
	LinesFile     string
	// Remote has the address of a proxy of each limited node that is on another host.
	Remote map[int]string
}

func (l Layout) network() *Network {
	return NewNetwork(l.Seed, l.Delays, func(address string) (int, bool) {
		node, known := l.Nodes[address]
		return node, known
	})
}

// Proxy is where one process of a node dials through.
type Proxy struct {
	Listen string
	Node   int
	Layer  Layer
}

// order imposes a rule or, with none, lifts the one that was imposed under its ID.
type order struct {
	ID   int
	Rule *Rule
}

// receipt answers the layout, and then each order once it is in force.
type receipt struct{ Bites int64 }

// Carry is the work of one process of a Fleet. It returns when its orders end.
func Carry(ctx context.Context, orders io.Reader, receipts io.Writer) error {
	in, out := json.NewDecoder(orders), json.NewEncoder(receipts)
	var layout Layout
	if err := in.Decode(&layout); err != nil {
		return fmt.Errorf("read the links' layout: %w", err)
	}
	n := layout.network()
	if n.bitsPerSecond = layout.BitsPerSecond; n.limited() {
		var err error
		n.remote = layout.Remote
		if n.lines, err = mapLines(layout.LinesFile, len(layout.Nodes)); err != nil {
			return fmt.Errorf("share the nodes' lines: %w", err)
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	servers, ctx := errgroup.WithContext(ctx)
	w, err := openWire(n, layout.Hosts)
	if err != nil {
		return err
	}
	servers.Go(func() error { w.run(ctx); return nil })
	for _, p := range layout.Proxies {
		listener, err := net.Listen("tcp", p.Listen)
		if err != nil {
			return err
		}
		servers.Go(func() error { return n.Serve(ctx, listener, p.Node, p.Layer) })
	}
	obeyed := make(chan error, 1)
	go func() {
		obeyed <- n.obey(in, out)
		stop()
	}()
	if err := servers.Wait(); err != nil {
		return err
	}
	select {
	case err := <-obeyed:
		return err
	default:
		return ctx.Err()
	}
}

func (n *Network) obey(in *json.Decoder, out *json.Encoder) error {
	lifts := map[int]func() receipt{}
	for answer := (receipt{}); ; {
		var o order
		if err := out.Encode(answer); err != nil {
			return err
		}
		if err := in.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read an order: %w", err)
		}
		if answer = (receipt{}); o.Rule != nil {
			lift := n.Impose(o.Rule)
			lifts[o.ID] = func() receipt { lift(); return receipt{o.Rule.Bites()} }
		} else if lift := lifts[o.ID]; lift != nil {
			answer = lift()
			delete(lifts, o.ID)
		}
	}
}

// mapLines puts the lines in memory that all carriers share, since a node's connections are
// spread among them. A line is one atomic word, so this needs no lock. The mapping is never undone.
func mapLines(path string, nodesMax int) ([]lines, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size := nodesMax * int(unsafe.Sizeof(lines{}))
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*lines)(unsafe.Pointer(unsafe.SliceData(memory))), nodesMax), nil
}
