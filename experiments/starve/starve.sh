#!/usr/bin/env bash
# starve.sh BIN NODE_CORES LAB_CORES OUT, such as: starve.sh bin 0-1 2-3 out/starved
# Plays a short peak, with 30% of stake killed, while all 16 nodes share NODE_CORES.
set -eu
bin=$(cd "$1" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$bin/larchmont-lab" "$work"
printf '#!/bin/sh\nexec taskset -c %s "%s/larchmont" "$@"\n' "$2" "$bin" >"$work/larchmont"
chmod +x "$work/larchmont"
sed 's/terminal+2m/terminal+60s/; s/handoff_after = "40s"/handoff_after = "8s"/' "$(dirname "$0")/../../scenarios/peak.toml" >"$work/peak.toml"
printf '[[fault]]\nat = "terminal+0s"\naction = "kill"\ntarget = { stake = 0.3 }\n' >>"$work/peak.toml"
taskset -c "$3" "$work/larchmont-lab" rehearse "$work/peak.toml" --out "$4"
