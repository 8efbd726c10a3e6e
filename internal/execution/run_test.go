package execution

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var payerKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))

func testNetwork() *network.File {
	return networktest.Sign(&network.File{Genesis: network.Genesis{
		TimeMs: uint64(time.Now().UnixMilli()), Difficulty: 100, BlockTimeMs: 100, MinFee: 1,
		Accounts: []network.Account{{Address: ledger.AddressOf(payerKey), Balance: 1000}},
	}})
}

func testConfig(t *testing.T, file *network.File) Config {
	config := Config{Home: home.Home(t.TempDir()), Settings: home.DefaultSettings(), Logger: slog.New(slog.DiscardHandler)}
	config.Sockets = p2ptest.Sockets()
	config.Settings.API.Listen, config.Settings.FeeAccount = "127.0.0.1:0", ledger.Address{0xFE}
	config.Settings.Engine.P2P = home.P2P{Listen: "/ip4/127.0.0.1/tcp/0", Peers: 4, TestNetwork: true}
	if err := home.WriteNetwork(config.Home.NetworkFile(), file); err != nil {
		t.Fatal(err)
	}
	return config
}

// running is an engine in this process, found as an operator would find it: by its log.
type running struct {
	t                *testing.T
	url, peerAddress string
	stop             func()

	mu  sync.Mutex
	log bytes.Buffer
}

func (r *running) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.Write(line)
}

func start(t *testing.T, config Config) *running {
	r := &running{t: t}
	config.Logger = slog.New(slog.NewTextHandler(r, nil))
	ctx, cancel := context.WithCancel(t.Context())
	var process sync.WaitGroup
	process.Go(func() {
		if err := Run(ctx, config); err != nil {
			t.Errorf("the engine ended with: %v", err)
		}
	})
	r.stop = func() { cancel(); process.Wait() }
	t.Cleanup(r.stop)
	started := r.awaitLog(`url=(\S+) .* peer_address=(\S+)`)
	r.url, r.peerAddress = started[1], started[2]
	return r
}

func (r *running) await(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.stop()
			r.t.Fatalf("never happened: %s\n%s", what, &r.log)
		}
	}
}

func (r *running) awaitLog(pattern string) (groups []string) {
	r.t.Helper()
	r.await(pattern, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		groups = regexp.MustCompile(pattern).FindStringSubmatch(r.log.String())
		return groups != nil
	})
	return groups
}

func call[T any](r *running, method, path string, body any) (answer T) {
	encoded, _ := json.Marshal(body)
	request, _ := http.NewRequestWithContext(r.t.Context(), method, r.url+path, bytes.NewReader(encoded))
	request.Close = true
	transport := &http.Transport{DialContext: sockets.OrSystem(p2ptest.Sockets()).DialContext}
	response, err := transport.RoundTrip(request)
	if err != nil {
		r.t.Fatal(err)
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&answer) // A refusal leaves the zero value.
	return answer
}

func (r *running) report() rest.Handoff {
	return call[rest.Handoff](r, http.MethodGet, "/v1/handoff", nil)
}

func TestAMistakeInTheSetupIsNamedWithItsRemedy(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	for want, spoil := range map[string]func(*Config){
		"api.listen: the port": func(c *Config) { c.Settings.API.Listen = taken.Addr().String() },
		"opens the engine API": func(c *Config) { _ = os.Symlink("/", filepath.Dir(c.Home.EngineSocket())) },
		"in use by another":    func(c *Config) { release, _ := c.Home.Lock(home.EnginePart); t.Cleanup(release) },
		"no network file":      func(c *Config) { _ = os.Remove(c.Home.NetworkFile()) },
		"not a network file":   func(c *Config) { _ = os.WriteFile(c.Home.NetworkFile(), []byte("{"), 0o600) },
	} {
		config := testConfig(t, testNetwork())
		spoil(&config)
		if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		if _, err := os.Stat(config.Home.DataDir(home.EnginePart)); err == nil {
			t.Errorf("%s: chain data was written", want)
		}
	}
}

func TestAMinerWithNoFeeAccountIsRefusedOnlyUntilTheHandoffIsSettled(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config := ordinaryConfig(t, oldNetwork())
		unpaid := config
		unpaid.Settings.Engine.HashesPerSecond, unpaid.Settings.FeeAccount = 1000, ledger.Address{}
		if err := unpaid.Settings.Check(); err != nil {
			t.Fatalf("it is refused before its store is read: %v", err)
		}
		for _, phase := range []handoff.Phase{handoff.PhaseWork, handoff.PhaseHandoff} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			err := Run(ctx, unpaid)
			if cancel(); err == nil || !strings.Contains(err.Error(), "fee_account") {
				t.Fatalf("in phase %s: %v", phase, err)
			}
			e := steer(t, config)
			if got := e.chain.Status().Phase; got != phase {
				t.Fatalf("the phase is %s, want %s", got, phase)
			}
			grow(1, 1000, e)
			e.stop()
		}
		if now := start(t, unpaid).report(); now.Phase != rest.PhaseStaked || now.Mining {
			t.Errorf("phase %s, mining %t", now.Phase, now.Mining)
		}
	})
}

func TestAStoreRefusesAnotherChainsFile(t *testing.T) {
	file := testNetwork()
	config := testConfig(t, file)
	if err := BuildGenesis(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	file.Genesis.MinFee++
	if err := home.WriteNetwork(config.Home.NetworkFile(), file); err != nil {
		t.Fatal(err)
	}
	if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "use the right file") {
		t.Error(err)
	}
}

func TestATransferOutlivesARestartAndIsMinedElsewhereUntilTheThresholdIsArmed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := testNetwork()
		tillConfig, minerConfig := testConfig(t, file), testConfig(t, file)
		idle := start(t, testConfig(t, file))
		tillConfig.Settings.Engine.P2P.Boot = []string{idle.peerAddress}
		till := start(t, tillConfig)
		transfer := ledger.Transfer{Payee: ledger.Address{1}, Amount: 5, Fee: 1, ExpiresAtMs: file.Genesis.TimeMs + 600_000}
		id := transfer.Sign(file.ChainID(), payerKey)
		till.await("the transfer is taken", func() bool {
			return call[rest.TransferStatus](till, http.MethodPost, "/v1/transfers", transfer).Status == rest.Pending
		})
		idle.stop()
		till.stop()

		till = start(t, tillConfig)
		minerConfig.Settings.Engine.HashesPerSecond, minerConfig.Settings.Engine.P2P.Boot = 1000, []string{till.peerAddress}
		miner := start(t, minerConfig)
		till.await("the transfer is included", func() bool {
			return call[rest.TransferStatus](till, http.MethodGet, "/v1/transfers/"+id.String(), nil).Status == rest.Included
		})

		file.Handoff = &network.Handoff{Threshold: miner.report().Work.TotalWork + 1000}
		if err := home.WriteNetwork(minerConfig.Home.NetworkFile(), networktest.Sign(file)); err != nil {
			t.Fatal(err)
		}
		miner.await("mining ends", func() bool { now := miner.report(); return now.Terminal != nil && !now.Mining })
	})
}

func TestALegacyNodeRestartedWhileCutOffStillPassesOnWhatItMined(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := testNetwork()
		config := testConfig(t, file)
		config.Settings.Engine.HashesPerSecond = 1000
		neighbour := start(t, testConfig(t, file))
		config.Settings.Engine.P2P.Boot = []string{neighbour.peerAddress}
		legacy := start(t, config)
		transfer := ledger.Transfer{Payee: ledger.Address{1}, Amount: 5, Fee: 1, ExpiresAtMs: file.Genesis.TimeMs + 600_000}
		transfer.Sign(file.ChainID(), payerKey)
		legacy.await("a shadow block has the transfer", func() bool {
			return legacy.report().Work.TotalWork > 1000 && call[rest.TransferStatus](legacy, http.MethodPost, "/v1/transfers", transfer).Status == rest.Included
		})
		neighbour.stop()
		legacy.stop()

		upgraded := *file
		upgraded.Handoff = &network.Handoff{Threshold: 150}
		upgradedConfig := testConfig(t, networktest.Sign(&upgraded))
		upgradedConfig.Settings.Engine.P2P.Boot = []string{start(t, config).peerAddress}
		node := start(t, upgradedConfig)
		node.await("the real chain's pool has the transfer", func() bool { return node.report().PoolTransfers == 1 })
	})
}

func TestARunningEngineTakesOnlyASoundFileForTheSameChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := testNetwork()
		config := testConfig(t, file)
		node, path := start(t, config), config.Home.NetworkFile()
		foreign := *file
		foreign.Genesis.MinFee, foreign.Handoff = 2, &network.Handoff{Threshold: 50_000}
		unsigned, forged := file.Next(), file.Next()
		unsigned.Handoff, forged.Handoff, forged.Signers = foreign.Handoff, foreign.Handoff, networktest.Signers(1, 9)
		for _, bad := range []struct {
			write func() error
			why   string
		}{
			{func() error { return home.WriteFile(path, []byte("{"), 0o600) }, ""},
			{func() error { return home.WriteNetwork(path, &foreign) }, ".*is for chain"},
			{func() error { return home.WriteNetwork(path, unsigned) }, ".*is not signed"},
			{func() error { return home.WriteNetwork(path, networktest.SignedBy(forged, 9)) }, "(?s:.*)not signed(?s:.*)not signed"},
		} {
			if err := bad.write(); err != nil {
				t.Fatal(err)
			}
			node.awaitLog("refused the changed network file" + bad.why)
			if threshold := node.report().Threshold; threshold != nil {
				t.Fatalf("it took a threshold of %d", *threshold)
			}
		}
		file.Handoff = &network.Handoff{Threshold: 90_000}
		if err := home.WriteNetwork(path, networktest.Sign(file)); err != nil {
			t.Fatal(err)
		}
		node.await("it takes the sound file", func() bool {
			threshold := node.report().Threshold
			return threshold != nil && *threshold == 90_000
		})
	})
}

// The record of the installed file is outside the chain data, so neither a restart nor a wipe forgets the keys.
func TestAnEngineDoesNotStartOnAFileThatItWouldNotHaveInstalled(t *testing.T) {
	older := testNetwork()
	file := networktest.SignedBy(older.Next(), 0)
	config := testConfig(t, file)
	if err := errors.Join(BuildGenesis(t.Context(), config), os.RemoveAll(config.Home.DataDir(home.EnginePart))); err != nil {
		t.Fatal(err)
	}
	forged := file.Next()
	forged.Signers = networktest.Signers(1, 9)
	for bad, want := range map[*network.File]error{
		older: network.ErrOlder, networktest.SignedBy(forged, 9): network.ErrUnsigned,
		{Sequence: 9, Genesis: file.Genesis}: network.ErrUnsigned,
	} {
		err := errors.Join(home.WriteNetwork(config.Home.NetworkFile(), bad), BuildGenesis(t.Context(), config))
		if !errors.Is(err, want) || !strings.Contains(err.Error(), "larchmont network install "+file.Revision().Name()) {
			t.Errorf("got %v, want %v and the way back", err, want)
		}
	}
}

// The command that installed it may have been stopped before the engine refused it.
func TestAnEngineThatCannotStartOnAWrongBeaconGenesisNamesTheWayBack(t *testing.T) {
	file := testNetwork()
	config, wrong := testConfig(t, file), file.Next()
	wrong.Handoff = &network.Handoff{Beacon: &network.Beacon{
		TimeMs: 1, Rules: network.DefaultRules(), Validators: []network.Validator{{Stake: ledger.DepositMin}},
	}}
	if err := errors.Join(BuildGenesis(t.Context(), config), home.WriteNetwork(config.Home.NetworkFile(), networktest.SignedBy(wrong, 0))); err != nil {
		t.Fatal(err)
	}
	err := BuildGenesis(t.Context(), config)
	if !errors.Is(err, handoff.ErrWrongGenesis) || !strings.Contains(err.Error(), "larchmont network install "+file.Revision().Name()) {
		t.Errorf("got %v, want a wrong genesis and the way back", err)
	}
}

// slowDisk tells when the store is being opened, and holds that up.
type slowDisk struct {
	vfs.FS
	opening func()
}

func (d slowDisk) Lock(name string) (io.Closer, error) {
	d.opening()
	return d.FS.Lock(name)
}

// A call that waited at the port would be reset if the engine were stopped before it served.
func TestAnEngineRefusesConnectionsUntilItCanAnswerThem(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config := testConfig(t, testNetwork())
		network := sockets.OrSystem(config.Sockets)
		free, err := network.Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		config.Settings.API.Listen = free.Addr().String()
		_ = free.Close()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		config.FS = slowDisk{vfs.Default, sync.OnceFunc(func() {
			if waiting, err := network.DialContext(ctx, "tcp", config.Settings.API.Listen); err == nil {
				t.Error("a caller was let in while the store was being opened")
				_ = waiting.Close()
			}
			stop()
		})}
		if err := Run(ctx, config); err != nil {
			t.Error(err)
		}
	})
}

func TestAMinerThatLosesItsChainDataAfterTheHandoffDoesNotMineAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config := ordinaryConfig(t, oldNetwork())
		e := steer(t, config)
		if !(mining{e.node}).Tip().Minable {
			t.Error("a new home does not mine")
		}
		grow(2, 1000, e)
		e.stop()
		config.FS = vfs.NewMem()
		if tip := (mining{steer(t, config).node}).Tip(); tip.Minable || tip.Header.Height != 0 {
			t.Errorf("at height %d, it mines: %t", tip.Header.Height, tip.Minable)
		}
	})
}

func TestARunningEngineDoesNotHoldTheListOfOpeningBalances(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		held := steer(t, testConfig(t, file)).chain.Genesis()
		if len(file.Genesis.Accounts) == 0 || held.Accounts != nil || held.Supply() != file.Genesis.Supply() {
			t.Errorf("it holds %+v", held)
		}
	})
}
