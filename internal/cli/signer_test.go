package cli

import (
	"os"
	"strings"
	"testing"
)

func TestASignersSettingsAreCheckedAndOthersHomesHaveNone(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	if settings, err := os.ReadFile("h/node.toml"); err != nil || strings.Contains(string(settings), "[signer]") {
		t.Errorf("the first release could not read its settings: %v", err)
	}
	id := succeed(t, "signer id --home h")
	if again := succeed(t, "signer id --home h"); again != id {
		t.Errorf("the id was %s, and is %s", id, again)
	}
	refuse(t, "signer --home h", "set signer.nodes")
	refuse(t, "signer --home h --signer.nodes 127.0.0.1:1", "want ID@HOST:PORT")
	refuse(t, "consensus --home h --signer.listen 127.0.0.1:0", "go together")
	refuse(t, "consensus --home h --signer.nodes "+id+"@127.0.0.1:1", "run `larchmont signer`")
}

// To start a node in a signer's home would stop the signer, and a key made in a node's home would never sign.
func TestCommandsGiveNoAdviceThatUndoesASigner(t *testing.T) {
	enterNetwork(t)
	id := strings.Repeat("01", 32)
	succeed(t, "node init --home signer --network network.json --signer.nodes "+id+"@127.0.0.1:1")
	succeed(t, "node init --home node --network network.json --signer.listen 127.0.0.1:0 --signer.id "+id)
	refuse(t, "status --home signer", "ask one of its nodes")
	refuse(t, "validator list --home node", "name each with --validator")
	succeed(t, "node init --home by-flags --network network.json")
	succeed(t, "signer id --home by-flags")
	refuse(t, "validator status --home by-flags", "in the signer's home")
}

func TestANodesCommandsInASignersHomeNameARemedyThatWorks(t *testing.T) {
	enterNetwork(t)
	id := strings.Repeat("01", 32)
	succeed(t, "keys new staker.key")
	succeed(t, "node init --home signer --network network.json --signer.nodes "+id+"@127.0.0.1:1")
	succeed(t, "node init --home node --network network.json --signer.listen 127.0.0.1:0 --signer.id "+id)
	for command, remedy := range map[string]string{
		"validator list --home node":                                      "`larchmont validator status`",
		"node trust --home signer --era 1":                                "in its nodes' homes",
		"validator deposit --home signer --key staker.key":                "give --owner",
		"validator exit --home signer --key staker.key --validator " + id: "ask one of its nodes",
	} {
		t.Run(command, func(t *testing.T) { refuse(t, command, remedy) })
	}
	if said := succeed(t, "network install network.json --home signer"); !strings.Contains(said, "signer's home") {
		t.Errorf("install says: %s", said)
	}
}
