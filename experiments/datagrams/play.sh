#!/usr/bin/env bash
# play.sh BIN OUT DAY…: plays the named days side by side, and prints a line for each. It needs root, and three cores a day.
# BIN holds larchmont, larchmont-lab and waitstages. The waits are of what was sent from 15 to 65 s after the terminal block.
set -u
bin=$(realpath "$1") out=$2 scenarios=$(realpath "$(dirname "$0")/../../scenarios")
shift 2
mkdir -p "$out"
without_loss() { sed "/^\[\[fault\]\]/,\$d; $2" "$scenarios/$1"; }

play() {
  local day=$1 tcp=(--tcp cubic-only)
  case $day in
  five) cat "$scenarios/loss-5.toml" ;;
  five-bbr) cat "$scenarios/loss-5.toml" && tcp=(--tcp cubic) ;;
  five-proxies) cat "$scenarios/loss-5.toml" && tcp=() ;;
  one) cat "$scenarios/lossy/loss-1.toml" ;;
  narrow | bursts | some-lines | jitter) cat "$scenarios/lossy/$day.toml" ;;
  reorder) sed '/^action = "jitter"/a reorder = true' "$scenarios/lossy/jitter.toml" ;;
  clean) without_loss loss-5.toml '' && tcp=(--tcp cubic) ;;
  quiet) without_loss loss-5.toml 's/^rate = .*/rate = 104/' && tcp=(--tcp cubic) ;;
  clean-20) without_loss lossy/narrow.toml '' && tcp=(--tcp cubic) ;;
  clean-12) without_loss lossy/narrow.toml 's/20Mbit/12Mbit/' && tcp=(--tcp cubic) ;;
  esac >"$out/$day.toml"
  rm -rf "${out:?}/$day"
  timeout "${LASTS:-300}" "$bin/larchmont-lab" rehearse "$out/$day.toml" --out "$out/$day" "${tcp[@]}" >"$out/$day.log" 2>&1
  echo "$day: $("$bin/waitstages" -from 15s -sent-until 65s "$out/$day" 2>&1 | sed -n 's/^sent from[^:]*: //p');" \
    "$(grep -m 1 '^staked' "$out/$day.log" | grep -o '[0-9.]* cores');" \
    "$(sed -n 's/^the links carried \([0-9]*\) packets, \([0-9]*\) .* \([0-9]*\)$/\1 packets, \2 late, \3 overflowed;/p' "$out/$day.log")" \
    "$(grep -c ' held (' "$out/$day.log") promises held"
}

for day in "$@"; do play "$day" & done
wait
