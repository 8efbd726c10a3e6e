package cli

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAnImportTellsAScriptThatAStoppedNodeDoesNotVote(t *testing.T) {
	enterHome(t, "")
	noErrors(t, os.WriteFile("password", []byte("a long password\n"), 0o600),
		keystore.Save("moved", []*bls.SecretKey{bls.GenerateKey()}, "a long password", keystore.Cheap))
	output := succeed(t, "validator import moved --home h --password-file password --json")
	var answer map[string]any
	if err := json.Unmarshal([]byte(output), &answer); err != nil || answer["voting"] != false {
		t.Errorf("it said %s", output)
	}
}
