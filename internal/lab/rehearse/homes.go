package rehearse

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/execution"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	keystorePassword = "rehearsal"
	homesAtOnce      = 8
)

// makeHomes builds the genesis state once, and clones it into each node's home. A
// host that lost its power and runs again finds its homes made, and keeps them.
func (r *run) makeHomes(ctx context.Context) error {
	for _, n := range r.nodes {
		if err := r.startTimeServer(n); err != nil {
			return err
		}
	}
	done := filepath.Join(r.DataDir, "made-for-run")
	if madeFor, err := os.ReadFile(done); err == nil && string(madeFor) == r.record.RunID {
		return nil
	} else if err == nil {
		return fmt.Errorf("%s holds the homes of another run; empty it, or use another --data", r.DataDir)
	}
	pattern := home.Home(filepath.Join(r.DataDir, "genesis"))
	// A store remembers the beacon genesis that it has run with, and this run's is not yet dated.
	if err := home.WriteNetwork(pattern.NetworkFile(), &network.File{Genesis: r.file.Genesis}); err != nil {
		return err
	}
	if err := r.buildGenesis(ctx, pattern); err != nil {
		return fmt.Errorf("build the genesis state: %w", err)
	}
	var makers errgroup.Group
	makers.SetLimit(homesAtOnce)
	for _, n := range r.nodes {
		makers.Go(func() error { return r.makeHome(ctx, n, pattern) })
	}
	if err := errors.Join(makers.Wait(), os.RemoveAll(string(pattern))); err != nil {
		return err
	}
	return home.WriteFile(done, []byte(r.record.RunID), 0o644)
}

func (r *run) buildGenesis(ctx context.Context, pattern home.Home) error {
	if r.release != nil {
		return r.release.buildGenesis(ctx, pattern)
	}
	return execution.BuildGenesis(ctx, execution.Config{Home: pattern, Settings: home.DefaultSettings(), Logger: slog.New(slog.DiscardHandler)})
}

func (r *run) writeSettings(ctx context.Context, n *node, pattern home.Home) error {
	if release := n.programs.Load(); release != r.own {
		return release.initHome(ctx, n.home, pattern.NetworkFile(), r.settings(n))
	}
	settings := r.settings(n)
	settings.Consensus.TimeServers = []string{n.timeServer} // No release knows these settings yet.
	settings.ManualPlans, settings.PlanNotice.Duration = r.isTargetOf(scenario.Postpone, n.Index), r.plan.Network.PlanNotice.Duration
	return n.home.WriteSettings(settings)
}

func (r *run) makeHome(ctx context.Context, n *node, pattern home.Home) error {
	clone := cloneTree
	if r.plan.Network.OwnFiles { // Linked tables would share one copy in the system's cache.
		clone = func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }
	}
	err := errors.Join(
		os.RemoveAll(string(n.home)),
		clone(pattern.DataDir(home.EnginePart), n.home.DataDir(home.EnginePart)),
		home.WriteSecret(n.home.PeerKeyFile(home.EnginePart), r.identity(n.Index, home.EnginePart)),
		home.WriteSecret(n.home.PeerKeyFile(home.ConsensusPart), r.identity(n.Index, home.ConsensusPart)),
		r.writeSettings(ctx, n, pattern))
	if err != nil || len(n.Validators) == 0 {
		return err
	}
	var keys []*bls.SecretKey
	for _, v := range n.Validators {
		keys = append(keys, r.plan.ValidatorKey(v))
	}
	return errors.Join(
		signing.SaveNew(n.home, keys, keystorePassword, keystore.Cheap),
		home.WriteFile(n.home.PasswordFile(), []byte(keystorePassword+"\n"), 0o600))
}

func (r *run) identity(node int, part home.Part) p2p.Identity {
	return r.plan.Secret("peer "+string(part), node)
}

func (r *run) settings(n *node) home.Settings {
	s := home.DefaultSettings()
	s.FeeAccount = r.plan.FeeAccount(n.Index)
	if window := r.plan.Network.History.Duration; r.prunes(n.Index) {
		s.History.Duration = window
	} else if window > 0 {
		s.History.Duration = 0
	}
	s.API.Listen = r.layout.at(r.layout.listenIP, n.Index, apiPort)
	s.API.RequestsPerSecond = 0 // All merchants share one address here.
	s.Engine.AdminListen = r.layout.private(n.Index, engineAdminPort)
	s.Engine.HashesPerSecond = n.HashesPerSecond
	s.Consensus.AdminListen = r.layout.private(n.Index, consensusAdminPort)
	for _, p := range []struct {
		settings    *home.P2P
		part        home.Part
		peer, proxy port
	}{
		{&s.Engine.P2P, home.EnginePart, enginePeerPort, engineProxyPort},
		{&s.Consensus.P2P, home.ConsensusPart, consensusPeerPort, consensusProxyPort},
	} {
		p.settings.Listen = r.layout.multiaddr(r.layout.listenIP, n.Index, p.peer)
		p.settings.Advertise = r.layout.multiaddr(r.layout.ips[n.Index], n.Index, p.peer)
		p.settings.TestNetwork = r.Stage == nil // On a stage each node has an address of its own.
		if r.proxied() {
			p.settings.Proxy = r.layout.private(n.Index, p.proxy)
		}
		for _, boot := range r.plan.BootNodes(n.Index) {
			address := r.layout.multiaddr(r.layout.ips[boot], boot, p.peer)
			p.settings.Boot = append(p.settings.Boot, address+"/p2p/"+r.identity(boot, p.part).PeerID().String())
		}
	}
	return s
}

// prunes reports whether a node keeps only the scenario's window of history. The first upgraded node
// is an archive instead, because the checker reads the whole chain from a node at the end.
func (r *run) prunes(node int) bool {
	return r.plan.Network.History.Duration > 0 && node != r.plan.Upgraded()[0]
}

// publishNetwork gives the nodes the next revision of the network file. Legacy ones keep the first, which has no
// handoff section.
func (r *run) publishNetwork() error {
	if err := r.reviseNetwork(); err != nil {
		return err
	}
	for _, n := range r.nodes {
		text := r.fileText
		if n.Legacy {
			text = r.legacyText
		} else if r.file.Handoff.Threshold != 0 && r.isTargetOf(scenario.Sleep, n.Index) {
			continue
		}
		if err := home.WriteFile(n.home.NetworkFile(), text, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// foundNetwork makes the first revision of the network file, which settles the genesis.
func (r *run) foundNetwork() error {
	if r.Release != "" {
		r.file.Beacon().FirstVersion = releasedVersion.Number()
	}
	first, text, err := r.sign(&network.File{Sequence: 1, Signers: r.file.Signers, Genesis: r.file.Genesis})
	if err == nil {
		r.file.Genesis, r.legacyText = first.Genesis, text
	}
	return err
}

// reviseNetwork numbers and signs the upgraded nodes' file as it now stands.
func (r *run) reviseNetwork() (err error) {
	r.file.Sequence++
	r.file, r.fileText, err = r.sign(r.file)
	return err
}

func (r *run) sign(draft *network.File) (signed *network.File, text []byte, err error) {
	if r.Author == nil {
		draft.Sign(r.plan.NetworkKey())
		text, err = draft.Encode()
		return draft, text, err
	}
	if text, err = r.Author(draft, r.homeOf(r.plan.Upgraded()[0])); err == nil {
		signed, err = network.Parse(text)
	}
	return signed, text, err
}

func (r *run) homeOf(node int) home.Home {
	return home.Home(filepath.Join(r.DataDir, fmt.Sprint("node", node)))
}

// cloneTree copies a directory that nothing is writing to. Tables never change, so
// they are linked. A directory that does not exist has a copy that does not exist.
func cloneTree(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		copyPath := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(copyPath, 0o700)
		case disk.Immutable(path) && os.Link(path, copyPath) == nil:
			return nil
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return home.WriteFile(copyPath, data, 0o600)
	})
}

func treeBytes(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		// Files come and go under a running store.
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
