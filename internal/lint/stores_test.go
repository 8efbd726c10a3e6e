package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

const guardedStores = "internal/platform/disk"

var (
	opensPebble = regexp.MustCompile(`\bpebble\.Open\b|\w "github.com/cockroachdb/pebble/v2"`)
	skipsCount  = regexp.MustCompile(`\.Commit\((pebble\.|nil)|\.Apply\(\w+, pebble\.`)
	writesFile  = regexp.MustCompile(`\bos\.(WriteFile|Create|CreateTemp|OpenFile)\(|\bvfs\.WriteCategory`)
)

// ownFiles are the packages that write files by themselves, each with what keeps damage from passing unnoticed.
// Others use [disk.Open], or home.WriteFile for a small file that is replaced whole.
var ownFiles = map[string]string{
	"client":                          "what it saves is signed, and verified when it is used",
	"internal/backup":                 "it copies a store's files, which the store checks",
	"internal/balances":               "a checksum on each scratch file",
	"internal/cli":                    "it writes output, such as a backup",
	"internal/consensus/aggregation":  "a checksum",
	"internal/consensus/signing":      "the record has a checksum, marks are empty, and the log is only for audit",
	"internal/execution/archive/runs": "a checksum on each page, and the guarded store lists the files",
	"internal/execution/chain/query":  "a checksum",
	"internal/execution/mempool":      "a checksum on each record",
	"internal/execution/rowstore":     "checksums, and the guarded store lists the files",
	"internal/execution/sparecopy":    "a checksum on each record",
	"internal/merchant/payroll":       "a verdict must name a saved transfer by its hash, and one that cannot be read is proved again",
	"internal/platform/home":          "it is home.WriteFile",
	"internal/platform/keystore":      "the checksum of EIP-2335",
	"internal/platform/process":       "it writes only logs",
	"internal/platform/program":       "it writes only a setting of the kernel, and stores nothing",
}

func TestNoStoreBypassesTheDiskGuards(t *testing.T) {
	for _, folder := range []string{"client", "cmd/larchmont", "internal", "protocol"} {
		for file := range importsUnder(t, folder) {
			pkg, _ := filepath.Rel(root, filepath.Dir(file))
			text, err := os.ReadFile(file)
			switch {
			case err != nil:
				t.Fatal(err)
			case under(pkg, []string{guardedStores}):
			case opensPebble.Match(text):
				t.Errorf("%s opens Pebble, or renames it; alone it can lose rows in silence, so use disk.Open", file)
			case skipsCount.Match(text):
				t.Errorf("%s commits a batch that is not counted, so its loss would not be noticed; use disk.DB.Commit", file)
			case writesFile.Match(text) && ownFiles[pkg] == "" && !under(pkg, []string{"internal/lab"}):
				t.Errorf("%s writes a file by itself; use disk.Open or home.WriteFile, or say in ownFiles how damage is noticed", file)
			}
		}
	}
}
