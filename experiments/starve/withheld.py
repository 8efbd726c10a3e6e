#!/usr/bin/env python3
"""withheld.py SCENARIO OUT [FLAG...], from the root of a checkout, with the programs in bin (or in $BIN).

Plays a scenario while a busy loop on each core takes a fifth of its time (or $SHARE), as a host does that serves others too.
The loops raise their priority, which needs root. The summary comes last, with the share that they really took.
Its rows come from experiments/carried, which $CARRIED may name as a program. Waits are the median, the p99 and the longest.
"""
import os, random, re, signal, subprocess, sys, time

SHARE = float(os.environ.get("SHARE", 0.2))


def withhold(core, parent):
    os.sched_setaffinity(0, {core})
    os.nice(-20)
    began = time.monotonic()
    while os.getppid() == parent:
        time.sleep(random.uniform(0.04, 0.12))
        while time.process_time() < SHARE * (time.monotonic() - began):
            pass


def idle_seconds():
    rows = [line.split() for line in open("/proc/stat") if re.match(r"cpu\d", line)]
    return sum(int(row[4]) + int(row[5]) for row in rows if int(row[0][3:]) in os.sched_getaffinity(0)) / os.sysconf("SC_CLK_TCK")


scenario, out, *flags = sys.argv[1:]
loops, parent, began = [], os.getpid(), time.monotonic()
for core in os.sched_getaffinity(0):
    if (child := os.fork()) == 0:
        withhold(core, parent)
        os._exit(0)
    loops.append(child)
os.makedirs(out, exist_ok=True)
busy = []
with open(f"{out}/log", "w") as log:
    lab = [os.environ.get("BIN", "bin") + "/larchmont-lab", "rehearse", scenario, "--out", f"{out}/run", *flags]
    run = subprocess.Popen(["timeout", "-s", "INT", "-k", "20", os.environ.get("LIMIT_S", "780"), *lab], stdout=log, stderr=log)
    while run.poll() is None and "draining" not in (text := open(f"{out}/log").read()):
        before = idle_seconds()
        time.sleep(1)
        if "terminal+" in text:
            busy.append(1 - (idle_seconds() - before) / len(loops))
taken = 0
for child in loops:  # They go on through the drain, but need not slow the checker.
    while run.poll() is None and "reading each node" not in open(f"{out}/log").read():
        time.sleep(1)
    os.kill(child, signal.SIGTERM)
    usage = os.wait4(child, 0)[2]
    taken += (usage.ru_utime + usage.ru_stime) / (time.monotonic() - began) / len(loops)
code = run.wait()

carried = [os.environ["CARRIED"]] if "CARRIED" in os.environ else ["go", "run", "-C", "experiments/carried", "."]
spans = subprocess.run([*carried, "-span", "15s", os.path.abspath(f"{out}/run")], capture_output=True, text=True).stdout
print("from carried/s calls/s busy/s p50 p99 blocks largest")
for *figures, sizes in re.findall(r"^ *(\d+) +[1-9]\d* +(\d+) +\d+ +(\d+) +(\d+) +(\S+) +(\S+) +\[(.*)\]", spans, re.M):
    print(*figures, len(sizes.split()), max(map(int, sizes.split()), default=0))
print(*re.findall(r"^(?:Others|Busy|The largest).*", spans, re.M), sep="\n")
verdicts = re.findall(r"^(?:\w+ +BROKEN|VOID|MISSED|wait p50|larchmont-lab:|.* nodes: (?:pass|fail)).*", open(f"{out}/log").read(), re.M)
print("\n".join(line[:90] for line in verdicts)[:600])
print(f"Loops took {taken:.0%} of {len(loops)} cores, which were {sum(busy) / max(len(busy), 1):.0%} busy under load. Exit code {code}.")
sys.exit(code)
