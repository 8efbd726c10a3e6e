package rehearse

import (
	"io"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// A Stage stands in for this machine's processes and sockets. Package sim/network has one in virtual time.
type Stage interface {
	// Address is the IP address of a node. Strangers are numbered after the nodes.
	Address(node int) string
	// Connect comes before anything is started. It returns the links, and the lab's own sockets.
	Connect(link.Layout) (Links, sockets.Network)
	Start(Program) Instance
}

// Links carry the nodes' connections to their peers.
type Links interface {
	Impose(*link.Rule) (lift func())
	// PIDs names the processes that do so.
	PIDs() []int
	Stop()
}

// A Program is one part of a node, or else a fault's strangers.
type Program struct {
	Node      int
	Home      home.Home
	Part      home.Part
	Strangers *strangers.Config

	// Orders are in force from its first moment.
	Orders     []faulty.Order
	OnEvidence func(faulty.Evidence)
	Log        io.Writer
}

// An Instance is a program that has been started. Only Wait may block.
type Instance interface {
	// Order replaces the orders in force.
	Order([]faulty.Order)
	// Signal takes SIGKILL, SIGSTOP or SIGCONT, and reports whether it was there to take it.
	Signal(syscall.Signal) bool
	// PID is zero unless it is a process of its own, whose cost can be measured.
	PID() int
	// Wait returns once it has ended, and has given all its evidence.
	Wait() (how string, cpu time.Duration)
}
