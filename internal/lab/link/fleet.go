package link

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/platform/process"
)

// proxiesPerCarrier keeps a carrier far below the usual limits on open files, at about a
// hundred for each proxy, and within the one core that it is given.
const proxiesPerCarrier = 32

// Fleet is a Network spread over processes. Each connection takes two of its carrier's
// open files, and those of 200 nodes are more than one process may have.
type Fleet struct {
	mu       sync.Mutex // Serialises orders.
	carriers []*carrier
	ordered  int
	stopping chan struct{}
	running  sync.WaitGroup
	onLoss   func(error)
}

type carrier struct {
	pid      int
	orders   io.WriteCloser
	receipts *json.Decoder
}

// StartFleet returns once every proxy listens. The command must run Carry on its standard
// input and output, and so ends when this process does. onLoss hears of a carrier that fails later.
func StartFleet(command []string, layout Layout, onLoss func(error)) (*Fleet, error) {
	f := &Fleet{stopping: make(chan struct{}), onLoss: onLoss}
	shares := slices.Collect(slices.Chunk(layout.Proxies, proxiesPerCarrier))
	if len(layout.Hosts) > 0 { // A device can be open in only one process.
		shares = [][]Proxy{nil}
	}
	for _, share := range shares {
		part := layout
		part.Proxies = share
		if err := f.start(command, part); err != nil {
			f.Stop()
			return nil, fmt.Errorf("start a carrier of links: %w", err)
		}
	}
	return f, nil
}

func (f *Fleet) start(command []string, layout Layout) error {
	var orders io.WriteCloser
	var receipts io.Reader
	cmd, err := process.Start(context.Background(), process.Spec{
		// With more threads, each small message would wake one to look for work that is not there.
		Env:     []string{fmt.Sprint("GOMAXPROCS=", max(1, threadsFor(len(layout.Hosts))))},
		Program: command[0], Args: command[1:], Output: os.Stderr,
		Prepare: func(cmd *exec.Cmd) (err error) {
			orders, receipts, err = process.Pipes(cmd)
			return err
		},
	})
	if err != nil {
		return err
	}
	c := &carrier{pid: cmd.Process.Pid, orders: orders, receipts: json.NewDecoder(receipts)}
	f.carriers = append(f.carriers, c)
	f.running.Go(func() {
		_ = cmd.Wait() // Its state says more than its error.
		select {
		case <-f.stopping:
		default:
			f.onLoss(fmt.Errorf("a carrier of links ended (%s)", cmd.ProcessState))
		}
	})
	_, err = c.ask(layout)
	return err
}

func (c *carrier) ask(request any) (r receipt, err error) {
	if err := json.NewEncoder(c.orders).Encode(request); err != nil {
		return r, err
	}
	err = c.receipts.Decode(&r)
	return r, err
}

// Impose is Network.Impose on every carrier. The rule's bites are counted once it is lifted.
func (f *Fleet) Impose(r *Rule) (lift func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ordered++
	id := f.ordered
	f.tellAll(order{ID: id, Rule: r})
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		r.bites.Add(f.tellAll(order{ID: id}))
	}
}

func (f *Fleet) tellAll(o order) (bites int64) {
	for _, c := range f.carriers {
		answer, err := c.ask(o)
		if err != nil {
			f.onLoss(fmt.Errorf("a carrier of links took no order: %w", err))
		}
		bites += answer.Bites
	}
	return bites
}

// PIDs names the carriers' processes.
func (f *Fleet) PIDs() (pids []int) {
	for _, c := range f.carriers {
		pids = append(pids, c.pid)
	}
	return pids
}

// Stop returns once every carrier has gone.
func (f *Fleet) Stop() {
	close(f.stopping)
	for _, c := range f.carriers {
		_ = c.orders.Close()
	}
	f.running.Wait()
}
