#!/usr/bin/env python3
"""read.py OUT prints what a rehearsal's returners took, in seconds from their start, and what legacy nodes said to first offers."""
import collections, datetime, glob, json, subprocess, sys

out, returns = sys.argv[1], []
for path in sorted(glob.glob(f"{out}/logs/*engine.log")):
    lines = open(path, errors="replace").read().splitlines()
    starts = [i for i, line in enumerate(lines) if "engine started" in line]
    if len(starts) > 1:
        lines = lines[starts[1]:]
        legacy = any("we_are_legacy=true" in line for line in lines)
        back = next((line for line in lines if ("finished fetching" if legacy else "at the head") in line), None)
        at = lambda line: datetime.datetime.fromisoformat(line[5:28])
        returns.append(("legacy " if legacy else "") + (f"{(at(back) - at(lines[0])).total_seconds():.1f}" if back else "never"))
answers, busy = collections.Counter(), 0
for path in glob.glob(f"{out}/*.json.zst"):
    for line in subprocess.Popen(["zstd", "-dc", path], stdout=subprocess.PIPE).stdout:
        entry = json.loads(line)
        for transfer in entry.get("transfers") or [entry]:
            calls = transfer.get("answers") or []
            busy += sum(call.get("code") == "busy" for call in calls)
            first = next((call for call in calls if call["call"] == "submit"), None)
            if first and transfer.get("via_legacy"):
                answers[first.get("code") or ("taken" if first["http"] else "unanswered")] += 1
print("returners", ", ".join(returns), "| legacy", dict(answers), "| busy", busy)
