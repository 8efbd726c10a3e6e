#!/usr/bin/env python3
"""Usage: parts.py OUT [PART [NODES]]. Divides the samples in OUT/perf.data among a node's parts, in µs a transfer.
With a part, which is a pattern, it lists that part's costliest functions instead, as the mean of those nodes."""
import collections, os, re, subprocess, sys

# A sample goes to the first part that has a function anywhere in its stack.
PARTS = [
    ("collector", r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcStart|gcMark|sweepone)"),
    ("huge pages, tuning", r"tuning\."),
    ("BLS and votes", r"blst|/bls\.|_mont_|384|aggregation|__smul|ct_inverse"),
    ("signatures", r"SignatureBatch|ledger\.allHold|sha512"),
    ("state: bare reads", r"readUnproved|UnprovedBalances"),
    ("state: sealing", r"Draft\)\.Seal|state\.\(\*sealer\)|state\.source\.seal|state\.\(\*tree\)\.with|state\.\(\*View\)\.seal"),
    ("state: files", r"rowstore\.\(\*Store\)\.(flush|merge|writeTable)"),
    ("state: commit", r"rowstore\.\(\*Version\)\.with|state\.rowsOf|encodeChanges|balanceCache\)\.follow|checkChanges"),
    ("replay guard", r"Inclusions|ReplayGuard|FindExpiring|nextExpiries|NewIDSet|CheckChild|Branch\.fault"),
    ("mempool: log", r"mempool\.\(\*(log|kept)\)|Pool\)\.(reviewAll|charge|Sync)"),
    ("Pebble's background", r"pebble/v2\.\(\*DB\)\.(compact|flush|runCompaction)|pebble/v2\.\(\*tableCompaction|writeQueue|blob\.\(\*FileWriter|cleanupManager|deletepacer|LogWriter\)\.flush"),
    ("compact blocks", r"compactblock\.|Pool\)\.Search|Engine\)\.Fill|ShortID"),
    ("checking the body", r"Chain\)\.(check|Check)|checkShape|Body\)\.IDs|OutcomeLeaves|merkle\.Root|VerifiedAll"),
    ("building", r"builder\.|Pool\)\.(Candidates|copies)"),
    ("execution", r"apply\.|Branch\.Execute|state\.prefetch"),
    ("mempool: leaving", r"Pool\)\.HeadMoved"),
    ("archive and indexes", r"Chain\)\.(commit|store|markFinal)|archive\.|archive/runs|consensus/store\.|pebble/v2"),
    ("mempool: admission", r"mempool\."),
    ("engine API", r"engineapi\.|engineclient\.|execution/engine\.|localhttp|persistConn"),
    ("HTTP and receipts", r"httpapi|net/http|/rest\.|query\."),
    ("relay: router", r"txgossip|plumtree"),
    ("sockets and Noise", r"p2p|yamux|noise|chacha|netpoll"),
    ("scheduler", r"runtime\.(schedule|findRunnable|sysmon|mcall|mstart|park_m)"),
]
PARTS = [(name, re.compile(pattern)) for name, pattern in PARTS]
out = sys.argv[1]
owner = {line.split()[0]: tuple(line.split()[1:]) for line in open(out + "/pids.txt")}
each = 1e6 / 499 / float(open(out + "/count.txt").read())
script = out + "/stacks.txt"
if not os.path.exists(script):
    subprocess.run(["perf", "script", "-i", out + "/perf.data", "-F", "pid,ip,sym"], stdout=open(script, "w"), stderr=subprocess.DEVNULL)
wanted, among = (sys.argv[2:] + [None, None])[:2]
nodes = sorted({node for node, _ in owner.values() if re.fullmatch(among or ".*", node)}, key=lambda n: int(n[4:]))
table, inner, leaves = collections.defaultdict(collections.Counter), collections.Counter(), collections.Counter()
found, under = {}, os.environ.get("UNDER")
for sample in open(script).read().split("\n\n"):
    lines = sample.strip().split("\n")
    if lines[0].strip() not in owner or len(lines) < 2:
        continue
    node, process = owner[lines[0].strip()]
    frames = [(line.split(None, 1) + [""])[:2] for line in lines[1:]]
    for _, name in frames:
        if name not in found:
            found[name] = next((n for n, (_, pattern) in enumerate(PARTS) if pattern.search(name)), len(PARTS))
    first = min(found[name] for _, name in frames)
    part = PARTS[first][0] if first < len(PARTS) else "other"
    if process == "consensus" and part != "BLS and votes":
        part = "consensus: the rest"
    table[part][node] += each
    table["SUM"][node] += each
    if frames[0][0].startswith("ffff"):
        table["of which the kernel"][node] += each
    if part != "collector" and any("mallocgc" in name for _, name in frames):
        table["of which allocating"][node] += each
    if wanted and re.fullmatch(wanted, part) and node in nodes and (not under or any(re.search(under, name) for _, name in frames)):
        names = [re.sub(r"[\w./-]*/", "", name)[:90] for _, name in frames]
        inner.update({name: each / len(nodes) for name in set(names)})
        leaves[names[0]] += each / len(nodes)
if wanted:
    most = int(os.environ.get("TOP", 30))
    print("; ".join("%.2f %s" % (time, name) for name, time in inner.most_common(most)))
    print("LEAVES: " + "; ".join("%.2f %s" % (time, name) for name, time in leaves.most_common(most * 2 // 3)))
else:
    print(" " * 24 + "".join("%7s" % node for node in nodes) + "   mean")
    for part in sorted(table, key=lambda s: (s == "SUM" or s.startswith("of which"), s)):
        print("%-24s" % part + "".join("%7.1f" % table[part][node] for node in nodes) + "%7.1f" % (sum(table[part].values()) / len(nodes)))
