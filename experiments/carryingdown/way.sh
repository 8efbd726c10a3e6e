#!/usr/bin/env bash
# Sends one block to 3,200 nodes in virtual time (journal/carrying-down.md). It changes no file.
#
#   POOLS=PREFIX [UP=3] [DOWN=1] [SEEDS=4] experiments/carryingdown/way.sh calm=1 calm=1,window=2 parent=1 dead=2,dialled=1
#
# The pools take two minutes on three cores and 15 GB, and are kept under PREFIX. A case then takes ten seconds.
# window=1 gives the proposer's connections TCP's first window, and window=2 gives it to all.
set -euo pipefail
here=$(dirname "$(realpath "$0")") work=$(mktemp -d) && trap 'rm -r "$work"' EXIT
cd "$here/../.."
export HOW=kill POOLS UP=${UP:-3} DOWN=${DOWN:-1} SEEDS=${SEEDS:-4}
edited=()
put() { edited+=("\"$PWD/$1\": \"$2\""); }
edit() { sed "$2" "$1" >"$work/${1//\//-}" && put "$1" "$work/${1//\//-}"; }
build() {
  for file in "$1"/*_test.go; do put "$file" ""; done
  put "$1/zz_test.go" "$here/$2_test.go.txt"
  (IFS=, && echo "{\"Replace\": {${edited[*]}}}") >"$work/overlay.json"
  go test -c -vet=off -overlay "$work/overlay.json" -o "$work/$2" "./$1" && edited=()
}

if [ ! -e "$POOLS-kill-2" ]; then
  # Each of three streams is a third of the peak, from 200 origins that stand for 3,200.
  edit internal/execution/txgossip/plumtree/beat.go 's/busyPerSecond = 300/busyPerSecond = 100/; s/busyRushBurst = 1000, 4/busyRushBurst = 200, 4/'
  edit internal/execution/txgossip/plumtree/carry.go 's/carriedBytesPerSecond = .*/& \/ 3/'
  # A node reads what has arrived before it builds or fills a block, unless it is starved.
  edit internal/lab/sim/transfers/node.go 's/^\tn.router.Receive(e.atMs, e.from.id, e.message)/&\nfor _, p := range e.message.Pushes {\nif k := decode(p.Encoded); n.arrivedMs[k] == 0 \&\& !n.starved {\nn.arrivedMs[k] = e.atMs\n}\n}/; s/^\tif n.arrivedMs != nil {/if n.arrivedMs[number] == 0 {/'
  build internal/lab/sim/transfers pools
  for stream in 0 1 2; do STREAM=$stream OUT=$POOLS-kill-$stream GOMAXPROCS=1 "$work/pools" & done
  wait
fi
for file in internal/consensus/peers/*.go internal/compactblock/*.go; do
  case $file in
  *_test.go) ;;
  */compactblock/* | */gossip.go) edit "$file" 's#"\(.*\)/platform/p2p"#p2p "\1/tailp2p"#' ;;
  *) put "$file" "" ;;
  esac
done
put internal/tailp2p/p2p.go "$here/p2p.go.txt" && build internal/consensus/peers way
CASES=$* GOMAXPROCS=1 "$work/way"
