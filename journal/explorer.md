# An explorer in the node's own page

**The problem.** The dashboard answered a look-up with one sentence, and had no link to share. A new operator who tried it also found
that a node which had missed the day's file blamed the miners, and that on a phone the handoff was off the screen.

## Checking a receipt in the browser

| Option | Cost | |
|---|---|---|
| The Go verifier as WebAssembly | A second build of the program, and megabytes (not measured) | No |
| A third verifier, written for the page | Another copy of the rules to keep in step | No |
| The SDK's verifier, bundled by `go generate` | `go install` cannot run npm | No |
| **The same, committed** | 118 kB, fetched only by a transfer's page. CI fails if it is stale | Yes |

The verifier wanted the whole network file, to hash its genesis section into the chain id. That section may list four million accounts,
so no route can serve it. Validators sign the chain id, so a wrong one verifies nothing: the verifier now takes it as an option, and
`/v1/network` leaves the section out.

A file's validators are trusted for only two weeks, so by default the page starts from the node's newest era. That is circular, and the page says so.
A reader's checkpoint binds the chain id and the beacon genesis, but not `checkpoint_lifetime_ms`, by which a node could have kept a stale
checkpoint alive. The page drops that field when the checkpoint is the reader's and the file is the node's.

## History for the plots

Polling `/metrics` from the tab would leave a fresh tab empty, and reading ten minutes of headers for each visitor would let visitors choose
the cost. So the node keeps 120 samples in memory. A goroutine that nothing waits for takes one every 5 s, from about 14 headers.

A transfer does not say when it was signed, so the waits are those of calls with `?wait=`, which
the node already timed. A node without clients would then plot nothing, which is why the time from a block to its finality is drawn as well.

## The rest

- **Links are after `#`.** The node serves one page, and no path that a stranger chooses reaches a handler.
- **No framework.** Replacing a view each second would lose the focus and the selection, so 20 lines update only what differs. That alone would
  change a link under the reader's finger, so a list also holds still while one of its links is aimed at.
- **The handoff stays in the picture.** Showing the newest blocks on a phone would have lost it within six seconds. It is now pinned at the left, at every width.
- **Warnings are in the node's words** wherever it has some, so the page, the log and `status` cannot disagree.
