package cli

import "testing"

func TestTheProxyServesOnlyProofAndOnlyOnLoopback(t *testing.T) {
	enterNetwork(t)
	refuse(t, "proxy --network network.json --listen 127.0.0.1:0 --trust-node", "would prove nothing")
	refuse(t, "proxy --network network.json --listen 0.0.0.0:0 --trust-node", "give a loopback address")
}
