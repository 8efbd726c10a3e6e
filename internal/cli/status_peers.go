package cli

import "github.com/larchmont-pay/larchmont/protocol/rest"

func describePeers(line func(label, format string, args ...any), peers *rest.PeerCensus) {
	line("peers", "%d, of which %d on the old rules", peers.Total, peers.OldRules)
	switch peers.CongestionControl {
	case "":
	case "bbr":
		line("tcp", "bbr")
	default:
		line("tcp", "%s; bbr copes better with loss, but the kernel refuses it (docs/network.md#lost-packets)", peers.CongestionControl)
	}
}
