# The units wait for a synchronized clock

**Problem.** The units were ordered after `time-sync.target`, which by itself means only that a time service has started. A quorum that
boots on one wrong clock can finalize the future.

| Option | Verdict |
|---|---|
| Want `chrony-wait` and `systemd-time-wait-sync` | Each is for one service, and the second may wait for ever beside another |
| Poll `timedatectl` in `ExecStartPre` | It needs D-Bus, and would hold up every restart while the time servers are away |
| Wait inside the node | Containers and devnets would need a switch, and the node's sandbox forbids `adjtimex` |
| A unit of our own that asks the kernel, once in a boot | Chosen |

It reads the kernel's bound on the error, and not the flag `STA_UNSYNC`, which chrony clears only with `rtcsync`. It has no time limit,
since a node that starts on a wrong clock is what it is there to prevent. A time service with a wrong source still passes.

The verdicts are from knowledge of those services, and were not tried. The unit passes `systemd-analyze verify`, and has not been run by systemd.
