#!/usr/bin/env bash
# Usage: run.sh LARCHMONT COUNT NEW_FOLDER [LOOPBACK_ADDRESS]
# Imports COUNT accounts; starts one node from the state file and one from that peer; mines, hands off, pays, restarts
# and exports; and compares the export with a replay of the blocks. It needs 140 bytes of disk for each account.
set -euo pipefail
larchmont=$(realpath "$1") count=$2 ip=${4:-127.0.0.1}
mkdir "$3"
go build -C "$(dirname "$0")" -o "$(realpath "$3")/accounts" accounts.go
cd "$3"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true' EXIT

timed() { /usr/bin/time -f "== $1: %e s, %U s user, %S s system, %M KB" "${@:2}"; }
await() {
  local began=$EPOCHREALTIME
  until "${@:2}" >/dev/null 2>&1; do sleep 0.05; done
  awk "BEGIN { printf \"== $1: %.2f s\n\", $EPOCHREALTIME - $began }"
}
status() { curl -sf "http://$ip:90${1}0/v1/status" | jq -en "input | $2"; }
start() {
  "$larchmont" node --home "n$1" >>"n$1.log" 2>&1 &
  pids[$1]=$!
}
stop() { kill "${pids[$1]}" && wait "${pids[$1]}"; }
init() {
  "$larchmont" node init --home "n$1" --network "$2" --fee-account "$owner" --engine.hashes-per-second 4000 --engine.serve-mbit-s 10000 \
    --api.listen "$ip:90${1}0" --consensus.admin-listen "$ip:90${1}2" --engine.p2p.listen "$ip:90${1}3" --consensus.p2p.listen "$ip:90${1}4" \
    --engine.p2p.test-network --consensus.p2p.test-network "${@:3}"
}
install() { for home in "${@:2}"; do "$larchmont" network install "$1" --home "$home"; done; }
opening() { echo "$owner,1000000000" && ./accounts $((count - 1)); }

owner=$("$larchmont" keys new owner.key)
opening >opening.csv
sync opening.csv
timed import "$larchmont" network init --balances opening.csv --block-time 1s --difficulty 8000
rm opening.csv
cp network.json alone.json
read -ra boot < <(init 1 network.json)
init 2 alone.json "${boot[@]}"
start 1
await "load from the file" grep -q "installed the opening" n1.log
start 2
await "fetch from a peer" grep -q "installed the opening" n2.log
await mining status 2 '.head.height > 2'

"$larchmont" network upgrade network.json
install network.json n1 n2
"$larchmont" validator create --home n1 # It has a quarter of the stake, so finality goes on while it restarts.
"$larchmont" validator create --home n2 --count 3
for home in n1 n2; do "$larchmont" validator deposit --home $home --key owner.key; done
buried() { "$larchmont" network beacon-genesis --home n1 --out beacon.json --depth 6 --start-in 5s | grep 'of 4 validators'; }
await "deposits buried" buried
install beacon.json n1 n2
voting() { { "$larchmont" handoff status --home n1 || true; } | grep 'ok  *finality'; } # Two nodes are too few to pass every check.
await "the beacon chain" voting
await planned "$larchmont" handoff plan --home n1 --at 30s
install n1/network.json n2
await handoff status 1 '.finalized != null'
for payee in $(./accounts 20 | cut -d, -f1) "$("$larchmont" keys new new.key)"; do
  timed pay "$larchmont" pay --node "http://$ip:9020" --network n1/network.json --checkpoint checkpoint.json --key owner.key --to "$payee" --amount 777 --save "$payee.json" >/dev/null
done
for node in 1 2; do
  for part in $(pgrep -P "${pids[node]}"); do echo "== node $node: $(grep VmHWM "/proc/$part/status")"; done
done
for _ in 1 2 3; do
  stop 1
  start 1
  await "restart, until it answers" status 1 .chain_id
  await "and then until it serves" status 1 '.syncing | not'
done

height=$(status 1 .finalized.height)
curl -sf "http://$ip:9010/v1/blocks/[1-$height]" | jq -r '.fee_account as $maker |
  (.transfers[] | [.payer, $maker, .fee], (select(.outcome == "applied") | [.payer, .payee, .amount])) | join(",")' >moves.csv
timed "export, running" "$larchmont" node export - --home n2 --height "$height" --json 2>other.log >/dev/null
tail -1 other.log
stop 1
stop 2
rm -r n2 network.state n1/network.state
timed "export to a file, stopped" "$larchmont" node export export.csv --home n1 --height "$height" --json >export.json
root=$(jq -r .state.root export.json)
grep -q "$root" other.log
rm -r n1
timed "import of the export" "$larchmont" network init --balances export.csv --root "$root" --out again.json
rm export.csv again.state
# Only the owner has staked, so its deposits, of a million each, come back to it.
opening | awk -F, 'NR == FNR { if ($3 != 1000000) { change[$1] -= $3; change[$2] += $3 }; next }
  $1 in change { change[$1] += $2; next } { print }
  END { for (account in change) printf "%s,%.0f\n", account, change[account] }' moves.csv - |
  timed "import of the replay, from a pipe" "$larchmont" network init --balances - --root "$root" --out replay.json
rm replay.state
echo "== both nodes' exports and the replay have root $root"
