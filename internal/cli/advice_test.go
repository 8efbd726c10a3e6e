package cli

import (
	"strings"
	"testing"
)

func TestAWrongSetOfFlagsIsToldWhatToGive(t *testing.T) {
	account := enterNetwork(t)
	for line, advice := range map[string]string{
		"refund sale.json --key owner.key --amount 3":            "--amount and --reference go together, so add --reference",
		"request new --amount 1 --every month --to " + account:   "--biller, --every and --periods go together, so add --biller and --periods",
		"pay --amount 1 --to " + account:                         "give --key or --save",
		"handoff override --home h":                              "give --now, --terminal, --threshold or --deserted",
		"network init --balances b --account " + account + "=10": "give one of --account and --balances, and none of the others",
	} {
		refuse(t, line, advice)
	}
}

func TestAnAmountWithDecimalsIsToldToNameItsUnit(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "network init --out lar.json --unit LAR --decimals 2 --signer "+account+" --account "+account+"=1")
	refuse(t, "request new --network lar.json --amount 12.50 --to "+account, `write it like "12.50 LAR"`)
}

// No node runs yet, so there is none to install it on.
func TestTheFirstNetworkFileIsForMakingHomes(t *testing.T) {
	account := enterNetwork(t)
	first := succeed(t, "network init --out first.json --signer "+account+" --account "+account+"=1")
	signed := succeed(t, "network sign first.json --key owner.key")
	if !strings.Contains(signed, "node init") || strings.Contains(first+signed, "network install") {
		t.Errorf("the first file: %s\n%s", first, signed)
	}
	if later := succeed(t, "network upgrade network.json"); !strings.Contains(later, "network install") {
		t.Errorf("a later file: %s", later)
	}
}

func TestStatusOnASignersNodeIsNotToldToRunItself(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home node --network network.json --signer.listen 127.0.0.1:0 --signer.id "+strings.Repeat("01", 32))
	refuse(t, "validator status --home node", "so name each with --validator and its whole key")
}
