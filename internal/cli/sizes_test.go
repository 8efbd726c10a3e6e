package cli

import "testing"

// In bytes the first wraps round to 0.3 GB, which would prune nearly all history.
func TestASizeThatWouldWrapRoundIsRefused(t *testing.T) {
	enterNetwork(t)
	for flag, why := range map[string]string{
		"history-gb=18446744074":                 "history_gb",
		"api.memory-mb=8796093022208":            "api.memory_mb",
		"engine.cache-mb=8796093022208":          "engine.cache_mb",
		"engine.pool-transfers=8796093022208":    "engine.pool_transfers",
		"engine.serve-mbit-s=18446744073710":     "engine.serve_mbit_s",
		"engine.serve-mbit-s-max=18446744073710": "engine.serve_mbit_s_max",
	} {
		refuse(t, "node init --home h --network network.json --"+flag, why)
	}
}

func TestAVastNumberThatCannotWrapRoundIsTaken(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json --api.requests-per-second=9223372036854775807"+
		" --engine.serve-mbit-s=99999999999 --engine.pool-transfers=99999999999")
}
