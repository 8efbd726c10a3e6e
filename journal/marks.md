# Paying a payee and reference once

**The problem.** An invoice could be paid twice in seven ways, after three rounds of patches: by two commands, by a split in another order, by a replaced key, by a cheating approver,
by a saved transfer, under lying nodes, and by two machines at once. Each command kept its own record, and no record left its machine. The rules of version 4 are frozen.

## The options

| Design | Ends | Verdict |
|---|---|---|
| One record, and a search of the nodes | Two commands, and two machines within the nodes' week. Not a race: 3 invoices were paid 6 times | Built, as the first line |
| A new rule, with rows that expire | All, even two accounts | Released verifiers would stop, and a stranger could block an invoice by paying 1 |
| A mark in every payment's own bundle | All for one account: 20 raced invoices were paid 20 times, against 40 | Released webhooks would show a plain payment as `bundle.applied`, with an amount of 0. Built only for what is a bundle already |
| **The mark first, alone, and then the plain payment** | The same | Built, for `pay` |
| A mark that all payers share | Two accounts too | Tried: a stranger wrote it for a fee of 4, and the true payment was declined |
| A grant as the mark | As a mark | Tried: it fills `grant list`, and tills ignore a subscription beside it |
| Equal transfers by design, with expiries on the hour | A race with equal fees and memos | Only argued. It ignores `--lifetime`, cannot raise a fee, and leaves a refused transfer alive for an hour |

[The guide](../docs/bundles.md#marks) has the bytes.

## What the first design had wrong

- **A biller's marks collided.** Under a limited grant the fee's payer makes the mark. Named by payee and reference alone, one month's reference could have billed only one subscriber. The name now has the paying account too.
- **A mark that paid nothing blocked its invoice for ever.** A till's key can make one, and a claim's transfer may never follow. So marks have attempts. A payer passes one only on proof that it paid nothing, so racers stop at the same one.
- **It checked the version,** on a node's word. A mark is a refund, which came with bundles, so no bundle needs a check. A claim is left out only if a proved block has no bundles.
- **Marks made large bundles too long to refund.** The first bound, 3,072 bytes of steps, failed its test with a board of seven. It is 2,816, and later marks are left out rather than the payment refused. A proposal is refused, since a cheat could put an invoice behind small payments.
- **A claim would decline a payment of the whole balance.** It is left out if a fresh block shows that the account cannot cover both.

A claim's memo has its transfer's id and expiry. We first meant it to carry enough for the loser of a race to sign that same transfer, but a memo has no room for another memo and an amount.
So the loser waits, for five minutes if the winner has died, and then reads the payer's entries up to the expiry.

## One record

A folder for each of 100,000 rows would cost three syncs a row, and released payrolls have none. So the files stay as they are, and one reader covers both kinds, under one short lock.
Rows of one file that share a payee and reference are each paid, as the guide has always said.

**A reference cannot be asked about as a request is.** It has no date, so once nodes have pruned, "no" could never be proved, and every `pay --reference` would have stopped.
The lists are therefore the word of all the nodes that answer. The proof is the mark, which liars and pruning cannot hide.

## What it costs

With a least fee of 1:

| Payment | Before | Now |
|---|---|---|
| Plain, with a reference | 1 | 6 |
| A hold | 2 | 6 |
| A split between two | 3 | 11 |
| From a treasury of three keys | 5 | 10 |

A mark is 198 bytes of a block, or more under a grant, and 40 bytes of state for ever. So the wallet and the libraries' plain payments, which are most of the traffic, make none.

The command's time, alternately with b180da5f, on a devnet of two nodes on a busy machine:

| | Runs | Before: median, worst | Now |
|---|---|---|---|
| Plain, with a reference | 15 | 508, 700 ms | 857, 1,439 ms |
| A split | 15 | 203, 298 ms | 220, 298 ms |
| A request | 5 | 135, 296 ms | 2,645, 2,779 ms |
| A payroll of 5,000 references | 2 | 4.1, 4.5 s | 4.8, 5.3 s |

The request's time is that of proving it unpaid. The wallet does that twice, as its page opens and before it signs, and so misses its target of 1.5 s.
On a busy chain an old request to an account that is not counted needs `--unpaid`, and a fast clock adds its lead, up to 30 s, beyond which no block is fresh.
A frozen node adds 1.5 s to each look at the lists, or 5 s if the others have pruned. In a stall a claim is not final, so its payment is not sent.

## What is left

Two accounts can pay one request at once. So can one account, if either payment has no mark: a wallet's, a library's plain one, a payroll's row, one that is sent without its key, or any before the handoff.
Two keys of a grant with a limit each make their own mark, so only the nodes' lists stand between them.
Such a payment is also forgotten by another machine once the nodes have pruned it. Claims under load, and marks across a relaunch, have not been tried.
