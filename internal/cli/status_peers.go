package cli

import "github.com/larchmont-pay/larchmont/protocol/rest"

func describePeers(line func(label, format string, args ...any), peers *rest.PeerCensus) {
	line("peers", "%d, of which %d on the old rules", peers.Total, peers.OldRules)
	switch peers.CongestionControl {
	case "":
	case "bbr":
		line("tcp", "bbr on connections that lose packets")
	default:
		line("tcp", "%s; bbr copes better with loss, but the kernel refuses it (docs/runbook.md#peers)", peers.CongestionControl)
	}
	if peers.DatagramLinks > 0 {
		line("udp", "open on %d connections, and in use against loss on %d", peers.DatagramLinks, peers.ProtectedLinks)
	} else if peers.Total > 0 && peers.CongestionControl != "" {
		line("udp", "reaches no peer, so lost packets delay this node more (docs/runbook.md#peers)")
	}
}
