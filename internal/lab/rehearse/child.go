package rehearse

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	system "github.com/larchmont-pay/larchmont/internal/platform/process"
)

// childProcs is what a small machine has. More would make dozens of runtimes fight over one.
const childProcs = "GOMAXPROCS=2"

// child is an [Instance] that is a real process.
type child struct {
	cmd    *exec.Cmd
	orders io.Writer // Nil unless it is faulty.
	ended  chan struct{}
}

// startChild runs a command. A faulty one takes orders and gives evidence.
func startChild(command []string, isFaulty bool, program Program) (Instance, error) {
	c := &child{cmd: exec.Command(command[0], command[1:]...), ended: make(chan struct{})}
	c.cmd.Stderr, c.cmd.Env, c.cmd.SysProcAttr = program.Log, append(os.Environ(), childProcs), system.ChildAttributes()
	orders, ordersErr := c.cmd.StdinPipe()
	evidence, evidenceErr := c.cmd.StdoutPipe()
	if err := errors.Join(ordersErr, evidenceErr); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, not the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := c.cmd.Start()
		if started <- err; err != nil {
			return
		}
		defer close(c.ended)
		for lines := json.NewDecoder(evidence); isFaulty; {
			var e faulty.Evidence
			if lines.Decode(&e) != nil {
				break
			}
			program.OnEvidence(e)
		}
		_, _ = io.Copy(io.Discard, evidence)
		_ = c.cmd.Wait() // Its state says more than its error.
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	if isFaulty {
		c.orders = orders
	}
	c.Order(program.Orders)
	return c, nil
}

func (c *child) Order(orders []faulty.Order) {
	if c.orders != nil {
		_ = json.NewEncoder(c.orders).Encode(orders) // If it has just died, its next life is told.
	}
}

func (c *child) Signal(s syscall.Signal) bool { return c.cmd.Process.Signal(s) == nil }

func (c *child) PID() int { return c.cmd.Process.Pid }

func (c *child) Wait() (how string, cpu time.Duration) {
	<-c.ended
	state := c.cmd.ProcessState
	return state.String(), state.UserTime() + state.SystemTime()
}
