package operator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	clockOffsetMaxMs = 1000
	diskFreeMinBytes = 2 << 30
	peersMin         = 2
)

// Readiness is how the network and one node stand for the handoff.
type Readiness struct {
	Ready bool   `json:"ready"`
	Phase string `json:"phase"`
	// TimeLeftMs is null unless a threshold is armed and ahead.
	TimeLeftMs *uint64 `json:"time_left_ms"`

	// Shares, from 0 to 1.
	StakeOnline      float64 `json:"stake_online"`
	StakeSignalled   float64 `json:"stake_signalled"`
	PeersOnOldRules  float64 `json:"peers_on_old_rules"`
	BlocksOnOldRules float64 `json:"blocks_on_old_rules"`
	// DifferingPeers will not hand off where this node will.
	DifferingPeers []rest.DifferingPeer `json:"differing_peers"`

	// Warning rests on the word of peers, so it fails no check.
	Warning string `json:"warning,omitempty"`

	Checks []Check `json:"checks"`
}

// Check is one thing that an operator can put right.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy,omitempty"`
}

// Assess judges a node's account of itself, and the network file in its home unless that is nil.
func Assess(node rest.Handoff, file *network.File) Readiness {
	var c rest.Consensus
	if node.Consensus != nil {
		c = *node.Consensus
	}
	r := Readiness{
		Phase: node.Phase, StakeOnline: share(c.OnlineStake, c.TotalStake), StakeSignalled: share(c.SignalledStake, c.TotalStake),
		PeersOnOldRules: share(node.Peers.OldRules, node.Peers.Total), BlocksOnOldRules: share(node.Work.OldRulesBlocks, node.Work.SampleBlocks),
		DifferingPeers: node.Peers.Differing, Warning: node.Warning,
	}
	if at := node.Work.ExpectedAtMs; at != nil && node.Warning == "" {
		r.TimeLeftMs = new(max(*at, node.TimeMs) - node.TimeMs)
	}
	var beacon *network.Beacon
	if file != nil {
		beacon = file.Beacon()
		name, installed := file.Revision().Name(), node.NetworkFile.Installed
		r.check("network file", name == installed, fmt.Sprintf("it is %s, and the node runs %s", name, installed),
			"the node refused the file, and its log says why; install the right one before any restart")
	}
	r.check("newest file", node.NetworkFile.Advice == "", node.NetworkFile.Installed+" is installed",
		node.NetworkFile.Advice)
	r.checkEngine(node)
	if r.check("consensus", c.Up, map[bool]string{true: "it is running", false: "it has not reported to the engine"}[c.Up], "run `larchmont node`, which starts both; if it is running, read its log") {
		r.checkConsensus(node, c, beacon)
	}
	r.Ready = !slices.ContainsFunc(r.Checks, func(c Check) bool { return !c.OK })
	return r
}

func (r *Readiness) check(name string, ok bool, detail, remedy string) bool {
	if ok {
		remedy = ""
	}
	r.Checks = append(r.Checks, Check{Name: name, OK: ok, Detail: detail, Remedy: remedy})
	return ok
}

func (r *Readiness) checkEngine(node rest.Handoff) {
	r.check("rules", node.Rules == rest.RulesUpgraded, "the network file has the "+node.Rules+" rules",
		"install the current network file; on the old rules this node will follow a shadow chain")
	r.check("engine synced", !node.Sync.Syncing, withReason(fmt.Sprintf("at height %d", node.Sync.Height), node.Sync.Reason),
		"do as the reason says, or mend the other checks that fail; if there are none, wait")
	peersRemedy := "open the peer-to-peer port, and name upgraded nodes in engine.p2p.boot"
	if p := node.Peers; p.Total >= peersMin || p.Total > 0 && p.OldRules == p.Total {
		peersRemedy = "too few of its peers have upgraded: wait for them, or name upgraded nodes in engine.p2p.boot"
	}
	if node.Copy != nil {
		r.check("peer id", false, rest.CopyDetail, rest.CopyRemedy)
		peersRemedy = rest.CopyRemedy
	}
	r.check("engine peers", node.Peers.Total-node.Peers.OldRules >= peersMin, fmt.Sprintf("%d, of which %d on the old rules", node.Peers.Total, node.Peers.OldRules),
		peersRemedy)
	r.check("peers agree", node.Peers.ChosenDiffering <= node.Peers.ChosenAgreeing,
		fmt.Sprintf("of the peers that it chose, %d have these handoff settings (%s), and %d have others",
			node.Peers.ChosenAgreeing, node.Digest.Short(), node.Peers.ChosenDiffering),
		"this node is the odd one out: install the current network file")
	if node.Phase == rest.PhaseWork {
		remedy := "if other nodes see the same, the miners have quit and no threshold will come; " +
			"see the runbook on overrides"
		r.check("mining", !node.Work.Stalled, fmt.Sprintf("the last block was %s ago", sinceLastBlock(node)),
			cmp.Or(node.Warning, remedy))
	}
	if disk := node.Disk; disk != nil {
		r.check("disk", disk.FreeBytes >= diskFreeMinBytes, fmt.Sprintf("%.1f GB free", float64(disk.FreeBytes)/1e9), "free some space, or keep less history")
	}
}

func (r *Readiness) checkConsensus(node rest.Handoff, c rest.Consensus, beacon *network.Beacon) {
	r.check("layers agree", c.Mismatch == "", cmp.Or(c.Mismatch, "on the chain and the handoff"), "give both processes the same --home")
	feeAccount := "each validator's owner"
	if node.FeeAccount != nil {
		feeAccount = node.FeeAccount.String()
	}
	r.check("fee account", true, feeAccount, "")
	for _, fault := range c.KeyFaults {
		r.check("key "+fault.Fault, false, DescribeFault(fault), fault.Remedy)
	}
	if !r.check("beacon chain", c.TotalStake > 0, fmt.Sprintf("%d validators", c.Validators), "install the network file with the beacon genesis, once it is published") {
		return
	}
	r.check("program", c.Versions.Warning() == "",
		fmt.Sprintf("it knows version %d of the rules, and version %d is in force",
			c.Versions.Known, c.Versions.InForce), c.Versions.Warning())
	peersRemedy := "open the peer-to-peer port, and check consensus.p2p.boot"
	if node.Copy != nil {
		peersRemedy = rest.CopyRemedy
	}
	r.check("consensus peers", c.Peers >= peersMin, fmt.Sprint(c.Peers), peersRemedy)
	r.check("clock", max(c.ClockOffsetMs, -c.ClockOffsetMs) <= clockOffsetMaxMs, fmt.Sprintf("%+d ms from the peers'", c.ClockOffsetMs), "turn on time synchronisation, such as chrony")
	r.checkTimeServers(cmp.Or(c.TimeServers, new(rest.TimeServers)))
	if beacon != nil && node.TimeMs < beacon.TimeMs {
		// Nobody votes yet, so the checks below would fail, with remedies for faults that are not there.
		start := time.UnixMilli(int64(beacon.TimeMs)).UTC().Format(time.RFC3339)
		r.check("beacon started", false, "it starts at "+start, "nothing is wrong; check again after that time")
		return
	}
	if dispute := c.SeriousDispute(); dispute != "" { // The checks below would blame the clock, the peers or absent stake.
		r.check("blocks agree", false, dispute, rest.DisputeRemedy)
		return
	}
	r.check("consensus synced", c.Syncing == "", withReason(fmt.Sprintf("at slot %d of %d", c.HeadSlot, c.Slot), c.Syncing),
		"wait; if the slot does not rise, look at the checks of peers and the clock")
	r.check("keys", c.ActiveKeys == c.Keys, fmt.Sprintf("%d of %d validator keys are in the set", c.ActiveKeys, c.Keys),
		"see `larchmont validator status`: deposit for the rest, wait for their activation or reinstatement, or remove those that have left")
	r.check("finality", c.FinalizedSlot > 0 && c.Slot <= c.FinalizedSlot+FinalityLagSlotsMax, fmt.Sprintf("slot %d is final", c.FinalizedSlot), "2/3 of stake must be online and connected; see the runbook")
	r.check("stake online", node.Phase == rest.PhaseStaked || r.StakeOnline >= SafeOnlineShare,
		fmt.Sprintf("%s of stake is online; %.0f%% is wanted before the day", OnlineShare(r.StakeOnline, 1), 100*SafeOnlineShare),
		"find the missing validators with `larchmont handoff roll-call`, or put the day off; see the runbook")
	r.check("stake agrees", r.StakeSignalled >= SafeOnlineShare,
		fmt.Sprintf("%.1f%% of stake has these handoff settings; %.0f%% is wanted",
			100*r.StakeSignalled, 100*SafeOnlineShare),
		"`larchmont handoff roll-call` shows who has which network file")
}

func withReason(detail, reason string) string {
	if reason == "" {
		return detail
	}
	return detail + "; " + reason
}

// DescribeFault says in a line what is wrong, and with how many keys.
func DescribeFault(fault rest.KeyFault) string {
	if fault.Keys > 1 {
		return fmt.Sprintf("%s (and %d more keys)", fault.Detail, fault.Keys-1)
	}
	return fault.Detail
}

// OnlineShare words the share of stake that is online. Votes are summed only from over a third, so zero stands for any less.
func OnlineShare(share float64, decimals int) string {
	if share == 0 {
		return "a third or less"
	}
	return fmt.Sprintf("%.*f%%", decimals, 100*share)
}

func (r *Readiness) checkTimeServers(servers *rest.TimeServers) {
	found := fmt.Sprintf("%d of %d answer", servers.Answered, servers.Named)
	remedy := "name NTS servers in consensus.time_servers, and let the node reach them"
	if servers.Differing > 0 {
		found += fmt.Sprintf(", %d of them over 2 s from this clock", servers.Differing)
		remedy = "check this machine's clock, and if it is right, replace the servers that the consensus log names"
	}
	r.check("time servers", servers.MostAnswer(), found, remedy+"; without most of them, a blackout ends only by `validator resume`")
}
