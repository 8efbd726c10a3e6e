package home

import (
	"fmt"
	"net"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Signer puts the validators' keys in a process of their own, so that a standby node can take over without being slashed.
// It is off because it takes a second machine to gain anything, and the signer can fail too. Turn it on for a stake that must
// not wait for a node's repair (journal/one-signer-many-nodes.md).
type Signer struct {
	Listen string    `toml:"listen,omitempty" comment:"On a node whose keys are with a signer: the address at which that calls it."`
	ID     wire.Hash `toml:"id,omitzero" comment:"On such a node: the signer's id, which larchmont signer id prints in its home."`
	Nodes  []string  `toml:"nodes,omitempty" comment:"On a signer: the nodes to serve, each as ID@HOST:PORT."`
}

// IsSigners reports whether the home's settings make it a signer's, in which no node runs.
func (h Home) IsSigners() bool {
	settings, _ := h.ReadSettings()
	return len(settings.Signer.Nodes) > 0
}

// A SignerNode is one of a signer's nodes.
type SignerNode struct {
	ID      wire.Hash
	Address string
}

// ParseNodes parses Nodes.
func (s Signer) ParseNodes() (nodes []SignerNode, _ error) {
	for _, text := range s.Nodes {
		id, address, _ := strings.Cut(strings.TrimSpace(text), "@")
		node := SignerNode{Address: address}
		if _, _, err := net.SplitHostPort(address); err != nil || node.ID.UnmarshalText([]byte(id)) != nil {
			return nil, fmt.Errorf("signer.nodes has %q; want ID@HOST:PORT, with the id that `larchmont signer id` prints in that node's home", text)
		}
		for _, other := range nodes {
			if other.Address == address {
				return nil, fmt.Errorf("signer.nodes has %s twice", address)
			}
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// SignerEraFile is where a signer keeps the newest validator set that it has verified.
func (h Home) SignerEraFile() string { return h.path("signer-era") }
