package rehearse

import "github.com/larchmont-pay/larchmont/internal/platform/timeserver"

// startTimeServer gives a node a server of its own on loopback, which no fault cuts it off from. The name is the same
// each time that a host joins the run. On a stage only the name is used, and the node is told the virtual time.
func (r *run) startTimeServer(n *node) error {
	address := r.layout.private(n.Index, timePort)
	if n.timeServer = address; r.Stage != nil {
		return nil
	}
	start := func() error {
		server, err := timeserver.Start(address, r.plan.Secret("time server", n.Index), nil)
		if err == nil {
			n.timeServer, r.timeServers = server.Name, append(r.timeServers, server)
		}
		return err
	}
	if r.TCP != "" {
		return r.hosts.inside(address, start)
	}
	return start()
}
