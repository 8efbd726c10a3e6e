"""Counts lines, numeric constants and timers in the node and the Go library, at two commits.

    python3 experiments/counts/count.py 8cc7da15 HEAD [--packages]
"""
import collections
import io
import os
import re
import subprocess
import sys
import tarfile

COUNTED = re.compile(r"(client|cmd/larchmont|internal|protocol)/.*\.go$")
LEFT_OUT = re.compile(r"_test\.go$|test/|internal/(lab|lint|devnet)/|/_asm/")
with open(os.path.join(os.path.dirname(__file__), "new-features.txt")) as listed:
    NEW_FEATURES = tuple(line.split()[0] for line in listed if line.strip() and not line.startswith("#"))

CONSTANTS = re.compile(r"^\s*const \(\n(.*?)^\s*\)$|^\s*const ([^\n]*)", re.M | re.S)
TIME = re.compile(r"\btime\.[A-Z]")
TIMER = re.compile(r"\btime\.(After|AfterFunc|NewTimer|NewTicker|Tick|Sleep)\(|\bcontext\.With(Timeout|Deadline)|\bawait\.\w+\(")


def count(source):
    code = re.sub(r'"(\\.|[^"\\\n])*"|//.*', "", source)
    values = [line.split("=", 1)[1] for found in CONSTANTS.findall(code) for line in "".join(found).splitlines() if "=" in line]
    return collections.Counter(
        lines=source.count("\n"),
        constants=sum(bool(re.search(r"\b\d", value) or TIME.search(value)) for value in values),
        times=sum(bool(TIME.search(value)) for value in values),
        timers=len(TIMER.findall(code)),
    )


def count_commit(commit):
    totals = collections.defaultdict(collections.Counter)
    with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(["git", "archive", commit]))) as tree:
        for file in tree:
            if not COUNTED.match(file.name) or LEFT_OUT.search(file.name):
                continue
            source = tree.extractfile(file).read().decode()
            if not source.startswith("// Code generated"):
                for row in ["all"] if file.name.startswith(NEW_FEATURES) else ["all", "without new features", os.path.dirname(file.name) + "/"]:
                    totals[row].update(count(source))
    return totals


before, after = map(count_commit, sys.argv[1:3])
for name in sorted(before.keys() | after.keys()):
    if "--packages" in sys.argv or not name.endswith("/"):
        print(f"{name:44}", *(f"{key} {before[name][key]:5} to {after[name][key]:<5}" for key in ("lines", "constants", "times", "timers")))
