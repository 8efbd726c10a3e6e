# A BLS library that starts on any processor

**The problem.** blst v0.3.17's Go binding has `#cgo amd64 CFLAGS: -D__ADX__`, and a C constructor that multiplies
once to see whether that was safe. Under `qemu-x86_64 -cpu Nehalem` our test binary printed "Caught SIGILL in
blst_cgo_init" and exited with 132 before any Go code had run.

| Option | Verdict |
|---|---|
| `CGO_CFLAGS="-O2 -D__BLST_PORTABLE__"`, in a Makefile | Plain `go build` then makes a binary that dies, and only on someone else's machine |
| Set the flag from our own package | cgo flags apply only to the package that states them |
| Fall back to a pure Go library at run time | The constructor runs first |
| A copy of blst with that one word changed, through `replace` | **Chosen at first** |

With the copy, the same tests pass under the same emulated processor. On a processor with ADX the portable build
picks the fast code when it starts: the best of 150 alternating timings of one verification was 1.09 ms, against
1.14 ms for the published build. (The machine was busy, so the best is the only figure worth quoting.)

**The price.** 1.7 MB of other people's code in `third_party/`, which a script writes and nobody edits. Go refuses
`go install …@version` for a module with a `replace`, so the node is built from a checkout. Programs that import
`protocol/` do not inherit the replacement.

## Reversed
The price was too high: no `go install`, and a copy of someone else's code to keep up to date. The project now uses the published
module. Builds that are meant for others set the flag, and the README tells anyone with an older processor to do the same. The failure
that we feared is at least a loud one, and its message names the flag.
