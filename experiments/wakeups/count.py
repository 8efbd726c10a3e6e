#!/usr/bin/env python3
"""count.py DATA SECONDS: what the running nodes under DATA do each second, as the median for each build."""
import collections, glob, os, re, statistics, subprocess, sys, time
data, seconds = os.path.abspath(sys.argv[1]), float(sys.argv[2])
procs = []
for path in glob.glob("/proc/[0-9]*/cmdline"):
    try: words = open(path).read().split("\0")
    except OSError: continue
    if len(words) > 3 and words[1] in ("engine", "consensus") and words[3].startswith(data + "/"):
        procs.append((path.split("/")[2], words[1], words[3], words[0].split("/")[-2]))
def kernel(pid, part):
    c = collections.Counter()
    for task in glob.glob(f"/proc/{pid}/task/*"):
        ran, _, slices = open(task + "/schedstat").read().split()
        c["0 cpu ms"] += int(ran) / 1e6
        c["1 sleeps"] += int(re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", open(task + "/status").read())[1])
    io = dict(line.split(": ") for line in open(f"/proc/{pid}/io"))
    c["2 reads"], c["2 writes"] = int(io["syscr"]), int(io["syscw"])
    if part == "engine":
        for line in open(f"/proc/{pid}/net/dev").readlines()[2:]:
            name, *f = line.replace(":", " ").split()
            if name == "lo": c["3 node: loopback packets"] += int(f[9])
            else: c["3 node: packets out"] += int(f[9]); c["3 node: kB out"] += int(f[8]) / 1e3
        for name in "snmp", "netstat":
            lines = [line.split() for line in open(f"/proc/{pid}/net/{name}")]
            for keys, values in zip(lines[::2], lines[1::2]):
                for key, value in zip(keys, values):
                    if key in ("OutSegs", "TCPOrigDataSent", "DelayedACKs", "OutDatagrams", "RetransSegs"): c["3 node: " + key] = int(value)
    return c
def metrics(pid, part, home):
    admin = re.findall(r"admin_listen = '(.*)'", open(home + "/node.toml").read())[part == "consensus"]
    text = subprocess.run(["nsenter", "-t", pid, "-n", "curl", "-s", "--noproxy", "*", f"http://{admin}/metrics"], capture_output=True, text=True).stdout
    return collections.Counter({"4 " + name: float(value) for name, value in re.findall(r'^larchmont_(\w*(?:p2p_bytes|p2p_messages|relay|gossip)\w*_total\S*) (\S+)$', text, re.M) if "received" not in name})
def look(how): return [(time.time(), how(p)) for p in procs]
by_metrics, by_kernel = lambda p: metrics(*p[:3]), lambda p: kernel(*p[:2])
m0, k0 = look(by_metrics), look(by_kernel)
time.sleep(seconds)
k1, m1 = look(by_kernel), look(by_metrics)
rows = collections.defaultdict(lambda: collections.defaultdict(list))
for before, after in (k0, k1), (m0, m1):
    for p, (t0, a), (t1, b) in zip(procs, before, after):
        for key in b: rows[p[1], key][p[3]].append((b[key] - a[key]) / (t1 - t0))
builds = collections.Counter(p[3] for p in procs if p[1] == "engine")
print(" " * 70, *(f"{b[:9]:>9}" for b in sorted(builds)))
for (part, key), row in sorted(rows.items()):
    means = [statistics.median(row[b] or [0]) for b in sorted(builds)]
    name = re.sub(r"[a-z]+=|/larchmont/|_total|[{}\x22]", " ", key[2:])[:66]
    if max(means) >= (100 if "bytes" in key else 0.3): print(f"{part[:3]} {name:66}", *(f"{m:9.1f}" for m in means))
