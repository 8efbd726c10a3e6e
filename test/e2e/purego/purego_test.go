//go:build e2e

// Package purego holds the Go client to building, and checking receipts, with no C compiler.
package purego

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestTheClientAndItsReceiptsWorkWithoutCgo(t *testing.T) {
	t.Parallel()
	run := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir, cmd.Env = "../../..", append(os.Environ(), "CGO_ENABLED=0")
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %s: %v\n%s", args[0], err, output)
		}
		return string(output)
	}
	run("build", "./client", "./protocol/...")
	output := run("test", "-v", "./protocol/bls", "./protocol/receipt")
	for _, test := range []string{"TestTheIdentityIsNeitherAKeyNorASignatureOfNobody", "TestAClientJudgesTheVectorsRightly"} {
		if !strings.Contains(output, "--- PASS: "+test) {
			t.Errorf("%s did not run:\n%s", test, output)
		}
	}
}
