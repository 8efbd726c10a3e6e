package cli

import (
	"os"
	"strings"
	"testing"
)

func TestFilesThatWouldTakeMuchMemoryAreRefusedFirst(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "large", "{"+strings.Repeat(" ", 3<<20)+"}")
	refuse(t, "keys show large", "too large")
	refuse(t, "receipt verify large --network network.json", "too large")

	writeFile(t, "hollow", `{"signatures":[`+strings.Repeat("{},", 100_000)+"{}]}")
	refuse(t, "network show hollow", "too many entries")

	writeFile(t, "chosen", "open sesame")
	succeed(t, "keys encrypt network.key --password-file chosen")
	locked, err := os.ReadFile("network.key")
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, "network.key", strings.NewReplacer(`"n": 262144`, `"n": 2`, `"r": 8`, `"r": 65536`).Replace(string(locked)))
	refuse(t, "network sign network.json --key network.key --password-file chosen", "cost is out of range")
}
