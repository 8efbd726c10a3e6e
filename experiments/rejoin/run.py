#!/usr/bin/env python3
"""How long is a validator silent when it restarts, or changes its keys?

    experiments/rejoin/run.py BIN_DIR WORK_DIR

It plays ordinary-day for longer. First the lab kills a validator's node for 1 s, every 12 s. Then this script takes
one keystore out of a home, as often. The figures come from the gaps in the nodes' logs of signatures.
"""
import glob, json, os, re, subprocess, sys, time

TRIES, PERIOD, DOWN = 15, 12, 1
programs, work = sys.argv[1:]
with open(os.path.dirname(__file__) + "/../../scenarios/ordinary-day.toml") as f:
    scenario = f.read().split("[expect]")[0].replace("terminal+2m", f"terminal+{2 * TRIES * PERIOD + 30}s")
for i in range(TRIES):
    scenario += f'[[fault]]\nat = "terminal+{10 + i * PERIOD}s"\nfor = "{DOWN}s"\naction = "kill"\ntarget = {{ stake = 0.07 }}\n'
os.makedirs(work)
with open(work + "/rejoin.toml", "w") as f:
    f.write(scenario)

lab = subprocess.Popen(
    [programs + "/larchmont-lab", "rehearse", work + "/rejoin.toml", "--data", work + "/data", "--out", work + "/out"],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
next(line for line in lab.stdout if re.search(r"terminal\+\d+s", line))
homes = sorted(path[:-len("/keys/validators")] for path in glob.glob(work + "/data/**/keys/validators", recursive=True)
               if os.listdir(path))
time.sleep(10 + TRIES * PERIOD)
changed = {}
for home in homes[:TRIES]:
    os.remove(glob.glob(home + "/keys/validators/*")[0])
    changed[home] = time.time()
    time.sleep(PERIOD + 0.13)  # So that the changes fall all over a slot.

restarts, changes = [], []
for home in homes:
    with open(home + "/signatures.log") as f:
        times = [s["time_ms"] / 1000 for s in map(json.loads, f) if s["kind"] == "notarize"]
    for last, first in zip(times, times[1:]):
        if first - last > 3 and last - 1 < changed.get(home, 0) < first:
            changes.append(first - changed[home])
        elif first - last > 3 + DOWN:
            restarts.append(first - last - DOWN)  # It may have run for up to 0.75 s after its last vote.
for name, spans in ("restart", restarts), ("change of keys", changes):
    print(name, "to notarizing, s:", *(f"{span:.1f}" for span in sorted(spans)))
print(*lab.stdout.readlines()[-25:], sep="", end="")
