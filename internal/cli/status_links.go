package cli

import "github.com/larchmont-pay/larchmont/protocol/rest"

// describeLinks is empty if the node does not know its congestion control.
func describeLinks(peers *rest.PeerCensus) string {
	switch peers.CongestionControl {
	case "":
		return ""
	case "bbr":
		return "TCP with bbr"
	}
	return "TCP with " + peers.CongestionControl + "; bbr copes better with loss, but the kernel refuses it (docs/network.md#lost-packets)"
}
