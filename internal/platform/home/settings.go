package home

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// serveMbitSMin lets the answers that share the cap end before their requests time out.
const serveMbitSMin = 4

// ServeMbitSMaxDefault lets three peers fill a line of 100 Mbit/s. It is not written to node.toml, so that the first release can read that.
const ServeMbitSMaxDefault = 40

// PlanNoticeDefault gives the true signers a day to answer a thief's plan. It is not written to node.toml, so that earlier releases can read that.
const PlanNoticeDefault = 24 * time.Hour

// historyMin is the least that an engine keeps. Less is a slip, such as "6m" for six months.
const historyMin = 70 * time.Minute

// Settings are one operator's choices, kept in node.toml. Nothing here affects which blocks are valid.
type Settings struct {
	FeeAccount ledger.Address `toml:"fee_account,omitempty" comment:"Receives the fees of blocks that this node mines or proposes. A miner needs one. Without it, a validator's fees go to its owner."`
	// A History of zero makes an archive, which keeps every block and so can give a receipt for any payment. That is off by
	// default, since the disk then grows by 1.1 TB a year at ordinary load, where a week takes 21 GB. Turn it on for nodes
	// that answer about old payments, and on a few in every network (journal/history-with-a-budget.md).
	History   Duration `toml:"history" comment:"How much of the finalized ledger to keep, from 70m up. 0s makes an archive, which keeps all of it and fetches what it lacks."`
	HistoryGB int      `toml:"history_gb" comment:"Keep less than that while history and its spare copies take more disk than this; 0 is no limit. In an archive it bounds only the copies, and 0 means 60."`
	LogLevel  string   `toml:"log_level" comment:"debug, info, warn or error."`
	// LogJSON spares a log collector from parsing text. It is off because people read text more easily: turn it on if a
	// program reads the log. Nothing was measured, and it has no journal entry.
	LogJSON bool `toml:"log_json" comment:"Log JSON lines, not text."`
	// ManualPlans lets an operator read each plan before the node takes it. It is off because a plan that a third of the stake
	// lacks stops payments at the threshold. Turn it on only if someone is always on call (journal/following-plans.md).
	ManualPlans bool     `toml:"manual_plans,omitempty" comment:"Install no signed plan without the operator."`
	PlanNotice  Duration `toml:"plan_notice,omitzero" comment:"How far ahead a signed plan must end mining for the node to install it by itself. The default is 24h; less is for practice."`

	API       API       `toml:"api"`
	Engine    Engine    `toml:"engine"`
	Consensus Consensus `toml:"consensus"`
	Signer    Signer    `toml:"signer,omitzero"` // Left out unless set, so that the first release can read the file.
}

// IsArchive reports whether the node is to hold all history.
func (s Settings) IsArchive() bool { return s.History.Duration == 0 }

// API is the public HTTP interface.
type API struct {
	Listen            string `toml:"listen" comment:"Address of the public HTTP API."`
	RequestsPerSecond int    `toml:"requests_per_second" comment:"Requests a second from each client address; 0 is no limit."`
	MemoryMB          int    `toml:"memory_mb" comment:"Memory for all clients together, less what waiting transfers take, down to a third. A connection or a long poll takes about 27 kB. The default grows with the machine."`
	// TrustedProxies gives each client behind a proxy its own share, where all would count as one. It is off because whoever
	// is named can claim any address. Name a reverse proxy that you run. The gain was not measured;
	// journal/http-admission.md has the shares.
	TrustedProxies []string `toml:"trusted_proxies,omitempty" comment:"Addresses or prefixes of reverse proxies whose X-Forwarded-For is believed."`
}

// apiMemoryMBMin has room for the largest block, beside some connections.
const apiMemoryMBMin = 8

// These keep a setting from wrapping round when it is turned into bytes. sizeMax is for units of up to a megabyte.
const gigabytesMax, sizeMax = 10_000_000_000, 1_000_000_000_000

// Proxies parses TrustedProxies.
func (a API) Proxies() (prefixes []netip.Prefix, _ error) {
	for _, text := range a.TrustedProxies {
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("api.trusted_proxies has %q; want an address or a prefix, such as 10.0.0.0/8", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// Engine is the execution process.
type Engine struct {
	// AdminListen shows where the engine spends time and memory. It is off because it asks nobody for a password. Turn it
	// on, on loopback, to look into a slow node. Nothing was measured, and it has no journal entry.
	AdminListen string `toml:"admin_listen" comment:"Address for profiling; empty is off. Keep it on loopback."`
	// HashesPerSecond makes the node a miner, which earns the fees of its blocks. It is off because hashing takes a
	// processor, and most nodes need not. Turn it on for a miner, until the handoff. The gain was not measured;
	// journal/mining-at-the-peak.md has what miners do under load.
	HashesPerSecond uint64 `toml:"hashes_per_second" comment:"Cap on mining; 0 does not mine."`
	PoolTransfers   int    `toml:"pool_transfers" comment:"Most transfers that may wait for a block, at about 425 bytes each. One with a memo counts twice. The default grows with the machine."`
	CacheMB         int    `toml:"cache_mb" comment:"Memory for caching the store."`
	// TrustedBlock spares an empty disk the replay from genesis. It is off because nothing is final before the handoff, so
	// the node must take its operator's word for the block. Set it to start a new node on a long mined chain. The gain over
	// replaying was not measured. No journal entry has the choice; journal/bugs/peers-P6-trusted-snapshot-given-up.md has a
	// bug in it.
	TrustedBlock   wire.Hash `toml:"trusted_block,omitempty" comment:"A buried work block from whose snapshot an empty disk may start."`
	SnapshotBeyond uint64    `toml:"snapshot_beyond" comment:"Blocks behind finality beyond which to fetch a snapshot, not replay; 0 goes by the size of the state."`
	ServeMbitS     int       `toml:"serve_mbit_s" comment:"What each process's answers to peers, such as snapshots and ranges of blocks, may always take. About a quarter of the uplink leaves votes unharmed; 0 is no cap."`
	ServeMbitSMax  int       `toml:"serve_mbit_s_max,omitempty" comment:"What each process's answers may take while the uplink has room to spare. The default is 40."`

	// GiveUpHistoryBelow lets a node delete history that it was told to keep, and so return by a snapshot or free its disk.
	// It is off because that history may be the last copy. Set it when the log asks, after a backup. The gain was not
	// measured (journal/bugs/disks-1-archive-jumps-in-its-first-run.md).
	GiveUpHistoryBelow uint64 `toml:"give_up_history_below" comment:"While the newest block is below this height, lets an archive take a snapshot, and any node prune what it has been keeping. The log names the height."`

	P2P P2P `toml:"p2p"`
}

// SpareBytesPerSecond is [Engine.ServeMbitSMax], or its default.
func (e *Engine) SpareBytesPerSecond() int {
	return cmp.Or(e.ServeMbitSMax, ServeMbitSMaxDefault) * 1e6 / 8
}

// Consensus is the beacon chain process.
type Consensus struct {
	AdminListen string `toml:"admin_listen" comment:"Address for metrics, validator look-ups and profiling; empty is off."`
	// Checkpoint lets an empty disk start from recent validators, so that stake which has left since the genesis cannot show
	// it a false chain. It is off because only the operator knows a source to trust. Set it for a node that is new, or was
	// off for longer than the withdrawal delay. The gain is safety, and was not measured (journal/chosen-peers.md).
	Checkpoint string `toml:"checkpoint" comment:"File with a trusted era proof, relative to the home, for an empty disk; empty starts from genesis."`
	// TimeServers is left out unless set, so that earlier releases can read the file.
	TimeServers []string `toml:"time_servers,omitempty" comment:"NTS time servers, besides the network file's. After a reboot, most of them must confirm the clock."`
	Contact     string   `toml:"contact,omitempty" comment:"How to reach the validators' operator, in up to 64 bytes. Every node's roll call shows it to anyone."`
	// HideRelease keeps attackers from looking up which validators are unpatched. It is off because a coordinator then cannot
	// see who has upgraded. Turn it on while you run a release with a known hole (journal/roll-call.md).
	HideRelease bool `toml:"hide_release,omitempty" comment:"Leave this node's release out of the roll call."`

	P2P P2P `toml:"p2p"`
}

// contactBytesMax is what a host record has room for.
const contactBytesMax = 64

// P2P is one process's place among its peers. Addresses are multiaddrs.
type P2P struct {
	Listen    string   `toml:"listen" comment:"Multiaddr to accept peers on."`
	Advertise string   `toml:"advertise" comment:"Multiaddr that peers should dial, if not the one listened on."`
	Boot      []string `toml:"boot" comment:"Multiaddrs of boot nodes, each ending /p2p/ID."`
	Peers     int      `toml:"peers" comment:"How many peers to keep."`
	// Proxy lets a node dial out where only a proxy may, and lets the lab delay its links. It is off because it adds a hop,
	// and a part that can fail. Set it if your network requires one. The gain was not measured
	// (journal/rehearsal-runner.md).
	Proxy string `toml:"proxy" comment:"host:port of a SOCKS5 proxy for all outgoing connections."`
	// TestNetwork lets many nodes share one address. It is off because identities are free: with no limit on an address, 24
	// of them left a newcomer no honest peer. Turn it on only for a closed network on a few machines. The gain was not
	// measured (journal/subnets.md).
	TestNetwork bool `toml:"test_network" comment:"Lift the limits on peers that share an address. Unsafe on the internet."`
}

// PeersDefault is how many peers each process keeps, unless its settings say otherwise.
const PeersDefault = 16

// DefaultSettings listen on loopback only, except for peers.
func DefaultSettings() Settings {
	return Settings{
		// A week of ordinary load is 21 GB, and its spare copies 12. The budget leaves room for busy days, and keeps a node
		// with 60 GB of accounts within a disk of 200.
		History: Duration{7 * 24 * time.Hour}, HistoryGB: 60,
		LogLevel: "info",
		API:      API{Listen: "127.0.0.1:8420", RequestsPerSecond: 2000, MemoryMB: 100},
		Engine: Engine{
			PoolTransfers: 200_000, CacheMB: 16, ServeMbitS: 5,
			P2P: P2P{Listen: "/ip4/0.0.0.0/tcp/8430", Peers: PeersDefault},
		},
		Consensus: Consensus{
			AdminListen: "127.0.0.1:8422",
			P2P:         P2P{Listen: "/ip4/0.0.0.0/tcp/8431", Peers: PeersDefault},
		},
	}
}

// CheckpointFile is the path of the checkpoint that the settings name, or empty.
func (h Home) CheckpointFile(settings Settings) string {
	name := settings.Consensus.Checkpoint
	if name == "" || filepath.IsAbs(name) {
		return name
	}
	return h.path(name)
}

// FindSettings is for a node that is about to start. On the defaults it would prune all but a week of its
// history, and its fees might go to another account.
func (h Home) FindSettings() error {
	var given map[string]any // A file that is cut short may hold only a comment.
	data, err := textfile.Read(h.SettingsFile())
	if errors.Is(err, fs.ErrNotExist) || err == nil && toml.Unmarshal(data, &given) == nil && len(given) == 0 {
		return fmt.Errorf("%s is missing or empty; restore it from a backup, or delete it and make it anew "+
			"with `larchmont node init`, giving --history and --fee-account as they were", h.SettingsFile())
	}
	return err
}

// ReadSettings lays node.toml, if there is one, over the defaults. An unknown key is an error.
func (h Home) ReadSettings() (Settings, error) {
	settings := DefaultSettings()
	data, err := textfile.Read(h.SettingsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	}
	if err != nil {
		return Settings{}, err
	}
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&settings); err != nil {
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			return Settings{}, fmt.Errorf("%s has an unknown setting:\n%s", h.SettingsFile(), unknown.String())
		}
		if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := malformed.Position()
			return Settings{}, fmt.Errorf("%s has a bad value in line %d (%w):\n%s", h.SettingsFile(), line, err, malformed.String())
		}
		return Settings{}, fmt.Errorf("%s: %w", h.SettingsFile(), err)
	}
	return settings, nil
}

// Check reports every setting that no node could run with. It leaves peers' addresses to package p2p.
func (s Settings) Check() error {
	_, err := s.NewLogger(io.Discard, "")
	_, proxiesErr := s.API.Proxies()
	_, nodesErr := s.Signer.ParseNodes()
	errs := []error{err, proxiesErr, nodesErr}
	require := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	atLeast := func(name string, value, least int) {
		require(value >= least, "%s is %d; want %d or more", name, value, least)
	}
	within := func(name string, value, least, most int) {
		atLeast(name, value, least)
		require(value <= most, "%s is %d; want %d or less", name, value, most)
	}
	listen := func(name, address string, optional bool) {
		_, port, _ := net.SplitHostPort(address)
		_, err := strconv.ParseUint(port, 10, 16)
		require(err == nil || optional && address == "", "%s is %q; want a host and a port, such as 127.0.0.1:8420", name, address)
	}
	require(!s.FeeAccount.Reserved(), "fee_account is the staking or the burn account; name one whose key you hold")
	require(s.IsArchive() || s.History.Duration >= historyMin,
		"history is %s; want 0s to keep everything, or from 70m (minutes) up, such as 180d", s.History)
	_, err = network.ParseTimeServers(s.Consensus.TimeServers)
	require(err == nil, "consensus.time_servers: %w", err)
	require(s.PlanNotice.Duration >= 0, "plan_notice is %s; want a span such as 24h", s.PlanNotice)
	require(len(s.Consensus.Contact) <= contactBytesMax, "consensus.contact has %d bytes; want %d or fewer", len(s.Consensus.Contact), contactBytesMax)
	listen("api.listen", s.API.Listen, false)
	listen("engine.admin_listen", s.Engine.AdminListen, true)
	listen("consensus.admin_listen", s.Consensus.AdminListen, true)
	listen("signer.listen", s.Signer.Listen, true)
	require((s.Signer.Listen == "") == s.Signer.ID.IsZero(),
		"signer.listen and signer.id go together; `larchmont signer id` in the signer's home prints its id")
	require(s.Signer.Listen == "" || len(s.Signer.Nodes) == 0, "signer.listen is for a node's home, and signer.nodes for a signer's; set only one")
	within("history_gb", s.HistoryGB, 0, gigabytesMax)
	atLeast("api.requests_per_second", s.API.RequestsPerSecond, 0)
	within("api.memory_mb", s.API.MemoryMB, apiMemoryMBMin, sizeMax)
	within("engine.pool_transfers", s.Engine.PoolTransfers, 1, sizeMax)
	within("engine.cache_mb", s.Engine.CacheMB, 0, sizeMax)
	require(s.Engine.ServeMbitS <= sizeMax, "engine.serve_mbit_s is %d; want %d or less", s.Engine.ServeMbitS, sizeMax)
	require(s.Engine.ServeMbitS == 0 || s.Engine.ServeMbitS >= serveMbitSMin,
		"engine.serve_mbit_s is %d; want %d or more, or 0 for no cap", s.Engine.ServeMbitS, serveMbitSMin)
	within("engine.serve_mbit_s_max", s.Engine.ServeMbitSMax, 0, sizeMax)
	atLeast("engine.p2p.peers", s.Engine.P2P.Peers, 0)
	atLeast("consensus.p2p.peers", s.Consensus.P2P.Peers, 0)
	return errors.Join(errs...)
}

// CheckMining is for a node that could still mine, which is any that does not hold a settled handoff.
func (s Settings) CheckMining() error {
	if s.Engine.HashesPerSecond > 0 && s.FeeAccount == (ledger.Address{}) {
		return errors.New("this node mines and has no fee_account, so its fees would be lost; name an account whose key you hold, " +
			"or set engine.hashes_per_second to 0")
	}
	return nil
}

// WriteSettings writes node.toml, with a comment on each setting.
func (h Home) WriteSettings(settings Settings) error {
	data, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return WriteFile(h.SettingsFile(), data, publicMode)
}

// Duration reads and writes as "90s" or "24h", and also reads "21d".
type Duration struct{ time.Duration }

// MarshalText writes the duration with its units.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads a duration with units.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = duration.Parse(string(text))
	return err
}
