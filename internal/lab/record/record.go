package record

import "encoding/json"

// Record is one host's observations or, after Load, those of a whole run.
type Record struct {
	// RunID is a digest of the scenario and the start time. All hosts of a run share it.
	RunID string `json:"run_id"`
	// Setup is nil in the files of hosts other than 0, and never nil after Load.
	Setup *Setup `json:"setup,omitempty"`
	// Hosts has one entry in a file, and one for each file after Load. Fewer than
	// Setup.HostCount means that records are missing.
	Hosts []Host `json:"hosts"`
	// Nodes are ordered by index. With every host's file, Nodes[i].Index == i.
	Nodes []Node `json:"nodes"`
	// Blocks are ordered by height, then hash, each once. They include every block
	// of every node's final chain, and each orphan that an answer or a status named
	// and that a node would still serve, with its ancestors.
	Blocks []Block `json:"blocks"`
	// Loads has one entry for each [[load]] block of the scenario, in order.
	Loads []Traffic `json:"loads"`
	// Spooled holds the transfers, in no order, but for the last few thousand, which are in Transfers.
	Spooled   []Extent   `json:"spooled,omitempty"`
	Transfers []Transfer `json:"transfers"`
	// Reads are the clients' balance reads, ordered by time, and a closing audit of
	// finalized balances (staking, burn and fee accounts among them).
	Reads []BalanceRead `json:"reads"`
	// Faults has one entry for each [[fault]] block of the scenario, in order.
	Faults []Fault `json:"faults"`
	// Eras are those after the first, in order. Only host 0 reads them.
	Eras []Era `json:"eras,omitempty"`
}

// Era is a validator set, from a node's proof that the set before signed for it.
type Era struct {
	// AfterMs is the time of the boundary: the last block that the set before makes final.
	AfterMs int64 `json:"after_ms"`
	// Stakes has what each node holds in the set.
	Stakes []uint64 `json:"stakes"`
	// Others is the stake of the members that no node holds, which the fault `churn` brings.
	Others uint64 `json:"others,omitempty"`
	// Missing counts, by node, the validators that are not in the set.
	Missing map[int]int64 `json:"missing,omitempty"`
}

// Setup is what was asked for, and what follows from it.
type Setup struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Scenario is the text of the scenario file.
	Scenario string `json:"scenario"`
	// Network is the upgraded nodes' network file as it stood at the end.
	Network   json.RawMessage `json:"network"`
	Commit    string          `json:"commit"`
	HostCount int             `json:"host_count"`
	ChainID   string          `json:"chain_id"`
	// Threshold is the cumulative work at which the handoff was armed.
	Threshold  uint64 `json:"threshold"`
	SlotMs     int64  `json:"slot_ms"`
	EpochSlots int64  `json:"epoch_slots"`
	// BlockTimeMs is the genesis's aim for mined blocks.
	BlockTimeMs int64 `json:"block_time_ms,omitempty"`
	// StartMs is the scenario's `start`; ForecastMs is start plus handoff_after.
	StartMs    int64 `json:"start_ms"`
	ForecastMs int64 `json:"forecast_ms"`
	// GossipDelayMs is the range asked for, origin to receiver, and LinkDelayMs the
	// range asked for on each hop. At most one is set.
	GossipDelayMs [2]int64    `json:"gossip_delay_ms"`
	LinkDelayMs   [2]int64    `json:"link_delay_ms"`
	Expect        Expect      `json:"expect"`
	Genesis       Genesis     `json:"genesis"`
	Nodes         []NodeSetup `json:"nodes"`
}

// Expect is the scenario's [expect] section. Zero means not asked for.
type Expect struct {
	WaitP99Ms          int64   `json:"wait_p99_ms"`
	WaitMaxMs          int64   `json:"wait_max_ms"`
	HandoffGapMs       int64   `json:"handoff_gap_ms"`
	TerminalCandidates int     `json:"terminal_candidates"`
	ShadowBlocks       int     `json:"shadow_blocks"`
	CatchUpBlocks      int     `json:"catch_up_blocks"`
	CatchUpTimeMs      int64   `json:"catch_up_time_ms"`
	RecoveryMs         int64   `json:"recovery_ms"`
	WorkRateShare      float64 `json:"work_rate_share"`
	LongestSilenceMs   int64   `json:"longest_silence_ms"`
	RSSMB              int     `json:"rss_mb"`
	BusyAnswers        int     `json:"busy_answers"`
	Eras               int     `json:"eras,omitempty"`
	Snapshots          int     `json:"snapshots,omitempty"`
	IdleSyncingMs      int64   `json:"idle_syncing_ms,omitempty"`
	CalmWaitMs         int64   `json:"calm_wait_ms,omitempty"`
	// LoadWaitP99Ms has the ceiling of each [[load]] block.
	LoadWaitP99Ms []int64 `json:"load_wait_p99_ms,omitempty"`
}

// Genesis is where a replay starts.
type Genesis struct {
	Supply uint64 `json:"supply"`
	// Balances holds every account with money at genesis that the run can touch,
	// the staking account too. Any other address that the run names starts at 0.
	Balances map[string]uint64 `json:"balances"`
	// Untouched is the money in all other accounts: Balances and it sum to Supply.
	Untouched      uint64 `json:"untouched"`
	StakingAccount string `json:"staking_account"`
	BurnAccount    string `json:"burn_account"`
}

// NodeSetup is a node's role at the start.
type NodeSetup struct {
	Host       int    `json:"host"`
	Legacy     bool   `json:"legacy,omitempty"`
	Miner      bool   `json:"miner,omitempty"`
	Validators int    `json:"validators,omitempty"`
	Stake      uint64 `json:"stake,omitempty"`
	// Prunes says that the node keeps only a window of history.
	Prunes bool `json:"prunes,omitempty"`
	// HashesPerSecond is the rate that a miner is capped at.
	HashesPerSecond uint64 `json:"hashes_per_second,omitempty"`
	// FeeAccount receives the fees of the blocks that the node makes, and so tells
	// who made a block.
	FeeAccount string `json:"fee_account"`
}

// Host is the course of the run as one host saw it.
type Host struct {
	Index int `json:"index"`
	// NoReceiptFrom lists the nodes that gave this host no receipt, after a fault that may have cost them their history.
	NoReceiptFrom []int `json:"no_receipt_from,omitempty"`
	// TerminalMs is when this host first knew of a published block that crosses the
	// threshold, or 0 if it never did. Record.TerminalMs is the run's.
	TerminalMs int64 `json:"terminal_ms"`
	// HealedMs is run_until, when faults healed and load stopped.
	HealedMs int64 `json:"healed_ms"`
	// EndMs is when draining was over and the nodes' chains were read.
	EndMs int64 `json:"end_ms"`
	// Problems are reasons why the run cannot pass, whatever else it shows: it was
	// interrupted, a process died unasked, a receipt did not verify, a wait ran out.
	Problems []string `json:"problems,omitempty"`
}

// Interrupted is the problem of a host that was told to stop. It could read no node's chain, so its record gets no verdict.
const Interrupted = "the run was interrupted"

// Fault is one [[fault]] block and what it did.
type Fault struct {
	Action string `json:"action"`
	// Part is "engine", "consensus" or "both".
	Part   string `json:"part"`
	OneWay bool   `json:"one_way,omitempty"`
	// Share, ByMs and Factor are the settings of loss, clock_skew and slow_engine.
	Share  float64 `json:"share,omitempty"`
	ByMs   int64   `json:"by_ms,omitempty"`
	Factor float64 `json:"factor,omitempty"`
	// Targets are the nodes struck, on all hosts. Their stakes are in Setup.Nodes.
	Targets []int `json:"targets"`
	// FromMs and UntilMs span the fault: the earliest start and the latest end on
	// any host. FromMs is 0 if it never began. An upgrade is never undone, and its
	// UntilMs is when the node had been started again.
	FromMs  int64 `json:"from_ms"`
	UntilMs int64 `json:"until_ms"`
	// UndoneMs is when the lab began to undo it. By UntilMs it had started the last process again.
	UndoneMs int64 `json:"undone_ms,omitempty"`
	// Mends are the later times at which a target of corrupt was down, having asked to be mended.
	Mends []Mend `json:"mends,omitempty"`
	// Evidence is what the fault was seen to do. With none, it never bit.
	Evidence []Evidence `json:"evidence,omitempty"`
}

// Mend lasts from when a process stopped over a damaged store until it was started without that store.
type Mend struct {
	Node    int   `json:"node"`
	FromMs  int64 `json:"from_ms"`
	UntilMs int64 `json:"until_ms"`
}

// Evidence is one observed effect of a fault, such as 212 "writes refused".
type Evidence struct {
	Node  int    `json:"node"`
	What  string `json:"what"`
	Count int64  `json:"count"`
}

// TerminalMs is when the first published block crossed the threshold, or 0.
func (r *Record) TerminalMs() int64 {
	var first int64
	for _, h := range r.Hosts {
		first = earliest(first, h.TerminalMs)
	}
	return first
}

// earliest is the lesser of two times, where 0 stands for never.
func earliest(a, b int64) int64 {
	if a == 0 || (b != 0 && b < a) {
		return b
	}
	return a
}
