package cli

import (
	"encoding/json"
	"os"
	"testing"
)

func TestAnImportTellsAScriptThatAStoppedNodeDoesNotVote(t *testing.T) {
	enterHome(t, "")
	noErrors(t, os.WriteFile("password", []byte("a long password\n"), 0o600))
	succeed(t, "validator create --home h")
	succeed(t, "validator export --home h --out moved.json --password-file password")
	output := succeed(t, "validator import moved.json --home h --password-file password --json")
	var answer map[string]any
	if err := json.Unmarshal([]byte(output), &answer); err != nil || answer["voting"] != false {
		t.Errorf("it said %s", output)
	}
}
