#!/usr/bin/env bash
# Plays the return of a fifth on 40 whole nodes in virtual time, with and without the remedies (journal/when-a-fifth-returns.md).
#
#   experiments/comeback/whole.sh OUT build
#   experiments/comeback/whole.sh OUT with|without SEED
#
# The programs are built to scale, as in experiments/downlinks/play.sh.
set -euo pipefail
out=$(realpath -m "$1")
cd "$(dirname "$0")/../.."
mkdir -p "$out"

if [ "$2" = build ]; then
  edited=()
  edit() {
    sed "$2" "$1" >"$out/${1//\//-}"
    edited+=("\"$PWD/$1\": \"$out/${1//\//-}\"")
  }
  build() {
    (IFS=, && echo "{\"Replace\": {${edited[*]}}}") >"$out/overlay.json"
    go build -overlay "$out/overlay.json" -o "$out/$1" ./cmd/larchmont-lab
  }
  edit internal/consensus/aggregation/route/roster.go 's/groupCount = 16/groupCount = 2/'
  edit internal/consensus/aggregation/route/router.go 's/HostsMax: [0-9]*/HostsMax: 0/g'
  edit internal/platform/home/settings.go 's/PeersDefault = 16/PeersDefault = 6/'
  edit internal/execution/txgossip/plumtree/link.go 's/SourcesAllMax = 64, 16/SourcesAllMax = 4, 1/'
  edit internal/execution/txgossip/plumtree/router.go 's/Upstreams: 8/Upstreams: 4/'
  build with
  edit internal/consensus/aggregation/route/resting.go 's/watchedMin = 2/watchedMin = 1e9/'
  edit internal/execution/txgossip/plumtree/rebalance.go '/wasEager/d'
  edit internal/platform/p2p/table.go 's/ + rand.N(surplusSpread)//'
  build without
  exit
fi

cat >"$out/$2-$3.toml" <<END
name = "$2-$3"
seed = $3
run_until = "terminal+110s"

[network]
nodes = 40
validators = 300
validator_nodes = 36
miners = 4
merchants = 4000
link_delay = ["210ms", "230ms"]
work_block_time = "2s"
handoff_after = "20s"
state = "10MB"

[[load]]
from = "terminal+55s"
until = "terminal+105s"
rate = 500
payer_skew = 0.8
payee_skew = 1.1
lifetime = "2m"

[[fault]]
at = "terminal+10s"
for = "60s"
action = "kill"
target = { stake = 0.2 }
END
"$out/$2" simulate network --keep --out "$out" "$out/$2-$3.toml"
