#!/bin/bash
# Usage: play.sh BIN SCENARIO OUT FROM SECONDS [flags of rehearse]
# Plays a rehearsal, and watches every node for SECONDS, from FROM seconds after the terminal block. Both are multiples of 5.
# It prints each node's processor time and bytes for a transfer that was answered meanwhile, and then the lab's verdict.
# With PERF=1 it also leaves profiles in OUT, for parts.py. With STOP=1 it ends the run there, unchecked.
bin=$1 scenario=$2 out=$3 from=$4 seconds=$5
shift 5
mkdir -p "$out" && out=$(realpath "$out") || exit 2
"$bin/larchmont-lab" rehearse "$scenario" --out "$out/lab" --data "$out/data" "$@" >"$out/lab.log" 2>&1 &
lab=$!
trap 'kill $lab 2>/dev/null; wait 2>/dev/null; rm -rf "$out/data"' EXIT

# answered waits for the lab's line of that second, or the next, and prints how many transfers had an answer by then.
answered() {
	until awk -v at="$1" '/ sent, / && sub(/terminal\+/, "", $2) && $2 + 0 >= at { print $(NF - 6) - $(NF - 4); found = 1; exit } END { exit !found }' "$out/lab.log"; do
		kill -0 $lab 2>/dev/null || return 1
		sleep 0.1
	done
}
counters() {
	while read -r pid node _; do
		echo "$node $(awk '{ print $14 + $15 }' "/proc/$pid/stat") $(awk '/^write_bytes/ { print $2 }' "/proc/$pid/io")"
	done <"$out/pids.txt"
}

before=$(answered "$from") || { tail -3 "$out/lab.log"; exit 2; }
for pid in $(pgrep -P $lab); do
	tr '\0' ' ' <"/proc/$pid/cmdline" | sed -nE "s#.* (engine|consensus) --home .*/(node[0-9]+).*#$pid \2 \1\n#p"
done | grep . >"$out/pids.txt"
counters >"$out/before.txt"
if [ -n "${PERF:-}" ]; then
	perf record -q -e cpu-clock -F 499 -g -o "$out/perf.data" -p "$(cut -d' ' -f1 "$out/pids.txt" | paste -sd,)" -- sleep "$seconds" &
	for node in node0 node1; do
		admin=$(awk -F"'" '/^\[/ { part = $0 } part == "[engine]" && /^admin_listen/ { print $2 }' "$out/data/$node/node.toml")
		curl -s -o "$out/$node.allocs" "http://$admin/debug/pprof/allocs?seconds=$seconds" &
	done
fi
after=$(answered $((from + seconds))) || { tail -3 "$out/lab.log"; exit 2; }
echo $((after - before)) >"$out/count.txt"
counters | paste "$out/before.txt" - | awk -v count=$((after - before)) -v seconds="$seconds" '
	{ n = substr($1, 5) + 0; time[n] += ($5 - $2) * 1e4 / count; bytes[n] += ($6 - $3) / count; if (n >= nodes) nodes = n + 1 }
	END {
		for (n = 0; n < nodes; n++) { times = times sprintf(" %.0f", time[n]); written = written sprintf(" %.0f", bytes[n]) }
		printf "answered %.0f/s\nµs by node:%s\nbytes written:%s\n", count / seconds, times, written
	}'
if [ -n "${STOP:-}" ]; then
	sleep 2
	kill -KILL $lab # Or it would judge a run that was cut short. Its nodes end with it.
	exit
fi
wait $lab
grep -E 'BROKEN|MISSED|^VOID|^wait p50|^recovery|^staked|^a node|: (pass|fail)' "$out/lab.log" | cut -c1-170
