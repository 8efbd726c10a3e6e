#!/usr/bin/env python3
"""starve.py LOOPS COMMAND... runs a rehearsal on all but the last of its cores. A node that starts again is moved to that
last core, beside so many busy loops, for 55 s. It prints the processor seconds that each such process has used, every 2 s."""
import os, re, subprocess, sys, time

*cores, last = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores)
lab = subprocess.Popen(sys.argv[2:])
commands, starved, loops, printed = {}, {}, [], 0


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def threads(pid):
    try:
        return os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []


def pin(pid, to):
    for thread in threads(pid):
        try:
            os.sched_setaffinity(int(thread), to)
        except OSError:
            pass


try:
    while lab.poll() is None:
        for pid in " ".join(read(f"/proc/{lab.pid}/task/{t}/children") for t in threads(lab.pid)).split():
            command = read(f"/proc/{pid}/cmdline").replace("\0", " ")
            if pid in commands or not (node := re.search(r"node\d+ ", command)):
                continue
            again = command in commands.values()
            commands[pid] = command
            starved.update({other: time.time() + 55 for other, c in commands.items() if again and node[0] in c})
        for pid, until in list(starved.items()):
            pin(pid, [last] if time.time() < until else cores)
            if time.time() >= until:
                del starved[pid]
        while len(loops) < (int(sys.argv[1]) if starved else 0):
            loops.append(subprocess.Popen(["taskset", "-c", str(last), "sh", "-c", "while :; do :; done"]))
        while loops and not starved:
            loops.pop().kill()
        if time.time() > printed + 2:
            printed = time.time()
            for pid in starved:
                if stat := read(f"/proc/{pid}/stat").split():
                    print(re.sub(r".* (\w+) --home .*/", r"\1 ", commands[pid]), (int(stat[13]) + int(stat[14])) / 100, flush=True)
        time.sleep(0.05)
finally:
    for loop in loops:
        loop.kill()
