#!/usr/bin/env bash
# Runs Larchmont as shipped and CometBFT in turn on the same scenarios, and prints a table of all the runs in OUT_DIR.
# BIN_DIR holds larchmont, larchmont-lab and cometbft. Linux only. To confine both chains to some cores, run it under taskset.
# RUNS=n sets the runs of each case, and TUNINGS replaces a case's tunings. A run takes about a minute,
# and one that OUT_DIR already holds is not repeated.
set -euo pipefail

# Case, scenario, nodes, and the tunings of CometBFT to try. In a+b, tunings/b.toml overrides tunings/a.toml.
cases='
steady     steady 24 tuned tuned+eager
steady-12  steady 12 tuned tuned+eager
steady-6   steady  6 tuned tuned+eager
down       down   24 tuned+impatient
peak       peak   24 tuned
peak-6     peak    6 tuned+eager'

if (($# < 2)); then
	echo "usage: compare.sh BIN_DIR OUT_DIR [CASE...]; the cases are:$cases" >&2
	exit 2
fi
mkdir -p "$2"
bin=$(realpath "$1") out=$(realpath "$2")
shift 2
# shellcheck disable=SC2046 # One argument for each case.
(($#)) || set -- $(awk '{print $1}' <<<"$cases")
cd "$(dirname "$0")"

# Prints each second how busy the cores that we may use were, in percent, until this script ends.
watch_cores() {
	local allowed idle total idle0=0 total0=0
	allowed=$(awk '/^Cpus_allowed_list/ {print $2}' /proc/$$/status)
	while kill -0 $$ 2>/dev/null; do
		read -r idle total < <(awk -v allowed="$allowed" '
			BEGIN { for (i = split(allowed, spans, ","); i; i--) { n = split(spans[i], ends, "-"); for (c = ends[1]; c <= ends[n]; c++) ours["cpu" c] } }
			$1 in ours { idle += $5 + $6; for (f = 2; f <= 9; f++) total += $f }
			END { printf "%.0f %.0f\n", idle, total }' /proc/stat)
		((total0 == 0)) || echo $((100 - 100 * (idle - idle0) / (total - total0)))
		idle0=$idle total0=$total
		sleep 1
	done
}

# play CASE SCENARIO NODES RUN SIDE, where SIDE is larchmont or cometbft-TUNING.
play() {
	local dir=$out/runs/$1/$5/$4 tuning=${5#cometbft-} watcher runtime=()
	[[ ! -f $dir/report.json ]] || return 0
	[[ $tuning == default ]] || runtime=(GOMAXPROCS=2 GOGC=200)
	mkdir -p "$dir"
	sed -E "s/^seed = .*/seed = $4/; s/^(nodes|validator_nodes) = .*/\1 = $3/" "scenarios/$2.toml" >"$dir/scenario.toml"
	echo "$(date +%T) $1, $5, run $4" >&2
	watch_cores >"$dir/busy.txt" &
	watcher=$!
	if [[ $5 == larchmont ]]; then
		"$bin/larchmont-lab" rehearse "$dir/scenario.toml" --out "$dir"
	else
		env "${runtime[@]}" "$bin/cometbft" run "$dir/scenario.toml" "$(sed -E 's|[^+]+|tunings/&.toml|g; s/\+/,/g' <<<"$tuning")" "$dir"
	fi >"$dir/output.txt" 2>&1 || { echo "failed: see $dir/output.txt" >&2 && status=1; }
	kill "$watcher"
}

status=0
for name; do
	read -r _ scenario nodes tunings < <(grep "^$name " <<<"$cases") || { echo "no case $name" >&2 && exit 2; }
	for run in $(seq "${RUNS:-3}"); do
		play "$name" "$scenario" "$nodes" "$run" larchmont
		for tuning in ${TUNINGS:-$tunings}; do
			play "$name" "$scenario" "$nodes" "$run" "cometbft-$tuning"
		done
	done
done
"$bin/cometbft" table "$out/runs"
exit $status
