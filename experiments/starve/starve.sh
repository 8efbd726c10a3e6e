#!/usr/bin/env bash
# starve.sh BIN NODE_CORES LAB_CORES OUT [RATE], such as: starve.sh bin 0-1 2-7 out/starved 1600
# Plays a short peak, with 30% of stake killed, while all 16 nodes share NODE_CORES.
# RATE is 1,000 a second unless it is given. experiments/carried says how much of it was carried.
set -eu
bin=$(cd "$1" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$bin/larchmont-lab" "$work"
printf '#!/bin/sh\nexec taskset -c %s "%s/larchmont" "$@"\n' "$2" "$bin" >"$work/larchmont"
chmod +x "$work/larchmont"
sed 's/terminal+2m/terminal+60s/; s/handoff_after = "40s"/handoff_after = "8s"/' "$(dirname "$0")/../../scenarios/peak.toml" |
	awk -v rate="${5:-1000}" '$1 == "rate" { $3 *= rate / 1000 } 1' >"$work/peak.toml"
printf '[[fault]]\nat = "terminal+0s"\naction = "kill"\ntarget = { stake = 0.3 }\n' >>"$work/peak.toml"
taskset -c "$3" "$work/larchmont-lab" rehearse "$work/peak.toml" --out "$4"
