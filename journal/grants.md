# Grants

**The problem.** A model that tried the product as a payments engineer found that a business had one key, which it could never share, limit or replace.
So there were no subscriptions, no tills that only refund, no treasury with two approvers, and no way back from a stolen key.

**The choice** is one mechanism for all of them: some keys may take steps in an account's name, fully or up to a limit in each period. [The rules](../docs/bundles.md#grants)
reuse the two effects that holds and refunds had, so the executor gained a dozen lines, and a plain transfer gained no rule and no read.

| Option | Why not |
|---|---|
| A lock that voids an account's own key | It puts a rule on every plain transfer, the mempool and exits, and lets a thief shut the owner out. A keyless address costs a business one move instead |
| An id that covers the keys that sign | If an approver is away and another signs, there are two payments |
| A refund that proves its sale by Merkle paths | About 1.5 kB, and execution would read headers. It would not stop a cashier who refunds an accomplice's real purchase |
| Sweeping old rows | "Revoked" must be for good. A million monthly bills add 480 MB a year |
| Passkeys' own curve | One P-256 signature took 129 µs in the prototype, beside 11 µs for Ed25519 in a batch |

## What the prototype had wrong

Each was found by reading it as an attacker would, and has a test. The fourth was known.

1. **A capture counted only what it took.** A key with a limit of 100 could capture 1 of each of a hundred large holds, and so give them all back. It now uses the whole hold.
2. **A `grant` step weighed 1 and could have 380 bytes.** A block's size is bounded by 332 bytes for each unit of weight, and ten such steps passed that. Each spelt-out grant now adds 1.
3. **Receipts were read only five levels deep,** so a true one with a grant was called false once an editor had indented it.
4. **A stranger could have the mempool doubt any account,** by naming it in a bundle that is declined. The same was already possible by ending a hold that never was. `DebitsIf` mends both.
5. **A till could make a whole refund look done,** by returning 1 under the reference that a whole refund has. `refund` now also requires that nothing is left.
6. **A request could ask for a limit that is renewed every millisecond,** which is the whole account under another name. Requests need periods of a day or more.
7. **Consent and a first bill under the grant need the biller's signature,** so a wallet could not pay a link alone. The payer now pays the first bill outright, and the grant begins with the next period.

## One name, one payment, on several machines

Two officers who each propose an invoice make two ids. A row in the state for each name would stop that, at 40 bytes a payment for ever. Instead `approve` files what it signs, as `pay` does,
and refuses a second proposal for the name. Any two majorities share a key, so that is enough whenever over half of the keys must sign.

A proposal that nobody approves has no valid receipt, and would hold its name for ever. So a node gives the proof of expiry for a bundle that lacks signatures, and the libraries check only that proof.

## Listing what is open

The state has only hashes, and most nodes prune blocks after a week, so a monthly grant would not be in any feed that they hold.

| Option | Why not |
|---|---|
| Scan the account's feed | It reads every block of a busy shop, and loses what is pruned |
| Index in the block's own batch | It is on the path of every block, and a reorg would have to undo it |
| **A table that a follower of finalized blocks writes** | Chosen. It reads only blocks whose header shows bundles, and the state filters each answer, so a gap can hide a grant but never invent one |

`statement --grants` is off by default, because a new column would break an importer that counts them.

## What it costs plain transfers

Nothing that could be measured. `bench import --state-mb 200 --blocks 120 --seed 5` was run in turn on the commits before and after the rules, on a shared AMD EPYC with AVX-512 IFMA.
The machine's own swings were far larger than any difference. A plain transfer also allocates nothing for grants (`TestAPlainTransferAllocatesNothingForGrants`).

| Processor time for each transfer, in µs | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 53.5 | 51.9 | 52.2 | 38.2 |
| After | 52.4 | 49.9 | 40.4 | 43.2 |

Steps under a grant were not timed.

## How it is checked

`scenarios/virtual/grants.toml` goes from version 3 to 4 while a node is down, and then cuts and wipes nodes. The checker replays every step by its own reading of the rules.
With the prototype's first mistake put back, that run fails.

## Wrong guesses

A field that is left out when zero seemed safe beside older nodes. The lab's JSON encoder does not know `omitzero`, and wrote `"period":0` in every step, which those nodes refuse. Only the rolling upgrade's test showed it.

## Trying to take money

A model that tested the grants, and wrote none of them, tried to take more than a grant allows or to keep an owner from its money. Each attempt stood beside a control that succeeds.
No key took more than its grant. The code was frozen, so the tests are not in this tree, and both faults below are open.

| As | Tried | Against |
|---|---|---|
| A biller | Passing the limit in steps or periods, billing early or late, altered terms, another party, kind or customer, and a fee from the owner | A real chain, pool and API |
| A till | Diverting or repeating a refund, a sum that wraps, and ending a hold above its limit | The same |
| One of three approvers, or a replaced key | A lower threshold, a key or signature used twice, a grant that opens itself, a second quorum, a bundle signed before the replacement, and reopening the old grant | The same |
| A stranger | Revoking, using up the limit, paying a grant's id, and 50 waiting claims on the whole balance | The same |
| A proposer | Nine false blocks, such as one with too few signatures under a seal that the pool knows | A real chain |
| A request's author | Twelve bad grants, and a good one without consent | `pay`, offline |
| The same | 20,000 random changes to a grant's bytes, of which 3,874 were accepted and none was wider than a subscription | The SDK's `parseRequest` and `accept` |

A random search sent 12,000 bundles through the API, on 40 chains, and compared each outcome and every balance with a model of the rules. They all agreed: 2,930 applied, 976 of them under a limit,
3,288 were declined and 5,782 refused. Five rules were then broken one at a time, and the search noticed each.

**Two faults, both in the tools.** They were shown with the real commands and a mock node.

1. **An invoice can be paid twice across a replacement,** though everyone is honest and keeps a payments folder. Ana and Ben pay it, Ben's key is replaced by a spare, and the spare and Cai pay it again with no warning.
   Two majorities share a key only within one grant, so the promise above and P119 are too wide. The second payment is refused if the new key starts with a copy of the old key's folder.
2. **`grant replace` fails if the two grants have over eight keys between them,** as when two of seven change. It says "the bundle needs 9 signers", and nothing is lost.
   The ledger takes the same steps as two bundles: open the new grant under the old, and then revoke the old under the new.

**Only read:** the wallet's pages, and how the builder and the pool count a stranger's claims when blocks are full. The folders guard against mistakes, and not against an approver who cheats:
one who uses a fresh folder can have each of the other two sign the same invoice.

**Not tried:** reorgs, restarts, relaunches, load, several nodes, a browser, and the two bundles of the second fault as commands.
