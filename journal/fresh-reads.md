# What it takes to prove "no" and "now"

## The problem

With its one honest node cut off for 75 s, `find` exited 2 for a finalized payment, and `balance` exited 0 with zero. Every proof was true, of an old block.
The libraries guessed at recency instead: they merged all the nodes' lists, brought them level, waited 1.5, 5 and 20 s for one node or another, took a balance of a minute's age,
and let a feed pass over pruned blocks that looked an hour old. Seven known issues were the cases that those guesses missed, and six more were nodes that cannot know that they are stale.

## The rule

A block that is final at some moment is dated at most 2 s later, since honest clocks differ by no more. So a finalized block that is dated over 2 s after a call comes after all that was final at the call.
That needs no trust in the node, no second node, and nothing of what the node believes about its peers.

| Question | Options | Choice |
|---|---|---|
| Who waits | The node, under `?fresh=true`: one request, but the first release calls it `malformed`, so the libraries would need a second way. The client, by asking for the status each 100 ms: some 25 small requests a node | The node for HTTP callers, and the client in the libraries, which then have one way for every node |
| Whose clock | The client's alone lets a slow device take an old block. The latest of all the nodes' lets one liar stop every read | Each node's clock binds only its own answer. A node of the first release gives no time, so its head's date stands in, and it is not used while it says `syncing` |
| A whole list | One fresh node's index, which a liar can shorten. Every block, which costs 180 bytes a transfer | Every block, for 20 s. The index then finishes the list, which is marked as not whole. `--since` bounds the reading |
| `now` | The fresh block, which skips the payments of the wait. The client's clock, which has skipped payments before | The fresh block's date, less the time that has passed, and [a margin for late blocks](bugs/reads-a-late-block-falls-before-now.md) |
| `now` before the handoff | The beginning, as it was: a liar or a legacy node could then have a feed read all history. Refusing, which breaks every service that says `--from now`. The head's height, which is wrong on a shadow chain | A time, on which a head and the client's clock agree. It is right whether or not the handoff is really over, so the rules about legacy nodes went |
| `webhooks` restarted before `now` is fixed | The saved time of day, which loses payments if the clock was put back. The beginning, which is now likelier, since fixing `now` takes 3 s | The time since boot, and the beginning only after a reboot |

## What it costs

Milliseconds, as the median and the worst of five calls (three for the slowest), on a loopback devnet of three nodes and six validators that shared three cores with its clients.
The account had 1,000 transfers. The middle column is what reading blocks costs by itself, and the last adds the wait.

| | First release | With a stated age of 30 s | Fresh |
|---|---|---|---|
| Balance: HTTP | 3, 51 | 2, 32 | 2,667, 3,498 |
| Go | 3, 6 | 2, 4 | 2,618, 3,534 |
| command | 24, 28 | 23, 24 | 2,320, 2,665 |
| TypeScript | 96, 319 | 57, 296 | 2,578, 2,626 |
| List of 20: Go | 11, 19 | 6, 8 | 2,628, 2,835 |
| command | 51, 61 | 43, 56 | 2,478, 2,851 |
| TypeScript | 372, 427 | 98, 147 | 2,436, 2,768 |
| List of 1,000: HTTP | 12, 15 | 12, 14 | 2,498, 2,659 |
| Go | 470, 675 | 9, 12 | 2,330, 2,633 |
| command | 985, 1,026 | 49, 53 | 2,636, 2,884 |
| TypeScript | 13,753, 13,952 | 107, 119 | 2,476, 2,851 |
| List of 20, behind 300,000 of others' transfers: Go | 18, 27 | 576, 602 | |
| command | 52, 59 | 904, 1,029 | 3,245, 3,621 |
| TypeScript | 409, 866 | 2,721, 3,365 | 4,524, 4,818 |

One finalization proves a whole run of blocks, so a dense list is far quicker than with a receipt for each entry. A sparse one is slower. By arithmetic, 20 s on loopback reads 7 million transfers in the command and 2 million in TypeScript,
which is under a day at nine million. So on a busy chain a search by reference with no `--since` takes over 20 s, shows its payment, and exits 3. Only a commitment to each account's entries would end that.

## Wrong guesses

- A feed's later tries first dated the call by the node's newest block, less all the time that had passed. With both clocks slow, a cut-off node's block then became fresh after one try. Each try now needs the node to move on.
- `cursor=now` with `fresh=true` would naturally be read after the wait, and skip what was paid during it. It goes back as the libraries do.
- A refusal cost the follower a turn of 200 ms, which a feed hardly notices. A search beside a pruned node paid it for each run of blocks, and ran out of time. The next node is now asked at once.
- The 20 s first bound trusted searches too, which cut a long list short on a line of 250 kbit/s.

## What is given up

- A fast clock delays fresh reads by its error, and from some 7 s they fail. A feed begins that much later, and loses nothing.
- Against a liar only the client's clock counts. Before, an honest node's newer proof won whatever the clock said.
- A feed that begins in a stall no longer hears of blocks that were made before it and finalized after. A stall looks just like a cut, behind which those blocks were old news.
