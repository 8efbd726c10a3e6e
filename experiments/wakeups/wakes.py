#!/usr/bin/env python3
"""wakes.py TRACE: what woke an idle Go process, by the first goroutine that ran: times a second, and the time until it was idle again."""
import collections, re, subprocess, sys
text = subprocess.run(["go", "tool", "trace", "-d=parsed", sys.argv[1]], capture_output=True, text=True).stdout
events = re.split(r"\n(?=M=)", text)
def place(event):
    frames = re.findall(r"\n\t(\S+) @ \S+\n\t\t\S*/(\S+)", event)
    frames = [f for f in frames if re.match(r"github|net/http|golang", f[0]) and "await" not in f[0]] or frames
    return re.sub(r"[(*)]", "", frames[0][0].rsplit("/", 1)[-1]) + " " + frames[0][1] if frames else "?"
times = [int(t) for t in re.findall(r"StateTransition Time=(\d+)", text)]
seconds, count, busy, calls, first, cause, began = (times[-1] - times[0]) / 1e9, collections.Counter(), collections.Counter(), collections.Counter(), None, None, 0
for event in events:
    head = event.partition("\n")[0]
    if "StateTransition" not in head: continue
    at = int(re.search(r"Time=(\d+)", head)[1])
    if "ProcID" in head and "Idle->Running" in head: first, cause, began = None, "nothing", at
    elif "ProcID" in head and "Running->Idle" in head and cause: count[cause] += 1; busy[cause] += at - began; cause = None
    elif "GoID" in head:
        goroutine = re.search(r"GoID=(\d+)", head)[1]
        if "Running->Syscall" in head: calls[place(event)] += 1
        if "->Running" in head and cause == "nothing" and first is None: first = goroutine
        elif goroutine == first and cause == "nothing" and re.search("Running->(Waiting|NotExist)", head): cause = place(event)
for name, n in count.most_common(24): print(f"{n / seconds:6.1f}/s {busy[name] / 1e6 / seconds:5.1f} ms/s  {name}")
print("system calls that the runtime is told of")
for name, n in calls.most_common(16): print(f"{n / seconds:6.1f}/s  {name}")
