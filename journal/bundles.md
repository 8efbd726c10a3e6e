# Bundles, holds, refunds and counts

A hotel could not reserve money, a marketplace paid its seller and not the tax, and returning 300 of a sale and then cancelling it gave back 1,300 of 1,000.
A shop's proved feed read every block. [docs/bundles.md](../docs/bundles.md) has the rules that version 3 brings. This entry has the choices.

## One type for both kinds

The mempool, the relay, compact blocks, the archive, the replay guard and receipts all pass transfers on.

| Option | Why not, or why |
|---|---|
| A second list in the body | Every index, cursor and short id would need two cases, and bodies two decoders, chosen by version |
| An interface over two types | An allocation and an indirect call for each plain transfer |
| **A transfer with a pointer to its steps** | Chosen. The body's format is unchanged, and the memo's offset tells the kinds apart. It wastes 104 bytes a bundle, on a payee, an amount and a signature |

The trap in it is signatures. A node skips checking a block's transfer if its mempool has the same id and signature. Had that field been the fee payer's, a proposer could spoil a second
signature, and split the nodes that knew the bundle from those that did not. To put the other signatures under the id is worse: a merchant could sign again, and charge the customer twice.
So a bundle's `Signature` is a hash of all its signatures, which decoding and `Check` enforce, and no cache had to change.

Signers follow from the steps, so there is no list to disagree with them. A step has a byte of flags and a length, and the kinds above 7 are free. That is the room for grants and locks.

## Every row is money

A hold is a row whose key is a hash of its terms. Keys that are addresses with a tag were rejected, since anyone could pay into them before version 3.

A count, or a sale's total of refunds, is a number and not money.

| Option | Cost |
|---|---|
| The number as the row's value | Audits, imports, exports and the check at each commit would need a second total |
| The number under the key's hash, spelt out by each step | Of two tills that refund at once one is declined, though the sale covers both. A count cannot be spelt out at all |
| **The number as the last 8 bytes of the key** | Chosen. The row holds 1, and moves when the number does. The leaf that is read anyway shows it |

So `node export`, snapshots and audits did not change. The price is a name of 24 bytes: some 2^92 hashes find two addresses of which one passes for the other's counter, and that could stop nodes. So [the first option replaced it](counted-feeds.md).

The first draft charged 2 for a sale's first refund and 1 for the others. A feed's entry then no longer said what had moved, so each costs 2. The deposits are never swept: a fee is more than they are,
and a payment of 1 to a new address already leaves a row for good.

## What a refund proves

A refund carries its sale's terms, so it cannot misstate the payer or the amount. It could also carry Merkle paths to a recent header, and so prove that the sale was applied.
That adds about 1.5 kB, and makes execution depend on headers. It protects nothing yet, since only the merchant's own key can sign a refund. A key that may only refund would need it, as a new kind of step.

The whole refund of the first release is a plain transfer, which the ledger cannot count. [refunds.md](refunds.md) says what took its place.

## Cost

Executing and sealing a block, without its signatures, on one shared core with ten million accounts in memory. Each is the median of seven runs, with their range.

| Block | µs for each unit of weight |
|---|---|
| 16,000 plain transfers | 20.0 (18.0 to 22.6) |
| Bundles of 16 payments | 14.6 (12.5 to 15.6) |
| Bundles of 16 holds | 18.5 (16.2 to 24.0) |
| Single refunds | 16.5 (15.5 to 18.0) |
| Plain transfers in which both accounts are counted | 35.1 (29.0 to 38.6), beside 23.9 (15.9 to 25.9) on as fresh a state |

So no bundle is cheaper to send, for the work that it causes, than a plain transfer. A counted account costs about 6 µs, because sealing reads its leaf a second time. Keeping the leaf from the counter's key on would spare that.

Plain transfers did not get dearer. `bench import --seed 7` took 60.4 µs of CPU for each before the rules were added (56.6 to 64.1), and 60.4 after (57.8 to 63.0).
Those are medians of six alternating runs, on a 2 GB state and four cores of an idle AMD EPYC. No account in it is counted.

The model test plays 100 seeded chains of 30 blocks. Eight rules were taken out one at a time, and it noticed each.
