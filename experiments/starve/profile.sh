#!/usr/bin/env bash
# profile.sh BIN SCENARIO OUT, such as: taskset -c 0-10 profile.sh bin scenarios/tight-handoff.toml out/tight
# Plays a scenario with its nodes on the first NODE_CORES (8) of the cores that it is given, and samples all of them. account.py reads OUT.
set -u
mkdir -p "$3"
perf record -q -C "$(taskset -pc $$ | sed 's/.*: //')" -g -F 99 -k CLOCK_REALTIME -o "$3/perf.data" >/dev/null 2>&1 &
sampler=$!
timeout -s INT -k 20 "${LIMIT_S:-330}" "$1/larchmont-lab" rehearse "$2" --node-cores "${NODE_CORES:-8}" --out "$3/run" >"$3/log" 2>&1
kill "$sampler"
wait
