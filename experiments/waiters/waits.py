#!/usr/bin/env python3
"""Prints the waits of a rehearsal's payments, by the second in which they arrived, and how long each took to be taken.

Usage: waits.py OUT_DIR [SECONDS_IN_A_ROW]. It needs zstd. journal/a-crowd-of-waiters.md has the figures."""
import collections
import json
import subprocess
import sys


def lines(name: str) -> list[bytes]:
    return subprocess.run(["zstd", "-dc", f"{sys.argv[1]}/{name}-0.json.zst"], capture_output=True, check=True).stdout.splitlines()


step = int(sys.argv[2]) if len(sys.argv) > 2 else 2
record = json.loads(b"".join(lines("record")))
terminal_ms = record["hosts"][0]["terminal_ms"]
rows = collections.defaultdict(list)
for transfer in [json.loads(line) for line in lines("spool") if b'"answers"' in line] + (record.get("transfers") or []):
    own = [a for a in transfer["answers"] or [] if a["call"] in ("submit", "await")]
    if final := [a["at_ms"] for a in own if a.get("final")]:
        arrival = transfer["arrival_ms"]
        taken = min(a["asked_ms"] for a in own if a.get("http", 0) // 100 == 2)
        rows[(arrival - terminal_ms) // 1000 // step * step].append(((final[0] - arrival) / 1000, (taken - arrival) / 1000, len(own)))
print("second  count    p50    p99  p99 until the call that took it  calls each")
for second, row in sorted(rows.items()):
    waits, taken, calls = (sorted(column) for column in zip(*row))
    last = len(row) * 99 // 100
    print(f"{second:6} {len(row):6} {waits[len(row) // 2]:6.1f} {waits[last]:6.1f} {taken[last]:6.1f} {sum(calls) / len(row):6.2f}")
