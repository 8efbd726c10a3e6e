#!/usr/bin/env python3
"""Reads what profile.sh left. Figures are thousandths of a core for the mean node, kernel included.

account.py OUT                                   each kind of work, while blocks are mined and afterwards
account.py OUT PART FROM TO [PATTERN [LEAST]]    the calls of engine or consensus, in seconds from the load's start
"""
import collections, datetime, os, pickle, re, subprocess, sys

HZ = 99
# A sample goes to the first kind that any function on its stack matches.
KINDS = [(name, re.compile(pattern)) for name, pattern in [
    ("garbage", r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcMarkTermination|gcStart"),
    ("huge pages", r"gatherPages"),
    ("BLS", r"blst|_38[34]|POINTonE|_fp(2|6|12)\b|^bls\.|ctx?_inverse|__smulx|__ab_approx|__inner_loop"),
    ("own Ed25519", r"Pool\)\.CheckAll"),
    ("Ed25519", r"SignatureBatch|^ifma\."),
    ("pool's log", r"mempool\.\(\*log|Pool\)\.Sync|flushLoop"),
    ("building", r"builder\.\(\*Builder\)\.Build|miner\."),
    ("state", r"^state\.|^rowstore"),
    ("filling", r"^compactblock|Pool\)\.Search"),
    ("mempool", r"^mempool"),
    ("relay", r"^txgossip|^plumtree"),
    ("import", r"^(chain|archive|apply|branch|runs)\.|^v2\.\(\*DB"),
    ("catching up", r"^catchup|^peers\."),
    ("engine API", r"^engineapi|^engineclient|persistConn"),
    ("HTTP", r"^httpapi|^http\.|^admission"),
    ("voting", r"^(aggregation|route|core|driver|registry|latency|store|signing)\."),
    ("gossipsub", r"pubsub"),
    ("sockets", r"p2p\.\(\*socket"),
    ("libp2p", r"^(v5|noise|p2p|swarm|basic)\."),
    ("scheduler", r"runtime\.(sysmon|schedule|mcall|futex|mstart|newstack)"),
    ("other", r""),
]]


def read(out):
    """Returns (part, time, stack) for each sample on the nodes' cores."""
    if os.path.exists(f"{out}/samples"):
        return pickle.load(open(f"{out}/samples", "rb"))
    script = subprocess.Popen(["perf", "script", "--no-inline", "-i", f"{out}/perf.data", "-F", "pid,cpu,time,ip,sym"],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, errors="replace")
    samples, names, parts = [], {}, {0: "idle"}
    for line in script.stdout:
        if line[0] == "\t":
            address, _, name = line.strip().partition(" ")
            name = ("kernel " if address.startswith("ffff") else "") + name.split("[")[0].rsplit("/", 1)[-1]
            samples[-1][3].append(names.setdefault(name, name))
            if name.startswith(("txgossip.", "aggregation.")):
                parts[samples[-1][0]] = "engine" if name[0] == "t" else "consensus"
        elif line != "\n":
            pid, cpu, time = line.split()[:3]
            samples.append((int(pid), int(cpu[1:-1]), float(time[:-1]), []))
    cores = {int(core) for core in re.search(r"share the cores \[(.*?)\]", open(f"{out}/log").read())[1].split()}
    samples = [(parts.get(pid, "others"), time, tuple(stack)) for pid, cpu, time, stack in samples if cpu in cores]
    pickle.dump(samples, open(f"{out}/samples", "wb"))
    return samples


def moment(log, mark, day):
    clock, after = re.search(rf"^(\S+) {mark}\+(\d+)s", log, re.M).groups()
    return datetime.datetime.combine(day, datetime.time.fromisoformat(clock)).timestamp() - int(after)


def show(tree, depth, least):
    for name, (cost, below) in sorted(tree.items(), key=lambda item: -item[1][0]):
        if cost < least:
            return
        names = [name]
        while below and (most := max(below, key=lambda name: below[name][0])) and below[most][0] > 0.88 * cost:
            names, below = names + [most], below[most][1]
        print(" " * depth + f"{cost:.1f}", " > ".join(re.sub(r"[(*)]", "", name) for name in names[:1] + names[1:][-2:]))
        show(below, depth + 1, least)


out = sys.argv[1]
samples, log = read(out), open(f"{out}/log").read()
day, nodes = datetime.date.fromtimestamp(samples[0][1]), int(re.search(r"for (\d+) nodes", log)[1])
start = moment(log, "start", day)


def stacks(part, begin, end):
    counts = collections.Counter(stack for of, time, stack in samples if of == part and begin <= time - start < end)
    return {stack: count * 1000 / HZ / (end - begin) / nodes for stack, count in counts.items()}


if len(sys.argv) > 2:
    tree, pattern = {}, re.compile(sys.argv[5] if len(sys.argv) > 5 else "")
    for stack, cost in stacks(sys.argv[2], float(sys.argv[3]), float(sys.argv[4])).items():
        calls, level = [name for name in stack[::-1] if not re.search(r"^kernel |goexit|gowrap", name)], tree
        for name in calls[next((i for i, name in enumerate(calls) if pattern.search(name)), len(calls)):]:
            entry = level.setdefault(name, [0, {}])
            entry[0], level = entry[0] + cost, entry[1]
    show(tree, 0, float(sys.argv[6]) if len(sys.argv) > 6 else 0.5)
    sys.exit()

mined = round(moment(log, "terminal", day) - start) if "terminal+" in log else 100
spans, costs = [(10, mined), (mined, mined + 55)], collections.Counter()
for span in spans:
    for part in "engine", "consensus":
        for stack, cost in stacks(part, *span).items():
            kind = next(name for name, pattern in KINDS if any(map(pattern.search, stack or [""])))
            costs[kind, span, part] += cost
            costs["sum", span, part] += cost
print(f"engine/consensus, in {mined} s of mining and afterwards")
for kind in [name for name, _ in KINDS] + ["sum"]:
    print(kind, *("{:.1f}/{:.1f}".format(costs[kind, span, "engine"], costs[kind, span, "consensus"]).replace("/0.0", "") for span in spans))
for part in "idle", "others":
    print(part, "each 10 s:", *(round(sum(stacks(part, at, at + 10).values())) for at in range(0, mined + 60, 10)))
