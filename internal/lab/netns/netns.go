// Package netns makes Linux network namespaces, each with one address and one device whose packets a program carries.
// A process in one runs on the kernel's own TCP, and reaches nothing but what that program lets it.
//
// It needs root, and the commands ip and nsenter. A namespace has no name, so none outlasts its maker and its processes.
package netns

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
)

const (
	// MTU is the largest packet, as on Ethernet.
	MTU    = 1500
	device = "wire"
)

// A Namespace is the path at which any process can open it.
type Namespace string

// New makes a namespace whose connections begin with the given congestion control. With "-only" after its name, a
// program cannot ask for another. The namespace lasts until release is called.
func New(address netip.Addr, congestion string) (_ Namespace, release func(), _ error) {
	file, err := create()
	if err != nil {
		return "", nil, fmt.Errorf("make a network namespace, which takes Linux and root: %w", err)
	}
	n, release := Namespace(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())), func() { _ = file.Close() }
	choice := []string{congestion}
	if name, locked := strings.CutSuffix(congestion, "-only"); locked {
		choice = []string{"lock", name}
	}
	steps := [][]string{
		{"link", "set", "lo", "up"},
		{"tuntap", "add", "dev", device, "mode", "tun"},
		// The queue is long, so that packets are lost only where the scenario says.
		{"link", "set", device, "up", "mtu", fmt.Sprint(MTU), "txqueuelen", "20000"},
		{"address", "add", address.String(), "dev", device},
		slices.Concat([]string{"route", "add", "default", "dev", device, "congctl"}, choice),
	}
	for _, step := range steps {
		command := n.Command(append([]string{"ip"}, step...))
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			release()
			return "", nil, fmt.Errorf("ip %s: %w: %s", strings.Join(step, " "), err, strings.TrimSpace(string(output)))
		}
	}
	return n, release, nil
}

// Command returns one that becomes the given command inside the namespace, and so has its process id.
func (n Namespace) Command(command []string) []string {
	return append([]string{"nsenter", "--net=" + string(n), "--"}, command...)
}
