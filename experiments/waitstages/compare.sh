#!/usr/bin/env bash
# Plays short rehearsals side by side, and prints the wait, its stages and the cost of each.
#
#   experiments/waitstages/compare.sh BIN:SCENARIO[:CHANGE...] ...
#
# BIN is a directory that holds both programs, and SCENARIO is a name in scenarios/. The changes are
# 1s (slots), slow (three times the delay) and down (30% of stake is killed at the terminal block).
set -u
root=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -C "$root/experiments/waitstages" -o "$work/stages" . || exit 1

play() {
	IFS=: read -r bin scenario changes <<<"$1"
	local out=$work/${1##*/}
	sed "s/terminal+2m/terminal+${SPAN:-60s}/; s/^handoff_after.*/handoff_after = \"15s\"/; /^\[expect\]/,\$d" \
		"$root/scenarios/$scenario.toml" >"$out.toml"
	for change in ${changes//:/ }; do
		case $change in
		1s) sed -i 's/^\[network\]/&\nslot = "1s"/' "$out.toml" ;;
		slow) sed -i 's/^gossip_delay.*/gossip_delay = ["900ms", "2400ms"]/' "$out.toml" ;;
		down) printf '[[fault]]\nat = "terminal+0s"\naction = "kill"\ntarget = { stake = 0.3 }\n' >>"$out.toml" ;;
		esac
	done
	"$bin/larchmont-lab" rehearse "$out.toml" --out "$out" >"$out.txt" 2>&1
	{
		"$work/stages" "$out"
		grep -E '^wait |^a node|BROKEN|nodes: ' "$out.txt" | cut -c-120 | tr '\n' ' '
		echo
	} >"$out.result" 2>&1
}

for run in "$@"; do play "$run" & done
wait
cat "$work"/*.result
