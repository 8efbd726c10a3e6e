package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Scenario is a checked scenario file, with its defaults filled in.
type Scenario struct {
	Name     string  `toml:"name"`
	Seed     uint64  `toml:"seed"`
	RunUntil Time    `toml:"run_until"`
	Network  Network `toml:"network"`
	Loads    []Load  `toml:"load"`
	Faults   []Fault `toml:"fault"`
	Expect   Expect  `toml:"expect"`

	// Text is the file as it was written.
	Text string `toml:"-"`
}

// Network is the [network] section.
type Network struct {
	Nodes           int        `toml:"nodes"`
	Validators      int        `toml:"validators"`
	ValidatorNodes  int        `toml:"validator_nodes"`
	StakeSkew       float64    `toml:"stake_skew"`
	Miners          int        `toml:"miners"`
	LegacyShare     float64    `toml:"legacy_share"`
	LegacyWorkShare float64    `toml:"legacy_work_share"`
	Accounts        uint64     `toml:"accounts"`
	State           Size       `toml:"state"`
	Payers          uint64     `toml:"payers"`
	PayersInTurn    bool       `toml:"payers_in_turn"`
	OwnFiles        bool       `toml:"own_files"`
	CoresPerNode    int        `toml:"cores_per_node"`
	ColdFiles       Size       `toml:"cold_files"`
	ColdEvery       Duration   `toml:"cold_every"`
	Merchants       uint64     `toml:"merchants"`
	GossipDelay     []Duration `toml:"gossip_delay"`
	LinkDelay       []Duration `toml:"link_delay"`
	Bandwidth       Bandwidth  `toml:"bandwidth"`
	WorkBlockTime   Duration   `toml:"work_block_time"`
	HandoffAfter    Duration   `toml:"handoff_after"`
	PlanNotice      Duration   `toml:"plan_notice"`
	Slot            Duration   `toml:"slot"`
	History         Duration   `toml:"history"`
	DepositBlock    uint64     `toml:"deposit_block"`
	Rules           uint32     `toml:"rules"`
	NoticeSlots     uint64     `toml:"notice_slots"`
	// EraSlots, unless zero, makes eras that short, and epochs half as long. Only a test can set it.
	EraSlots uint64 `toml:"-"`
}

// LegacyNodes is how many nodes start on the old rules.
func (n *Network) LegacyNodes() int {
	return int(math.Round(n.LegacyShare * float64(n.Nodes)))
}

// Load is a [[load]] block.
type Load struct {
	From           Time     `toml:"from"`
	Until          Time     `toml:"until"`
	Rate           float64  `toml:"rate"`
	PayerSkew      float64  `toml:"payer_skew"`
	PayeeSkew      float64  `toml:"payee_skew"`
	Lifetime       Duration `toml:"lifetime"`
	RetryShare     float64  `toml:"retry_share"`
	ConflictShare  float64  `toml:"conflict_share"`
	InvalidShare   float64  `toml:"invalid_share"`
	ViaLegacyShare float64  `toml:"via_legacy_share"`
	PaysSuggested  bool     `toml:"pays_suggested"`
	BundleShare    float64  `toml:"bundle_share"`
	GrantShare     float64  `toml:"grant_share"`
	FullMemos      bool     `toml:"full_memos"`
	// Each of these four is 0 if it was left out.
	Batch            int      `toml:"batch"`
	NodesPerMerchant int      `toml:"nodes_per_merchant"`
	Fee              int      `toml:"fee"`
	WaitP99          Duration `toml:"wait_p99"`
	// These two are never nil after Parse.
	ImpatientShare   *float64 `toml:"impatient_share"`
	ReadsPerTransfer *float64 `toml:"reads_per_transfer"`
}

// Action names what a fault does.
type Action string

// Postpones reports whether the action first sets the threshold too early, and then puts it off.
func (a Action) Postpones() bool { return a == Postpone || a == Sleep }

// The actions.
const (
	Kill             Action = "kill"
	Restart          Action = "restart"
	Pause            Action = "pause"
	PowerLoss        Action = "power_loss"
	Wipe             Action = "wipe"
	Restore          Action = "restore"
	Corrupt          Action = "corrupt"
	Partition        Action = "partition"
	Loss             Action = "loss"
	Jitter           Action = "jitter"
	ClockSkew        Action = "clock_skew"
	DiskFull         Action = "disk_full"
	SlowEngine       Action = "slow_engine"
	StopMining       Action = "stop_mining"
	Upgrade          Action = "upgrade"
	RivalTerminals   Action = "rival_terminals"
	WithholdTerminal Action = "withhold_terminal"
	Equivocate       Action = "equivocate"
	InvalidPayload   Action = "invalid_payload"
	Flood            Action = "flood"
	Strangers        Action = "strangers"
	Dust             Action = "dust"
	Churn            Action = "churn"
	Postpone         Action = "postpone"
	Sleep            Action = "sleep"
)

// Part names one of a node's processes, or both.
type Part string

// The parts.
const (
	Engine    Part = "engine"
	Consensus Part = "consensus"
	Both      Part = "both"
)

// Includes reports whether a fault on p strikes the process named one.
func (p Part) Includes(one Part) bool { return p == Both || p == one }

// Fault is a [[fault]] block. With neither For nor Until it lasts until run_until.
type Fault struct {
	At     Time     `toml:"at"`
	For    Duration `toml:"for"`
	Until  Time     `toml:"until"`
	Action Action   `toml:"action"`
	Target Target   `toml:"target"`
	Part   Part     `toml:"part"`

	Age Duration `toml:"age"`
	// OneWay plays nodes that are heard and hear nothing. It is off because a partition usually cuts both ways. Turn it on
	// to test what a deaf node serves. Nothing was measured, and it has no journal entry.
	OneWay  bool     `toml:"one_way"`
	Share   float64  `toml:"share"`
	Burst   Duration `toml:"burst"`
	Reorder bool     `toml:"reorder"`
	By      Duration `toml:"by"`
	Factor  float64  `toml:"factor"`
	Count   int      `toml:"count"`
	Tactic  string   `toml:"tactic"`
	Rate    float64  `toml:"rate"`
}

// HarmsLinks reports whether the action strikes the targets' links, and not their processes.
func (a Action) HarmsLinks() bool { return a == Partition || a == Loss || a == Jitter }

// Pays reports whether the action only sends its targets transfers.
func (a Action) Pays() bool { return a == Dust || a == Churn }

// Timed reports whether the fault has a `for`, which may be zero: a crash and a restart at once.
func (f *Fault) Timed() bool { return f.For.given }

// Target says which nodes a fault strikes. Exactly one field is set.
type Target struct {
	Stake       float64 `toml:"stake"`
	Nodes       float64 `toml:"nodes"`
	Miners      float64 `toml:"miners"`
	Legacy      float64 `toml:"legacy"`
	Proposers   int     `toml:"proposers"`
	Aggregators float64 `toml:"aggregators"`
	// Fault, counted from 1, is an earlier one whose nodes this strikes too.
	Fault int `toml:"fault"`
}

// Live reports whether the target depends on duties at the moment of the fault.
func (t Target) Live() bool { return t.Proposers > 0 || t.Aggregators > 0 }

// Expect is the [expect] section. Zero means not asked for.
type Expect struct {
	WaitP99            Duration `toml:"wait_p99"`
	WaitMax            Duration `toml:"wait_max"`
	CalmWait           Duration `toml:"calm_wait"`
	HandoffGap         Duration `toml:"handoff_gap"`
	TerminalCandidates int      `toml:"terminal_candidates"`
	ShadowBlocks       int      `toml:"shadow_blocks"`
	CatchUpBlocks      int      `toml:"catch_up_blocks"`
	CatchUpTime        Duration `toml:"catch_up_time"`
	Recovery           Duration `toml:"recovery"`
	WorkRateShare      float64  `toml:"work_rate_share"`
	LongestSilence     Duration `toml:"longest_silence"`
	IdleSyncing        Duration `toml:"idle_syncing"`
	RSSMB              int      `toml:"rss_mb"`
	BusyAnswers        int      `toml:"busy_answers"`
	Eras               int      `toml:"eras"`
	Snapshots          int      `toml:"snapshots"`
}

// Read parses the scenario file at path.
func Read(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario.
func Parse(text []byte) (*Scenario, error) {
	s := &Scenario{Text: string(text)}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s); err != nil {
		return nil, explain(err)
	}
	s.fillDefaults()
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q; `go doc ./internal/lab/scenario` lists the keys", line, strings.Join(first.Key(), "."))
	}
	if located, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := located.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// readsPerTransferDefault is light, but gives the checker balances to check in every run.
const readsPerTransferDefault = 0.2

// impatientShareDefault keeps a node from passing only because its clients are polite.
const impatientShareDefault = 0.25

func (s *Scenario) fillDefaults() {
	if !s.Network.Slot.given {
		s.Network.Slot.Duration = 2 * time.Second
	}
	for i := range s.Loads {
		l := &s.Loads[i]
		if l.From.Anchor == Unset {
			l.From.Anchor = Start
		}
		if l.Until.Anchor == Unset {
			l.Until = s.RunUntil
		}
		if !l.Lifetime.given {
			l.Lifetime.Duration = 2 * time.Minute
		}
		if l.ImpatientShare == nil {
			l.ImpatientShare = new(impatientShareDefault)
		}
		if l.ReadsPerTransfer == nil {
			l.ReadsPerTransfer = new(readsPerTransferDefault)
		}
	}
	for i := range s.Faults {
		if s.Faults[i].Part == "" {
			s.Faults[i].Part = Both
		}
	}
}
