#!/usr/bin/env bash
# Plays whole nodes with and without the aggregators' downlinks (journal/through-the-aggregators.md).
#
#   experiments/downlinks/play.sh OUT build
#   experiments/downlinks/play.sh OUT virtual|real true|false RATE BANDWIDTH SECONDS [MORE_SCENARIO]
#
# The programs are built to scale: two groups in place of 16, and a quarter of the peers, so that 40 nodes
# have two levels of aggregators, and gossip takes nearly as many hops as among thousands.
# With ROWS=0 the build has no tellers (journal/tellers.md).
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
  for downlinks in true false; do
    edited=()
    edit internal/consensus/aggregation/route/roster.go 's/groupCount = 16/groupCount = 2/'
    edit internal/consensus/aggregation/route/router.go "s/HostsMax: [0-9]*/HostsMax: 0/g; s/Downlinks: true/Downlinks: $downlinks/; s/Rows: 4/Rows: ${ROWS:-4}/"
    edit internal/platform/home/settings.go 's/PeersDefault = 16/PeersDefault = 4/'
    edit internal/execution/txgossip/plumtree/link.go 's/SourcesAllMax = 64, 16/SourcesAllMax = 4, 1/'
    edit internal/execution/txgossip/plumtree/router.go 's/LowHopPercent: 8/LowHopPercent: 40/'
    (IFS=, && echo "{\"Replace\": {${edited[*]}}}") >"$out/overlay.json"
    go build -overlay "$out/overlay.json" -o "$out/$downlinks/" ./cmd/...
  done
  exit
fi

name=$2-$3-$4-$5
cat >"$out/$name.toml" <<END
name = "$name"
seed = 1
run_until = "terminal+$6s"

[network]
nodes = 40
validators = 300
validator_nodes = 30
miners = 4
merchants = 4000
link_delay = ["145ms", "170ms"]
bandwidth = "$5"
work_block_time = "2s"
handoff_after = "20s"
state = "10MB"

[[load]]
from = "terminal+15s"
until = "terminal+$6s"
rate = $4
payer_skew = 0.8
payee_skew = 1.1
lifetime = "2m"

${7:-}
END
if [ "$2" = virtual ]; then
  "$out/$3/larchmont-lab" simulate network --keep --out "$out" "$out/$name.toml"
else
  "$out/$3/larchmont-lab" rehearse "$out/$name.toml" --out "$out/$name"
fi
go run -C experiments/waitstages . "$out/$name"
