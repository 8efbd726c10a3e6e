package rehearse

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	system "github.com/larchmont-pay/larchmont/internal/platform/process"
)

// child is an [Instance] that is a real process.
type child struct {
	cmd    *exec.Cmd
	orders io.Writer // Nil unless it is faulty.
	ended  chan struct{}
}

// startChild runs a command. A faulty one takes orders and gives evidence.
func startChild(command []string, isFaulty bool, on cores, program Program) (Instance, error) {
	if on.yields {
		command = append([]string{"nice"}, command...) // It becomes the command, so the process id is the node's.
	}
	var orders io.Writer
	var evidence io.Reader
	spec := system.Spec{Program: command[0], Args: command[1:], Env: []string{fmt.Sprint("GOMAXPROCS=", on.count)}, Output: program.Log}
	spec.Prepare = func(cmd *exec.Cmd) (err error) {
		orders, evidence, err = system.Pipes(cmd)
		return err
	}
	c := &child{ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, not the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var err error
		if on.own != nil { // The child inherits the thread's cores.
			all := ownCores()
			defer func() { _ = confineThread(all) }()
			err = confineThread(on.own)
		}
		if err == nil {
			c.cmd, err = system.Start(context.Background(), spec)
		}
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
