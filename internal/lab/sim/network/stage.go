package network

import (
	"context"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// One way, on the connections that the scenario's delays do not cover.
const (
	localDelay    = 100 * time.Microsecond
	merchantDelay = time.Millisecond
	// strangerDelay is less than any honest node's. It also bounds how often a stranger can ask, and so what it costs.
	strangerDelay = 20 * time.Millisecond
)

// crashesPerSlot keeps a crash well within the slot that the checker allows a fault for reaching its targets.
const crashesPerSlot = 5

// stage runs a rehearsal's processes as goroutines, on a network in memory.
type stage struct {
	scenario *scenario.Scenario
	memory   *link.Memory
	lab      *link.Plug
	// wrapEngine is [Options.WrapEngine].
	wrapEngine func(engineapi.Engine, int) engineapi.Engine
}

// Address puts each node in a network group of its own, and the strangers in the few subnets that they are allowed.
func (s *stage) Address(node int) string { return s.address(node).String() }

func (s *stage) address(node int) netip.Addr {
	if seat := node - s.scenario.Network.Nodes; seat >= 0 {
		return strangers.Address(seat)
	}
	return netip.AddrFrom4([4]byte{byte(40 + node>>8), byte(node), 0, 1})
}

func (s *stage) Connect(layout link.Layout) (rehearse.Links, sockets.Network) {
	s.memory = link.NewMemory(layout)
	s.lab = s.memory.Plug(link.Owner{Address: netip.AddrFrom4([4]byte{127, 0, 0, 1}), Delay: merchantDelay})
	return s, s.lab
}

func (s *stage) Impose(rule *link.Rule) (lift func()) { return s.memory.Impose(rule) }
func (s *stage) PIDs() []int                          { return nil }
func (s *stage) Stop()                                { s.lab.Unplug() }

func (s *stage) Start(program rehearse.Program) rehearse.Instance {
	if program.Strangers != nil {
		return s.startStrangers(program)
	}
	owner := link.Owner{Address: s.address(program.Node), Node: program.Node, Layer: link.Engine, Delay: localDelay}
	if program.Part == home.ConsensusPart {
		owner.Layer = link.Consensus
	}
	plug := s.memory.Plug(owner)
	config := faulty.GuestConfig{
		Home: program.Home, Part: program.Part, Sockets: plug, Unplug: plug.Unplug,
		CrashWithin: s.scenario.Network.Slot.Duration / crashesPerSlot,
		Orders:      program.Orders, OnEvidence: program.OnEvidence, Log: program.Log,
	}
	if s.wrapEngine != nil {
		config.WrapEngine = func(engine engineapi.Engine) engineapi.Engine { return s.wrapEngine(engine, program.Node) }
	}
	return guest{plug: plug, Guest: faulty.StartGuest(config)}
}

// guest is one part of a node.
type guest struct {
	*faulty.Guest
	plug *link.Plug
}

func (guest) PID() int { return 0 }

// Signal cannot stop goroutines. A paused guest is cut off from everyone instead, its node's other part included.
func (g guest) Signal(signal syscall.Signal) bool {
	switch signal {
	case syscall.SIGSTOP:
		g.plug.Freeze()
	case syscall.SIGCONT:
		g.plug.Thaw()
	default:
		g.Kill()
	}
	return true
}

func (g guest) Wait() (how string, cpu time.Duration) { return fmt.Sprint(g.Guest.Wait()), 0 }

// mob is one fault's strangers.
type mob struct {
	stop  context.CancelFunc
	ended chan error
}

func (s *stage) startStrangers(program rehearse.Program) mob {
	ctx, stop := context.WithCancel(context.Background())
	config, plugs := *program.Strangers, map[int]*link.Plug{}
	for _, seat := range config.Seats {
		plug := s.memory.Plug(link.Owner{Address: strangers.Address(seat.Number), Delay: strangerDelay})
		plugs[seat.Number] = plug
		context.AfterFunc(ctx, plug.Unplug)
	}
	config.SocketsOf = func(seat int) sockets.Network { return plugs[seat] }
	m := mob{stop: stop, ended: make(chan error, 1)}
	go func() {
		defer stop()
		m.ended <- strangers.Run(ctx, config, func(deed strangers.Deed) {
			program.OnEvidence(faulty.Evidence{Node: deed.Node, What: deed.What, Count: deed.Count})
		})
	}()
	return m
}

func (mob) PID() int             { return 0 }
func (mob) Order([]faulty.Order) {}

func (m mob) Signal(syscall.Signal) bool {
	m.stop()
	return true
}

func (m mob) Wait() (how string, cpu time.Duration) { return fmt.Sprint(<-m.ended), 0 }
