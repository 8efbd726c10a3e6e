package network

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Predecessor is a chain whose balances this one took over, by an export. What that chain paid up to Block is in
// those balances, and nothing later is.
type Predecessor struct {
	ChainID wire.Hash  `json:"chain_id"`
	Block   ledger.Ref `json:"block"`
}

func (p Predecessor) String() string {
	return fmt.Sprintf("chain %s at block %d %s", p.ChainID, p.Block.Height, p.Block.Hash)
}
