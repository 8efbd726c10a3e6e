#!/usr/bin/env python3
"""prof.py OUT BUILD PART [PATTERN [LEAST]]: the call tree that mix.sh sampled, in thousandths of a core a node. With PART alone as "calls", system calls."""
import collections, os, pickle, re, subprocess, sys
out, build, part = sys.argv[1:4]
pids = {w[0]: (w[1].split("/")[-2], w[2]) for w in map(str.split, open(out + "/pids"))}
nodes = sum(v == (build, "engine") for v in pids.values())
if part == "calls":
    names = {n: name for name, n in re.findall(r"__NR_(\w+) (\d+)", open("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").read())}
    text = subprocess.run(["perf", "script", "-i", out + "/calls.data", "-F", "pid,trace"], capture_output=True, text=True).stdout
    calls = collections.Counter((pids[p][1], names[n]) for p, n in re.findall(r"(\d+) NR (\d+)", text) if pids.get(p, [0])[0] == build)
    for of in "engine", "consensus": print(of, *(f"{name} {n / 3 / nodes:.0f}," for (p, name), n in calls.most_common() if p == of and n > 6 * nodes))
    sys.exit()
if not os.path.exists(out + "/samples"):
    samples = []
    for line in subprocess.Popen(["perf", "script", "--no-inline", "-i", out + "/perf.data", "-F", "pid,ip,sym"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, errors="replace").stdout:
        if line[0] == "\t":
            address, _, name = line.strip().partition(" ")
            samples[-1][1].append(sys.intern(("k:" if address.startswith("ffff") else "") + re.sub(r"[(*)]", "", name.split("[")[0].rsplit("/", 1)[-1])))
        elif line != "\n": samples.append((line.split()[0], []))
    pickle.dump(samples, open(out + "/samples", "wb"))
tree, pattern, least, total, kernel = {}, re.compile(sys.argv[4] if len(sys.argv) > 4 else ""), float(sys.argv[5]) if len(sys.argv) > 5 else 0.3, 0, 0
for pid, stack in pickle.load(open(out + "/samples", "rb")):
    if pids.get(pid) != (build, part): continue
    cost = 1000 / 499 / 8 / nodes
    total, kernel = total + cost, kernel + cost * (stack[:1] and stack[0].startswith("k:") or 0)
    calls, level = [n for n in stack[::-1] if not re.search(r"^k:(?!__x64_sys|asm_)|goexit|gowrap", n)], tree
    if not calls or not re.search(r"\.", calls[0]): calls = ["C"] + [n for n in calls if "." in n][:1]
    for name in calls[next((i for i, n in enumerate(calls) if pattern.search(n)), len(calls)):]:
        entry = level.setdefault(name, [0, {}])
        entry[0], level = entry[0] + cost, entry[1]
def show(tree, depth):
    for name, (cost, below) in sorted(tree.items(), key=lambda item: -item[1][0]):
        if cost < least: return
        names = [name]
        while below and (most := max(below, key=lambda n: below[n][0])) and below[most][0] > 0.85 * cost: names, below = names + [most], below[most][1]
        print(" " * depth + f"{cost:.1f}", " > ".join(names[:1] + names[1:][-2:]))
        show(below, depth + 1)
print(f"total {total:.1f}, kernel {kernel:.1f}")
show(tree, 0)
