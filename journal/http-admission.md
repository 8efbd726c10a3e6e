# Admission to the HTTP API: one budget, and fair turns

**The problem.** The API had eleven limiters, a hijacked socket for each long poll, raw system calls, a second listener and a
hand-parsed request line. The audit found six holes in it, of two kinds. Some things were not counted at all: the page's files,
and a call that outlived its connection. Others were counted for the whole node and given to whoever came first: waits, unread
answers, and the one turn for long answers. Each limiter guarded one way of spending, so each new way needed another.

**The choice.** A client can make the node spend only memory and time, so there is now one rule for each, in
[package admission](../internal/execution/httpapi/admission/doc.go). A route's handler runs inside a turn and writes to a buffer
unless it says otherwise, so a new route is metered without its author thinking of it.

| Option for long polls | 4,000 of them add | Why not |
|---|---|---|
| Hijack the socket, as before | 9 MB | It needed the second listener, the raw calls and a separate limit, and noticed a hang-up only every 10 s |
| Leave them in net/http | 91 MB | Chosen. Whoever needs more than 4,000 at one node sends batches, at a twelfth of the memory |
| HTTP/2 | Not measured | It would have needed every client changed, and has floods of its own |

We also looked at `netutil.LimitListener`, which gives its places to whoever came first, and at a cap on connections in place of a
budget. A cap must be sized for the dearest request: a long poll takes 23 to 28 kB, but one with 1,300 short headers takes 151 kB.
Charging for what was read prices both, and made the limit on a request's lines needless.

**A wait that finds no room is answered at once.** Before, it was `busy`, and the transfer was refused with it.

**A refusal is slow on purpose.** Most of the cost of saying `busy` is HTTP, so it cannot be made much cheaper, and a client that
ignores `Retry-After` comes straight back. Instead a call is refused only after a second in line, so each connection gets at most
one refusal a second. A call waiting in line costs no CPU.

**`runtime.Gosched` before each turn.** On one core a turn's work runs to its end without blocking, so the turn is always free when the
next call asks for it. The real line would then be the scheduler's, where a block waits with everybody else and no client is
told from another. Yielding while holding the turn makes the other calls find it taken, and wait in our line.

**The audit's attacks, run again** against real processes, once each:

| Attack | Before | After |
|---|---|---|
| 72,000 reads whose bodies never come | 1.4 GB | 91 MB |
| A `Range` of 2,900 parts on 900 connections, at half of the stake | 1 to 3 blocks finalized in 24 s | 12 |
| One address asks for 10,000 waits | 138 of another's 1,040 payments settled | All, with the same median wait |
| Unread streams behind a proxy; unread pages from 67 addresses | Receipts, feeds and metrics went unanswered | Answered within 12 ms |
| 16 addresses read the costliest pages | One address cost a merchant 85% of its receipts | None lost, at a median of 38 ms |

The costliest page of a feed now takes 14 ms, because it stops after one full block's worth of transfers and not eight.
One reader went through the feed of all accounts at 51,000 entries a second.

**Overload with a hostile crowd.** We ran `overload.toml` on four nodes with a million accounts, and [15,500 hostile clients](../experiments/crowd/main.go)
on about 1,900 addresses at one of them, on seven cores of a busy machine. Every promise held, and the largest node took 530 MB. The run does not
count as a pass, because the lab fell short of its own burst. The lab's polls of the crowded node often went unanswered: among so many addresses
its one address has a very small share.

A first run found a fault of ours. A status read by id decoded the whole block for its `transfer`, so a backlog was answered at 330 a second, and
the largest node took 588 MB. It now reads only the parts of the body that it needs.

**Wrong guesses.** We first refused a read that announces a body, and our own test client turned out to send one with every GET.
Others will too, so the body is read and dropped. We also expected far less code. There are two rules where there were eleven limits,
but package admission has about as many lines as the files that it replaced.

**What it gives up.** The worst case of memory rose by about 80 MB ([the budget](node-cost.md#the-budget)). A connection that is evicted is
closed without a word, which is safe, since sending a transfer again always is. Clients behind one address share one allowance.

## Later: turns are a queue and four workers

A turn used to be a token, which a call took, worked under on its own goroutine, and passed on. A chore gave its token up and took it back, and
a late block made calls return theirs and try again. Now a call puts its work in its client's line, and up to four workers take from the lines.
Giving way to a block is one condition in their choice, a chore is the same queue with one worker, and no token can be lost. A long poll also keeps
no stack that a signature check has grown: a waiting payment took 36 kB with the new batch check on its own goroutine, and takes 29.

**It is no shorter:** about 880 lines, as before. What remains is the accounting of memory by client and subnet. The libraries that we know share out
by count and to whoever comes first (`netutil.LimitListener`, `semaphore.Weighted`), which was one of the two kinds of hole. What they do serve is in use:
net/http for every socket, `x/time/rate`, an LRU, and now `jsontext` for bodies. The socket handling that the stream made needless went with the hijacking.
Of what is left, the count of bytes read is the budget, and the cap on the send buffer bounds what the kernel holds for a client that does not read.
