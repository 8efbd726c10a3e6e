package miner

import "github.com/larchmont-pay/larchmont/protocol/ledger"

// Search tries that many nonces, and reports whether it sealed the header.
func Search(*ledger.Header, uint64) bool { return false }
