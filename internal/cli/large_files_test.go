package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestWebhooksTakeAFileOfFortyThousandMerchants(t *testing.T) {
	const merchants = 40_000
	var text strings.Builder
	for i := range merchants {
		fmt.Fprintf(&text, `{"account": "%s", "url": "https://shop%d.example/paid", "secret": "whsec_%044d"}`+"\n", ledger.Address{1, byte(i), byte(i >> 8)}, i, i)
	}
	path := filepath.Join(t.TempDir(), "accounts")
	if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if all, err := readSubscriptions(path); len(all) != merchants {
		t.Fatalf("it took %d: %v", len(all), err)
	}
}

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
