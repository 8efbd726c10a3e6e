// Package home lays out a node's folder.
//
//	network.json    what the whole network agrees on; a running node takes changes to it
//	network.state   the opening balances, if the genesis only names them; peers can supply them instead
//	networks/       every signed network file that the node has met, and which is installed
//	node.toml       this operator's settings
//	keys/           readable by the owner alone; it also has the validators' own fee accounts
//	run/            the sockets of the engine API, and of the public API for the operator
//	run-consensus/  the socket on which the consensus process answers the operator
//	signatures.log  what the validators have signed, for audit
//	signing/        the signing record, which keeps them from signing against that; never restore or copy it
//	signer-era      in a signer's home, the last era's proof that it has verified; it may be deleted
//	scorecard.json  their blocks, votes and earnings
//	deposits.json   the deposits that may yet apply, so that none is signed twice
//	finalized       how far the node's finalized answers have gone
//	exported        the last block that was exported, if any
//	agreed-clock.json  how the clock was set when a quorum last agreed with it
//	trust.json      when the validators were last known to be in office, if the chain has halted
//	rejoin.json     the invalid block that the operator has let the node pass, if any
//	restored-stakes.json  whose the stakes were when a restored backup was made, for an export
//	mempool/        the transfers that clients gave this node, until each is final or has expired
//	spare-blocks/   a second copy of the engine's blocks, from which it catches up after a restore
//	engine/         chain data, which may be deleted
//	consensus/      chain data, which may be deleted
package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	publicMode  = 0o644
	privateMode = 0o600
)

var errNoSecret = errors.New("does not hold a 32-byte secret in hex")

// Home is the path of a node's folder.
type Home string

// Part is one of a node's two processes.
type Part string

// The parts, by the names of their commands and folders.
const (
	EnginePart    Part = "engine"
	ConsensusPart Part = "consensus"
)

// SignerPart names a home's identity on the link between a signer and a node, at either end. It has no chain data.
const SignerPart Part = "signer"

// Parts lists both.
func Parts() []Part { return []Part{EnginePart, ConsensusPart} }

func (h Home) path(elements ...string) string {
	return filepath.Join(string(h), filepath.Join(elements...))
}

// NetworkFile is the path of network.json.
func (h Home) NetworkFile() string { return h.path("network.json") }

// StateFile is the path of network.state.
func (h Home) StateFile() string { return h.path("network.state") }

// NetworksDir lies outside the chain data, so that a wipe does not make a node forget who may sign.
func (h Home) NetworksDir() string { return h.path("networks") }

// NetworkKeyFile holds a key that signs network files, if the operator is a signer and keeps it there.
func (h Home) NetworkKeyFile() string { return h.path("keys", "network.key") }

// SettingsFile is the path of node.toml.
func (h Home) SettingsFile() string { return h.path("node.toml") }

// DataDir holds a part's chain data.
func (h Home) DataDir(part Part) string { return h.path(string(part)) }

// MempoolDir lies outside the chain data, since no peer could give it back.
func (h Home) MempoolDir() string { return h.path("mempool") }

// SpareBlocksDir lies outside the chain data, so that it outlives a restore or a wipe of that on every node at once.
func (h Home) SpareBlocksDir() string { return h.path("spare-blocks") }

// ChainDirs lists the folders in which a part keeps blocks. It has lost the chain only if it has lost them all.
func (h Home) ChainDirs(part Part) []string {
	if part == EnginePart {
		return []string{h.DataDir(part), h.SpareBlocksDir()}
	}
	return []string{h.DataDir(part)}
}

// RemoveChain deletes the [Home.ChainDirs] of stopped parts.
func (h Home) RemoveChain(parts ...Part) (err error) {
	for _, part := range parts {
		for _, dir := range h.ChainDirs(part) {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}
	return err
}

// StoreDirs lists the folders of a part's stores.
func (h Home) StoreDirs(part Part) []string {
	if part == EnginePart {
		return append(h.ChainDirs(part), h.MempoolDir())
	}
	return h.ChainDirs(part)
}

// LogFile is where a part that was started by [Home.Spec] prints.
func (h Home) LogFile(part Part) string { return h.path(string(part) + ".log") }

// Spec says how a program runs one part of the node in this home.
func (h Home) Spec(program string, part Part) process.Spec {
	return process.Spec{Program: program, Args: []string{string(part), "--home", string(h)}, LogFile: h.LogFile(part)}
}

// SignatureLog lies outside the chain data, so that it outlives a wipe.
func (h Home) SignatureLog() string { return h.path("signatures.log") }

// SigningDir holds the signing records. It lies outside the chain data, so that it outlives a wipe, and outside keys/, so
// that no backup brings back an old one.
func (h Home) SigningDir() string { return h.path("signing") }

// SigningRecord holds the last that the node's validators have signed.
func (h Home) SigningRecord() string { return h.path("signing", "last") }

// WatermarkFile lies outside the chain data, so that a node does not take back its answers after a wipe.
func (h Home) WatermarkFile() string { return h.path("finalized") }

// ExportedFile names the last block that was exported from the home. With it, a node serves what is final without validators.
func (h Home) ExportedFile() string { return h.path("exported") }

// ScorecardFile holds the counts that `validator list` shows.
func (h Home) ScorecardFile() string { return h.path("scorecard.json") }

// DepositsFile holds the transfers that `validator deposit` has signed lately. Hold [Home.LockDeposits] to use it.
func (h Home) DepositsFile() string { return h.path("deposits.json") }

// RestoredStakesFile comes from a backup, and stands in for the consensus store in an export.
func (h Home) RestoredStakesFile() string { return h.path("restored-stakes.json") }

// PeerKeyFile holds a part's identity among its peers.
func (h Home) PeerKeyFile(part Part) string { return h.path("keys", string(part)+"-peer.hex") }

// ValidatorDir holds the validators' keystores.
func (h Home) ValidatorDir() string { return h.path("keys", "validators") }

// PasswordFile holds the password of the keystores.
func (h Home) PasswordFile() string { return h.path("keys", "password") }

// NamesNodeSecret reports whether a file is named as [Home.PasswordFile] or a [Home.PeerKeyFile] is. Nothing in their
// text tells them from an account's key. The folder does not count, since it may be mounted under any name.
func NamesNodeSecret(path string) bool {
	var h Home
	name := filepath.Base(path)
	peerKey, _ := filepath.Match(filepath.Base(h.PeerKeyFile("*")), name)
	return peerKey || name == filepath.Base(h.PasswordFile()) || strings.HasPrefix(name, sparePrefix)
}

// Password returns the password of the keystores. If there is none, and no keystore that needs it, it makes one.
func (h Home) Password() (string, error) {
	if _, err := os.Stat(h.PasswordFile()); errors.Is(err, fs.ErrNotExist) {
		if keystores, _ := os.ReadDir(h.ValidatorDir()); len(keystores) > 0 {
			return "", fmt.Errorf("%s is missing, and the keys in %s need it; restore it from a backup",
				h.PasswordFile(), h.ValidatorDir())
		}
		if _, err := h.readOrMakeSecret(h.PasswordFile()); err != nil {
			return "", err
		}
	}
	password, err := ReadPassword(h.PasswordFile())
	keys, _ := os.ReadDir(h.ValidatorDir())
	mayOpenKeys := len(keys) > 0 && strings.Trim(password, "\r\n") != ""
	if err == nil && IsEmptyPassword(password) && !mayOpenKeys {
		err = fmt.Errorf("%s is empty; restore it from a backup, or delete it if the home has no keys", h.PasswordFile())
	}
	if err == nil {
		h.keepSpare(password)
	}
	return password, err
}

// PeerSeed returns the seed of a part's identity, and makes it on first use.
func (h Home) PeerSeed(part Part) ([32]byte, error) {
	seed, err := h.readOrMakeSecret(h.PeerKeyFile(part))
	if errors.Is(err, errNoSecret) {
		err = fmt.Errorf("%w; restore it from a backup, or delete it and the node will take a new address", err)
	}
	return seed, err
}

// EngineSocket is where the engine serves the consensus process. Its folder holds nothing else, so
// that it can be opened to a second user who has no business with the keys.
func (h Home) EngineSocket() string { return h.path("run", "engine.sock") }

// APISocket is where the engine serves its public API to the operator's commands. Whoever answers on the
// API's port may be another node of the machine, or another user.
func (h Home) APISocket() string { return h.path("run", "api.sock") }

// ConsensusSocket is where the consensus process answers the operator's commands. Whoever answers on its admin port
// may be another node of the machine, or another user. It has its own folder, since run/ may be another user's.
func (h Home) ConsensusSocket() string { return h.path("run-consensus", "admin.sock") }

// Find reports whether there is a home here. Without it a mistyped path would stand for the default
// settings, and so for some other node.
func (h Home) Find() error {
	if _, err := os.Stat(h.NetworkFile()); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no home at %s, or it has no network.json; make one with `larchmont node init`, "+
			"or copy the current network file to %s", h, h.NetworkFile())
	}
	return nil
}

// Lock keeps a second copy of the part out of this home until release is called or the process ends.
// Two copies of a validator would sign both ways and be slashed.
func (h Home) Lock(part Part) (release func(), err error) {
	return h.lock(string(part), h.inUse(part))
}

// LockDeposits keeps a second `validator deposit` out of this home in the same way.
func (h Home) LockDeposits() (release func(), err error) {
	return h.lock("deposits", fmt.Errorf("another `validator deposit` is running in %s; wait for it to end", h))
}

func (h Home) lock(name string, taken error) (release func(), _ error) {
	lock, err := h.lockFile(name, taken)
	if err != nil {
		return nil, err
	}
	return func() { _ = lock.Unlock() }, nil
}

func (h Home) lockFile(name string, taken error) (*flock.Flock, error) {
	lock := flock.New(h.path(name + ".lock"))
	if err := h.checkUserIfMissing(lock.Path()); err != nil {
		return nil, err
	}
	held, err := lock.TryLock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no home at %s; make one with `larchmont node init`", h)
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", h, err)
	}
	if !held {
		return nil, taken
	}
	return lock, nil
}

func (h Home) readOrMakeSecret(path string) ([32]byte, error) {
	secret, err := ReadSecret(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	if err := h.CheckUser(); err != nil {
		return secret, err
	}
	_, _ = rand.Read(secret[:]) // It cannot fail.
	// The other part may win the race to make it, so both read back what is there.
	if err := WriteSecret(path, secret); err != nil && !errors.Is(err, fs.ErrExist) {
		return secret, err
	}
	return ReadSecret(path)
}

// ReadSecret reads 32 bytes kept as hex, and refuses a file that others can read.
func ReadSecret(path string) (secret [32]byte, err error) {
	text, err := ReadPrivate(path)
	if err != nil {
		return secret, err
	}
	if err := wire.DecodeHex(secret[:], text); err != nil {
		return secret, fmt.Errorf("%s %w", path, errNoSecret)
	}
	return secret, nil
}

// WriteSecret makes a file that only its owner can read. It never replaces one.
func WriteSecret(path string, secret [32]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return publish(path, fmt.Appendf(nil, "%x\n", secret), privateMode, os.Link)
}
