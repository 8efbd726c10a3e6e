package cli

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func run(t *testing.T, line string) (output string, code int) {
	var text bytes.Buffer
	code = Run(t.Context(), strings.Fields(line), &text, &text)
	return strings.TrimSpace(text.String()), code
}

func succeed(t *testing.T, line string) string {
	t.Helper()
	output, code := run(t, line)
	if code != 0 {
		t.Fatalf("%s: exit code %d: %s", line, code, output)
	}
	return output
}

func refuse(t *testing.T, line, why string) {
	t.Helper()
	if output, code := run(t, line); code != exitFailed || !strings.Contains(output, why) {
		t.Errorf("%s: want %q, got exit code %d: %s", line, why, code, output)
	}
}

// enterNetwork moves to an empty folder, and makes network.json there.
func enterNetwork(t *testing.T) (account string) {
	t.Chdir(t.TempDir())
	account = succeed(t, "keys new owner.key")
	succeed(t, "network init --account "+account+"=1000")
	return account
}

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	enterNetwork(t)
	t.Setenv("LARCHMONT_FEE_ACCOUNT", ledger.Address{7}.String())
	if err := home.WriteFile("h/node.toml", []byte("[engine]\ncache_mb = 1\npool_transfers = 1\nhashes_per_second = 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("LARCHMONT_ENGINE_POOL_TRANSFERS", "2")
	t.Setenv("LARCHMONT_ENGINE_HASHES_PER_SECOND", "2")
	cmd := engineCommand()
	if err := cmd.ParseFlags([]string{"--engine.hashes-per-second=3"}); err != nil {
		t.Fatal(err)
	}
	if err := readEnvironment(cmd.Flags()); err != nil {
		t.Fatal(err)
	}
	settings, err := readSettings(cmd, "h")
	if e := settings.Engine; err != nil || e.CacheMB != 1 || e.PoolTransfers != 2 || e.HashesPerSecond != 3 {
		t.Errorf("%+v, %v", e, err)
	}
}

func TestABadSettingIsNamedAndMakesNoHome(t *testing.T) {
	enterNetwork(t)
	for flag, why := range map[string]string{
		"api.listen=8420":             "api.listen",
		"api.listen=localhost:99999":  "api.listen",
		"api.memory-mb=1":             "api.memory_mb",
		"api.trusted-proxies=nginx":   "api.trusted_proxies",
		"engine.pool-transfers=0":     "engine.pool_transfers",
		"engine.cache-mb=lots":        "--engine.cache-mb",
		"engine.p2p.boot=example.org": "engine.p2p.boot",
		"consensus.p2p.listen=/tcp":   "consensus.p2p.listen",
		"history=-1h":                 "history",
		"history=6m":                  "history",
		"engine.hashes-per-second=1":  "fee_account",
		"log-level=loud":              "log_level",
		"fee-account=larch1typo":      "--fee-account",
	} {
		refuse(t, "node init --home h --network network.json --"+flag, why)
	}
	if _, err := os.Stat("h"); err == nil {
		t.Fatal("a home was made")
	}

	succeed(t, "node init --home h --network network.json")
	for text, why := range map[string]string{
		"histry = '1h'": "unknown setting", "[api]\nwaits_max = 'many'": "waits_max", "history = 'long'": "history",
		"[engine]\nhashes_per_second = 1": "fee_account",
	} {
		if err := os.WriteFile("h/node.toml", []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		refuse(t, "node --home h", why)
	}
}

func TestNothingOfValueIsOverwritten(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	refuse(t, "keys new owner.key", "never replaced")
	refuse(t, "network init --account "+account+"=1", "exists")
	refuse(t, "node init --home h --network network.json --log-level error", "a home already")
}

func TestAMistypedHomeIsNotTakenForTheDefaultNode(t *testing.T) {
	enterNetwork(t)
	for _, command := range []string{"status", "handoff status", "handoff plan --at 1h", "node address", "validator create", "validator status", "network install network.json"} {
		refuse(t, command+" --home typo", "no home at typo")
	}
}

func TestAStoppedNodeIsToldHowToStart(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	for _, command := range []string{"status", "handoff status"} {
		if output, code := run(t, command+" --home h"); code == 0 || !strings.HasSuffix(output, "`larchmont node --home h`") {
			t.Errorf("%s: exit code %d: %s", command, code, output)
		}
	}
}

func TestAValidatorIsNamedAsTheListShortensIt(t *testing.T) {
	secrets := []*bls.SecretKey{bls.GenerateKey(), bls.GenerateKey()}
	dir := home.Home(t.TempDir())
	if err := keystore.Save(dir.ValidatorDir(), secrets, "password", keystore.Cheap); err != nil {
		t.Fatal(err)
	}
	listed := func(key bls.PublicKey) string {
		return strings.Fields(strings.Split(tabulate([]admin.Validator{{Key: key}}), "\n")[1])[0]
	}
	own, stranger := secrets[1].PublicKey(), bls.GenerateKey().PublicKey()
	keys, err := parseValidators(dir, []string{listed(own), strings.TrimSuffix(listed(own), "…"), stranger.String()})
	if err != nil || !slices.Equal(keys, []bls.PublicKey{own, own, stranger}) {
		t.Errorf("%v, %v", keys, err)
	}
	for _, text := range []string{listed(stranger), own.String()[:4], ""} {
		if keys, err := parseValidators(dir, []string{text}); err == nil {
			t.Errorf("%q named %v", text, keys)
		}
	}
}

func TestAStoppedNodeIsGivenOnlyAFileThatItCouldFollow(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "node init --home h --network network.json --api.listen 127.0.0.1:1")
	succeed(t, "network init --out other.json --account "+account+"=1")
	refuse(t, "network install other.json --home h", "is for chain")

	if err := os.Link("network.json", "old.json"); err != nil {
		t.Fatal(err)
	}
	succeed(t, "network upgrade network.json")
	if output := succeed(t, "network install network.json --home h"); !strings.Contains(output, "not running") {
		t.Error(output)
	}
	refuse(t, "network install old.json --home h", "is older")
	if file, err := home.ReadNetwork("h/network.json"); err != nil || file.Handoff == nil {
		t.Errorf("%+v, %v", file, err)
	}
}

func TestSignersApartSignAFileAndHandItToOtherKeys(t *testing.T) {
	account := enterNetwork(t)
	key := map[string]string{}
	for _, name := range []string{"a", "b", "c", "d"} {
		key[name] = " --signer " + strings.TrimSpace(succeed(t, "keys new "+name+".key"))
	}
	succeed(t, "network init --out first.json --account "+account+"=1"+key["a"]+key["b"]+key["c"])
	refuse(t, "network sign first.json --key d.key", "not one of the network file's signers")
	if err := os.Link("first.json", "copy.json"); err != nil {
		t.Fatal(err)
	}
	succeed(t, "network sign first.json --key a.key")
	succeed(t, "network sign first.json --key a.key")
	refuse(t, "node init --home h --network first.json", "needs 2 of 3 keys, and has 1")
	succeed(t, "network sign copy.json --key b.key")
	refuse(t, "network sign first.json --from network.json", "not a copy")
	succeed(t, "network sign first.json --from copy.json")
	succeed(t, "node init --home h --network first.json --api.listen 127.0.0.1:1")

	succeed(t, "network signers first.json --out second.json --sign d.key"+key["d"])
	succeed(t, "network sign second.json --key a.key --previous first.json")
	refuse(t, "network install second.json --home h", "needs 2 of 3 keys, and has 1")
	succeed(t, "network sign second.json --key c.key --previous first.json")
	succeed(t, "network install second.json --home h")
	if shown := succeed(t, "network show h/network.json"); !strings.Contains(shown, "File 2-") {
		t.Error(shown)
	}
}

func TestAnOverrideThatNamesNothingDoesNotCallTheHandoffOff(t *testing.T) {
	refuse(t, "handoff override --home h --now=false", "names no block")
	refuse(t, "handoff override --home h --terminal "+strings.Repeat("0", 64), "names no block")
}

func TestEveryCommandAndFlagInTheRunbookExists(t *testing.T) {
	var text []byte
	for _, name := range []string{"runbook", "validators", "handoff-day", "troubleshooting", "launching"} {
		page, err := os.ReadFile("../../docs/" + name + ".md")
		if err != nil {
			t.Fatal(err)
		}
		text = append(text, page...)
	}
	lines := regexp.MustCompile("(?m)(?:^ *|`)larchmont ([^`#\n]+)").FindAllStringSubmatch(strings.ReplaceAll(string(text), "\\\n", ""), -1)
	if len(lines) < 20 {
		t.Fatalf("found only %d commands", len(lines))
	}
	for _, line := range lines {
		cmd, rest, err := rootCommand().Find(strings.Fields(line[1]))
		if err != nil || !cmd.Runnable() {
			t.Errorf("%s: no such command (%v)", line[1], err)
			continue
		}
		if cmd.HasSubCommands() && len(rest) > 0 && !strings.HasPrefix(rest[0], "--") { // `node` and `signer` are groups that run.
			t.Errorf("%s: no command %s", line[1], rest[0])
		}
		for _, word := range rest {
			if name, isFlag := strings.CutPrefix(word, "--"); isFlag && cmd.Flag(name) == nil {
				t.Errorf("%s: no flag %s", line[1], word)
			}
		}
	}
}

// `--validator "$KEY"` with KEY unset would stand for all the home's keys, and `--save "$FILE"` for a payment that
// is not safe to repeat.
func TestAnEmptyFlagIsNotTakenForItsDefault(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "node init --home h --network network.json --consensus.admin-listen=")
	for line, flag := range map[string]string{
		"validator exit --home h --key owner.key":        "validator",
		"validator deposit --home h --key owner.key":     "validator",
		"validator export --home h --out moved.json":     "validator",
		"handoff plan --home h --at 1h":                  "out",
		"network upgrade network.json":                   "out",
		"pay --key owner.key --amount 1 --to " + account: "save",
		"status": "home",
	} {
		refuse(t, line+" --"+flag+"=", "--"+flag+" is empty")
	}
	t.Setenv("LARCHMONT_VALIDATOR", "")
	refuse(t, "validator exit --home h --key owner.key", "--validator is empty")
}

// network.key lies beside network.json, so it is one wrong completion away.
func TestOutReplacesOnlyADraftOfTheSameChain(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "network init --out other.json --account "+account+"=1")
	succeed(t, "network upgrade network.json --out draft.json")
	succeed(t, "network upgrade network.json --out draft.json")
	for _, name := range []string{"owner.key", "network.key", "other.json"} {
		before, err := os.ReadFile(name)
		refuse(t, "network upgrade network.json --out "+name, "choose another --out")
		if after, _ := os.ReadFile(name); err != nil || !bytes.Equal(before, after) {
			t.Errorf("%s is gone (%v)", name, err)
		}
	}
}

// On the default settings a node would prune all but a week, and its fees would go to nobody.
func TestANodeDoesNotStartWithoutItsSettings(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json --history 90d")
	cutTo := func(bytes int64) func(string) error {
		return func(name string) error { return os.Truncate(name, bytes) }
	}
	for _, lose := range []func(string) error{cutTo(20), cutTo(0), os.Remove} { // It begins with a comment.
		if err := lose("h/node.toml"); err != nil {
			t.Fatal(err)
		}
		for _, command := range []string{"node", "engine", "consensus"} {
			ctx, cancel := context.WithCancel(t.Context())
			cancel() // One that does start ends at once.
			var output bytes.Buffer
			code := Run(ctx, []string{command, "--home", "h"}, &output, &output)
			if code != exitFailed || !strings.Contains(output.String(), "node.toml is missing or empty") {
				t.Errorf("%s: exit code %d: %s", command, code, &output)
			}
		}
	}
}
