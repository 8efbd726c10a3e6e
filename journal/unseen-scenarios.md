# Scenarios that nobody had written

The shared scenarios and the generated ones passed, but both come from people who knew the code. So 60 more were written
from rehearsal.md alone, to be legal and odd: 2 to 24 nodes, slots of 100 ms to 4 s, no delay and 2.5 s of it, one payer,
lifetimes of 1 s and 1 h, every action, single parts, faults stacked on one node, runs that end before the handoff, and the
page's own example. They ran with `--promises-only`, on 32 cores at a load average of 30 to 540.

**No run showed a node breaking a promise.** The page's example keeps every promise, and rightly misses two of its floors: it makes
no rivals, and nobody falls 300 blocks behind in 20 s. Every other failure was the lab's.

| Scenario in `scenarios/found` | What was seen | Cause | Now |
|---|---|---|---|
| `three-nodes`, and four others | `final` broken, always at the last block | `/v1/blocks/head` says `head` even of a final block, and the runner believed that it was not final. With 300–800 ms of delay the head seldom is | The head is read again by hash |
| `engines-cut` | "Final without a quorum" | A cut between engines was taken to stop votes | It stops none. After the handoff the span owes finality and outcomes, which it did not before |
| `slashed-then-killed` | "Final without a quorum", with 5 of the 7 stakes left in the set voting | The checker counted stake that had been slashed out | The quorum is worked out both ways, and is held against a run only where they agree |
| `slow-links` | With 1–2.5 s of gossip the network never started | One link stands for a whole journey, so TCP's handshake took up to 5 s, and nodes give up at 3 s | The handshake takes at most 2 s. Every byte still has the full delay. p99 wait 14.6 s |

Raising the node's 3 s was the other way to mend the last. It is short so that links return quickly after a cut, and no real
round trip comes near it.

**The lab gave less delay than was asked for.** The example measured 325/425/525 ms (p5, p50, p95) for 300 to 800, one bucket from void,
and so did two more runs of 24 nodes. Once proposers' blocks were taken over the links kept for votes, a network of up to 32 hosts
had one hop, while the calibration still allowed for two and chose links of 309 to 515 ms. It now chooses 316 to 791.
Waits measured on such networks between those two changes are too low. Busy machines hid it, since their own slowness counts as gossip.
With the full delay, `ordinary-day` measured 375/575/775 ms and a p99 wait of 4.5 s at a load average of 30 to 190. An earlier run at up to 500
measured 425/725/1,675 ms and missed its 8 s, at 8.8; `attackers`, `two-thirds` and `rival-terminals` passed beside it. `peak` was not run again.

**Found by reading the runner, and mended with unit tests.** It gave up on the terminal block after five minutes even while a few
miners were still at work. A run that ended before the handoff could drain without it. The drain assumed 2 s slots. `for = "0s"`
meant for ever, and a zero `slot` or `lifetime` the default. Rival and withheld terminal blocks at `terminal-D` never bit if
the real one came more than D early.

**Left as it is.** With one upgraded node and a delay, nothing receives a beacon block, so the run is void. With three or four
nodes the few links can, by chance, fall under the range asked for: a p95 of 525 ms was seen, against a limit of 510. `proposers`
stops at 32. A `part` that means nothing for its action is an error. Of 27 altered files, 19 were refused with the line, key or
value at fault; `for = "0s"` is above; and the rest were legal, or TOML's decoder took them (`Name` for `name`, `[load]` for `[[load]]`).

## An override that comes too late

The doubt: can a network wedge if every node takes an override after a transition block is notarized, but before it is final?
It can. Two consensus processes lost their finalize votes for five rounds, both took threshold 0, and votes then flowed again.
In the next 80 slots blocks came in every slot and the round stayed at 5. The only sign was "newer blocks are yet to be fetched
or executed". Positions never fall, and only a chain through the notarized block can open the next round. An engine with no
threshold needs no lease, so real ones would have gone on mining and serving blocks that the only way out must drop.

| Way out | Why not |
|---|---|
| Forget the notarization | Somebody may hold the block's finalization. This is the one thing that must not happen |
| Let a notarized block outrank the settings | A node would follow a handoff that its operator ruled out, where design.md has it stop and say why |
| Refuse the override | The file may come a moment before the notarization |

So a node halts, which stops mining and answers, as soon as its position rests on a transition block that it holds invalid. It
names the terminal block. With the earlier file, or that block pinned, finality returns; `internal/consensus/override_test.go`
takes the second road.

## Three corrected tests, read again

- **The plan** (`internal/operator`). The bounds of 168 to 192 in 200 are as first written. The mended miner gives 49,984 a second
  for a true 50,000, and a planted error of 2.4% fails the test. Strict.
- **The dashboard's bad address.** The query is cut short but keeps its prefix, so it reaches the accounts call, and the answer
  must begin "bad address". Strict.
- **The moved key** (`internal/consensus`). It asked for one more finalization after the first node's power was cut, which that
  node's last votes could give without the moved key. It now asks for three.
