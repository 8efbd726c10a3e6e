package devnet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	hashesPerSecond  = 2000 // For each node.
	blockTime        = time.Second
	accountCount     = 32
	shopperCount     = 8
	openingBalance   = 1_000_000_000_000_000
	listenersPerNode = 5
	bootNodesMax     = 8
	// payerKeyFile holds the key of the first account, for the command that people paste.
	payerKeyFile = "payer.key"
	// signerKeyFile holds the one key that signs the network file.
	signerKeyFile = "network.key"
)

func nodeName(i int) string { return fmt.Sprintf("node-%d", i) }

func randomSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:]) // It cannot fail.
	return seed
}

func (d *devnet) makeGenesis() error {
	genesis := network.Genesis{
		TimeMs: uint64(time.Now().UnixMilli()), BlockTimeMs: uint64(blockTime.Milliseconds()), MinFee: 1,
		Difficulty: d.workIn(blockTime),
	}
	fund := func(seed [32]byte) client.Key {
		key := client.KeyFromSeed(seed)
		genesis.Accounts = append(genesis.Accounts, network.Account{Address: key.Address(), Balance: openingBalance})
		return key
	}
	d.treasury = fund(randomSeed())
	for range shopperCount {
		d.shoppers = append(d.shoppers, fund(randomSeed()))
	}
	for range accountCount {
		seed := randomSeed()
		d.manifest.Accounts = append(d.manifest.Accounts, Account{Address: fund(seed).Address(), Seed: seed[:]})
	}
	d.signerSeed = randomSeed()
	d.legacyFile = &network.File{
		Format: network.Format2, Sequence: 1, Genesis: genesis, Currency: &network.Currency{Unit: "DEV", Decimals: 2}, TimeServers: []string{d.timeServer.Name},
		Signers: network.Signers{Needed: 1, Keys: []ledger.Address{client.KeyFromSeed(d.signerSeed).Address()}},
	}
	d.sign(d.legacyFile)
	d.file = d.legacyFile.Next()
	d.file.Handoff = &network.Handoff{}
	d.sign(d.file)
	d.manifest.ChainID = d.file.ChainID()
	return errors.Join(
		home.WriteSecret(filepath.Join(d.Dir, signerKeyFile), d.signerSeed),
		home.WriteSecret(filepath.Join(d.Dir, payerKeyFile), [32]byte(d.manifest.Accounts[0].Seed)))
}

func (d *devnet) sign(file *network.File) { file.Sign(ed25519.NewKeyFromSeed(d.signerSeed[:])) }

// workIn is how much work all the nodes together do in that time.
func (d *devnet) workIn(span time.Duration) ledger.Work {
	return ledger.Work(span.Seconds() * hashesPerSecond * float64(d.Nodes))
}

func (d *devnet) makeHomes() error {
	var engineBoot, consensusBoot []string
	for i := range d.Nodes {
		port, err := d.claim.Take(listenersPerNode)
		if err != nil {
			return err
		}
		dir := home.Home(filepath.Join(d.Dir, nodeName(i)))
		settings := home.DefaultSettings()
		settings.FeeAccount = client.KeyFromSeed(randomSeed()).Address()
		settings.API.Listen, settings.API.RequestsPerSecond = ports.Address(port), 0
		settings.Engine.AdminListen, settings.Consensus.AdminListen = ports.Address(port+1), ports.Address(port+2)
		settings.Engine.HashesPerSecond = hashesPerSecond
		node := Node{Name: nodeName(i), URL: "http://" + settings.API.Listen, Rules: rest.RulesLegacy, Home: string(dir)}
		file := d.legacyFile

		errs := []error{joinPeers(dir, home.EnginePart, &settings.Engine.P2P, ports.Address(port+3), &engineBoot)}
		errs = append(errs, home.WriteSecret(dir.NetworkKeyFile(), d.signerSeed)) // So that people can try overrides.
		if upgraded := d.Nodes - d.Legacy; i < upgraded {
			node.Rules, node.Validators, file = rest.RulesUpgraded, (d.Validators+upgraded-1-i)/upgraded, d.file
			errs = append(errs, d.makeValidators(dir, node.Validators))
		}
		errs = append(errs, joinPeers(dir, home.ConsensusPart, &settings.Consensus.P2P, ports.Address(port+4), &consensusBoot))
		if err := errors.Join(append(errs, dir.WriteSettings(settings), home.WriteNetwork(dir.NetworkFile(), file))...); err != nil {
			return err
		}
		d.manifest.Nodes = append(d.manifest.Nodes, node)
	}
	return nil
}

// joinPeers has a part boot from the first nodes, and adds it to them if they are few.
func joinPeers(dir home.Home, part home.Part, settings *home.P2P, listen string, boot *[]string) error {
	seed, err := dir.PeerSeed(part)
	if err != nil {
		return err
	}
	settings.Listen, settings.Boot, settings.TestNetwork = listen, *boot, true
	address, err := p2p.Identity(seed).Address(listen)
	if len(*boot) < bootNodesMax {
		*boot = append(*boot, address)
	}
	return err
}

func (d *devnet) makeValidators(dir home.Home, count int) error {
	keys := make([]*bls.SecretKey, count)
	for i := range keys {
		keys[i] = bls.GenerateKey()
		d.deposits = append(d.deposits, bls.DepositMemo(keys[i], d.manifest.ChainID, d.treasury.Address()))
	}
	password, err := dir.Password()
	if err != nil {
		return err
	}
	return signing.SaveNew(dir, keys, password, keystore.Cheap)
}

func (d *devnet) startNodes(ctx context.Context) error {
	for i := range d.manifest.Nodes {
		node := &d.manifest.Nodes[i]
		var err error
		if node.EnginePID, err = d.startPart(ctx, *node, home.EnginePart); err != nil {
			return err
		}
		if node.Rules == rest.RulesUpgraded {
			pid, err := d.startPart(ctx, *node, home.ConsensusPart)
			if err != nil {
				return err
			}
			node.ConsensusPID = &pid
		}
	}
	return nil
}

func (d *devnet) startPart(ctx context.Context, node Node, part home.Part) (pid int, err error) {
	child, err := process.Start(ctx, home.Home(node.Home).Spec(d.Program, part))
	if err != nil {
		return 0, err
	}
	d.tasks.Go(func() {
		if err := child.Wait(); ctx.Err() == nil {
			d.say("The %s of %s has ended (%v). To bring it back: %s %s --home %s", part, node.Name, cmp.Or(err, errors.New("cleanly")), d.Program, part, node.Home)
		}
	})
	return child.Process.Pid, nil
}
