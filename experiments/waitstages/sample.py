#!/usr/bin/env python3
"""sample.py OUT: notes twice a second what this machine has spent, in OUT/machine.csv, until it is ended.

Run it beside each host of a rehearsal. `waitstages -phases` reads the files. Every column but the first only grows.
"""
import collections
import os
import sys
import time

STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
PROGRAMS = ["engine", "consensus", "rehearse", "other"]
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")


def read(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:  # The process has ended, or the kernel keeps no such figure.
        return ""


def stalled_ms(resource):
    """For how long some task has waited for a resource."""
    return int(read("/proc/pressure/" + resource).partition("total=")[2].partition("\n")[0] or 0) // 1000


def sent_bytes():
    rows = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    return max(int(row[9]) for row in rows)


def add_processes(spent, last):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        fields = read(f"/proc/{pid}/stat").rpartition(")")[2].split()
        if not fields:
            continue
        program, before = last.get(pid, (None, (0, 0)))
        if not any(before):
            words = read(f"/proc/{pid}/cmdline").split("\0")
            program = next((p for p in PROGRAMS if p in words), "other")
        now = (int(fields[11]), int(fields[12]))
        for mode, ticks, earlier in zip(("user", "system"), now, before):
            spent[f"{program}_{mode}"] += max(0, ticks - earlier) * MS_PER_TICK
        last[pid] = (program, now)


def main():
    columns = [f"{program}_{mode}" for program in PROGRAMS for mode in ("user", "system")]
    spent, last = collections.Counter(), {}
    with open(os.path.join(sys.argv[1], "machine.csv"), "w", buffering=1) as out:
        print("at_ms", *STATES, "cpu_stall", "io_stall", "sent_bytes", *columns, sep=",", file=out)
        while True:
            states = [int(n) * MS_PER_TICK for n in read("/proc/stat").split()[1:1 + len(STATES)]]
            row = [time.time_ns() // 10**6, *states, stalled_ms("cpu"), stalled_ms("io"), sent_bytes()]
            add_processes(spent, last)
            print(*row, *(spent[c] for c in columns), sep=",", file=out)
            time.sleep(0.5)


main()
