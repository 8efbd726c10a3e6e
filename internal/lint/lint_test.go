// Package lint holds the tree to its architecture. It has only tests.
package lint

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	root   = "../.."
	module = "github.com/larchmont-pay/larchmont/"
	// testHosts counts as a test. The node may not import it, and it may use the lab's sockets in memory.
	testHosts = "internal/platform/p2p/p2ptest"
)

// rules say that nothing under a folder may import what begins with any of the prefixes.
var rules = []struct {
	why       string
	folders   []string
	forbidden []string
}{
	{"the layers meet only in engineapi", []string{"internal/execution"}, []string{"internal/consensus"}},
	{"the layers meet only in engineapi", []string{"internal/consensus"}, []string{"internal/execution"}},
	{
		"what both layers stand on knows neither",
		[]string{"internal/engineapi", "internal/handoff", "internal/platform", "internal/readiness", "internal/compactblock", "internal/backup", "internal/compat"},
		[]string{"internal/consensus", "internal/execution"},
	},
	{"merchants import these from outside", []string{"protocol", "client"}, []string{"internal"}},
	{
		"the node holds no attacker, load or fault",
		[]string{"cmd/larchmont", "internal/cli", "internal/consensus", "internal/devnet", "internal/execution", "internal/operator", "internal/platform", "internal/compactblock"},
		[]string{"internal/lab", testHosts},
	},
	{
		"the checker must not inherit the node's mistakes",
		[]string{"internal/lab/check", "internal/lab/record"},
		[]string{"protocol", "client", "internal/consensus", "internal/execution", "internal/handoff", "github.com/oasisprotocol/curve25519-voi"},
	},
	{
		"a pure core has no clock, socket, disk, randomness or goroutine",
		[]string{
			"internal/consensus/core", "internal/consensus/pacemaker", "internal/consensus/startup",
			"internal/consensus/registry", "internal/consensus/aggregation/directory",
			"internal/execution/headers", "internal/execution/txgossip/plumtree", "internal/handoff",
			"internal/execution/chain/blocktree", "internal/execution/catchup/planner", "internal/readiness",
		},
		[]string{"time", "net", "os", "context", "sync", "math/rand", "crypto/rand", "log", "internal/platform", "internal/engineapi"},
	},
	{
		"the engine client's planner is pure too, but speaks in the engine API's types",
		[]string{"internal/consensus/engineclient/planner"},
		[]string{"time", "net", "os", "context", "sync", "math/rand", "crypto/rand", "log", "internal/platform"},
	},
	{
		"so is the planner of the consensus layer's catch-up, which speaks of peers and draws lots from a given source",
		[]string{"internal/consensus/catchup/planner"},
		[]string{"time", "net", "os", "context", "sync", "crypto/rand", "log", "internal/consensus/driver"},
	},
	{
		"the vote router is pure too, but draws lots from a seed that it is given",
		[]string{"internal/consensus/aggregation/route"},
		[]string{"time", "net", "os", "context", "sync", "crypto/rand", "log", "internal/platform", "internal/engineapi"},
	},
}

func under(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return path == prefix || strings.HasPrefix(path, prefix+"/") })
}

func TestImportsFollowTheArchitecture(t *testing.T) {
	for _, rule := range rules {
		for _, folder := range rule.folders {
			imports := importsUnder(t, folder)
			if len(imports) == 0 {
				t.Errorf("there is no code under %s; update the rules", folder)
			}
			for file, paths := range imports {
				for _, path := range paths {
					if under(strings.TrimPrefix(path, module), rule.forbidden) {
						t.Errorf("%s imports %s: %s", file, path, rule.why)
					}
				}
			}
		}
	}
}

func importsUnder(t *testing.T, folder string) map[string][]string {
	t.Helper()
	imports := map[string][]string{}
	err := filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") ||
			filepath.Dir(path) == filepath.Join(root, testHosts) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			imports[path] = append(imports[path], imported)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return imports
}
