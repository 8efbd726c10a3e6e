#!/usr/bin/env bash
# Each verifier follows the year, and is then started three times from its checkpoint, with no node.
# Build the SDK first. Name verifiers to run only those: run.sh blst purego typescript
set -euo pipefail
cd "$(dirname "$0")"
dir=$(mktemp -d)
go build -o "$dir/serve" . && go build -o "$dir/blst" ./verify && CGO_ENABLED=0 go build -o "$dir/purego" ./verify
"$dir/serve" "$dir" &
trap 'kill $!; rm -r "$dir"' EXIT
until test -s "$dir/url"; do sleep 1; done
measure() {
  python3 -c 'import os, sys, time
start = time.time()
_, status, used = os.wait4(os.spawnvp(os.P_NOWAIT, sys.argv[2], sys.argv[2:]), 0)
print(f"{sys.argv[1]}: status {status}, {time.time() - start:.2f} s, {used.ru_maxrss >> 10} MB", flush=True)' "$@"
}
(($#)) || set -- blst purego typescript
for name in "$@"; do
  program=("$dir/$name")
  test "$name" != typescript || program=(node verify.mjs)
  measure "$name follows the year" "${program[@]}" "$dir/replay.json" "$dir/$name.json" "$dir/receipt.json" "$(cat "$dir/url")"
  for _ in 1 2 3; do
    measure "$name, kept up" "${program[@]}" "$dir/network.json" "$dir/$name.json" "$dir/receipt.json" http://127.0.0.1:1
  done
done
