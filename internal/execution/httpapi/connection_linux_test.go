package httpapi

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// dialNarrowly returns a client whose kernel takes only a few kilobytes that it has not read.
func (n *node) dialNarrowly() *socket {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	return n.dialWith(&dialer)
}

// queuedBytes is what the kernel holds for the clients of a port, on sockets that have been closed too.
func (n *node) queuedBytes(port int) (sum int) {
	table, err := os.ReadFile("/proc/net/tcp")
	n.check(err)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); fields[1] == fmt.Sprintf("0100007F:%04X", port) {
			queued, err := strconv.ParseInt(fields[4][:8], 16, 64)
			n.check(err)
			sum += int(queued)
		}
	}
	return sum
}

func TestAnswersThatAreNeverReadDoNotPileUpInTheKernel(t *testing.T) {
	const budgetMB = 1
	for _, headers := range []string{"", "Connection: close\r\n"} {
		n := stakedNode(t, func(o *options) { o.limits.MemoryMB = budgetMB })
		var port int
		for range 40 { // Each answer is some 90 kB.
			s := n.dialNarrowly().send(requestText("GET", "/openapi.json", headers))
			_, _ = s.reader.Peek(1) // It may have been closed to make room.
			port = s.RemoteAddr().(*net.TCPAddr).Port
		}
		n.eventually("the kernel holds less than the budget", func() bool { return n.queuedBytes(port) <= budgetMB<<20 })
	}
}

func TestAClientThatReadsSlowlyGetsAllOfItsLastAnswer(t *testing.T) {
	n := stakedNode(t, nil)
	s := n.dialNarrowly().send(requestText("GET", "/openapi.json", "Connection: close\r\n"))
	s.want("GET", 200, true)
}
