#!/usr/bin/env bash
# Measures how a node's cost grows, and prints the tables of journal/earlier-figures.md.
#
#   go build -o bin/ ./cmd/... && experiments/growth/run.sh [nodes] [validators] [load]
#
# Needs jq, and a quiet machine: 32 cores and 64 GB for 200 nodes. Each series takes about six minutes.
# Every figure is from the staked period of a checked rehearsal, which is kept under $OUT.
set -euo pipefail
BIN=${BIN:-bin} OUT=${OUT:-out/growth}
mkdir -p "$OUT"

# scenario NAME NODES VALIDATORS HOSTS SECONDS
scenario() {
	cat <<-END
		name = "$1"
		seed = 31
		run_until = "terminal+$5s"
		[network]
		nodes = $2
		validators = $3
		validator_nodes = $4
		miners = 4
		accounts = 200000
		merchants = 40000
		gossip_delay = ["300ms", "800ms"]
		work_block_time = "2s"
		handoff_after = "6s"
	END
}

# load RATE FROM UNTIL
load() {
	cat <<-END
		[[load]]
		rate = $1
		from = "$2"
		until = "$3"
		payer_skew = 0.8
		payee_skew = 1.1
		retry_share = 0.05
		conflict_share = 0.01
		invalid_share = 0.01
	END
}

heading() {
	echo
	echo "| $1 | Cores | MB | KB/s in | KB/s out | Messages/s in | Of KB/s in: transfers, blocks, votes | p99 wait, s |"
	echo "|---|---|---|---|---|---|---|---|"
}

# measure NAME [LABEL] rehearses the scenario on its input, and prints a row for each level of load.
measure() {
	cat >"$OUT/$1.toml"
	"$BIN/larchmont-lab" rehearse "$OUT/$1.toml" --out "$OUT/$1" >"$OUT/$1.log" 2>&1 || echo "$1 FAILED: see $OUT/$1.log"
	jq -r --arg row "${2:-}" '.levels[]? | . as $level | .node_cost
		| def pair(a; b): "\(a | round) / \(b | round)";
		  def part(pattern): [.kb_per_s_by_protocol | to_entries[] | select(.key | test(pattern)) | .value.in_p50] | add // 0 | round;
		[if $row == "" then $level.rate else $row end, "\(.cores_p50) / \(.cores_max)", pair(.rss_mb_p50; .rss_mb_max),
			pair(.kb_per_s.in_p50; .kb_per_s.in_max), pair(.kb_per_s.out_p50; .kb_per_s.out_max),
			pair(.messages_per_s.in_p50; .messages_per_s.in_max),
			"\(part("^engine/(?!status)")), \(part("^consensus/(?!votes|host)")), \(part("votes"))",
			if $level.rate > 0 then ($level.wait_ms.p99 / 10 | round) / 100 else "" end]
		| "| \(join(" | ")) |"' "$OUT/$1/report.json"
}

steady() { scenario "$1" "$2" "$3" "$4" 50 && load 104 start terminal+50s; }

(($#)) || set -- nodes validators load
for series; do
	case $series in
	nodes)
		heading "Nodes (hosts)"
		for n in 16 50 100 200; do
			steady "nodes-$n" "$n" 1500 $((n / 2)) | measure "nodes-$n" "$n ($((n / 2)))"
		done
		;;
	validators)
		heading Validators
		for v in 16 150 1500 6000; do
			steady "validators-$v" 32 "$v" 16 | measure "validators-$v" "$v"
		done
		;;
	load)
		heading "Transfers/s"
		{
			scenario load 50 1500 25 180
			load 104 start terminal+10s # The handoff is checked by a load of its own.
			load 104 terminal+50s terminal+90s
			load 500 terminal+90s terminal+130s
			load 1000 terminal+130s terminal+180s
		} | measure load
		;;
	*) echo "no series $series: there are nodes, validators and load" >&2 && exit 2 ;;
	esac
done
