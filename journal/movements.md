# One row for the books, and refunds that do not wait

Statements, webhooks and the explorer each worked out what an entry did to a balance. A sponsored deposit reached a webhook as the amount 0, and none of 18 refunds could be joined to its sale.
`rest.Movement` is now the one row. It is the statement's old posting, moved into the protocol, so its keys are those that importers hold already. The explorer's own arithmetic is gone.

Figures are from a devnet of two nodes on a shared AMD EPYC with AVX-512 IFMA, which other work kept busy.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The key | The cursor and the line, as in `L51-3-0` | The transfer's id: fees and withdrawals have none, and every imported row would come again. The price is that a caller must say when a list is newest first, since its cursors then lie before their entries |
| The sale, in the default CSV | At the start of `memo_text` | A column, which breaks an importer that counts them. `books` has one, since its columns change in this release anyway |
| An amount that camt.053 cannot hold | An error | Rounding |
| A bare 429 | The whole URL pauses, for 16 s at most | The account's own five minutes, which one merchant could impose on all who share its server |

A day of 26 rows, with hostile memos, splits, holds and four refunds, passed ISO's schema under `xmllint`. It loaded into PostgreSQL 15, summed to the proved balance, and each refund joined its sale.
The schema is not in this repository, so a test holds the writer to one file that passed it.

## Refunds

A refund took 2.7 s beside a payment's 0.25, nearly all of it waiting for a fresh block. But what has been refunded only grows, so an old block can cost a fee and cannot give a wrong verdict. The first try now takes any recent block.

Under version 4 a proof trails by two blocks, so it may lack the sale's own money, or a part that was just refunded. The node therefore lists the entries since. They are believed for the balance, and otherwise only send the call to a fresh read.
Adding their refunds to the total would be quicker still, but a liar could then cut a whole refund short.

| Median of 15, and the worst, in ms | Pay | Refund |
|---|---|---|
| The command | 236; 370 | 224; 298 |
| The SDK | 285; 719 | 273; 443 |
| The SDK, while it still sent `min_height` | 258; 839 | 659; 1,886 |

The last row was a wrong guess: a client that had just paid waited for the proofs to reach that payment. A repeat within two blocks of its refund takes 5.2 to 5.4 s, for two fresh reads. Proving it by its receipt would need none, and was not built.

## The SDK's search

It begins at block 0, where the command begins at the newest. Turning that round would silently break a program that pages with the default order, and a list of the newest needs a fresh block, which takes 2.2 s.
So the order stays. A full list of the oldest now waits for no fresh block, which saves those 2.2 s. Other people's transfers are passed over in place, and Node's own SHA-256 hashes the bodies; these two were not timed apart.

For 20 rows behind 2,133 blocks and 100,000 transfers, five new processes each, in turn: 3.6 to 4.5 s before, and 1.0 to 1.6 s after. A client that had already checked a proof took 0.6 s.
The aim of a second is missed by a new process, where about 0.4 s is the first BLS check in JavaScript. The time still grows with the blocks before the account was counted, so give `since`.

### Under a second

A profile of a new process showed three costs that were not needed. The figures are for 20 rows behind 5,118 blocks and 100,000 transfers, on a devnet half an hour old that shared three cores with the client.
They are of 11 new processes each, in turn, in ms, while the machine's load was about 35 on 32 cores.

| | Best | Median | Worst |
|---|---|---|---|
| Before | 971 | 1,232 | 1,431 |
| The first BLS check builds no table, answers are read in place, and Node's SHA-256 hashes headers | 860 | 1,041 | 1,114 |
| And the next run is asked for while one is checked | 716 | 847 | 1,023 |
| Before, at a load of 225 | 1,194 | 1,582 | 1,987 |
| After, at that load | 817 | 1,159 | 1,605 |

The table was most of the first step, at 145 ms. Given a signature as bytes, the library serialized its generator to learn the length, and so built a table of its multiples. The other two were about 30 ms each by the profile, and within the noise.
We had taken all 0.4 s of that check for arithmetic. A one-shot hash was no quicker than a hasher for a header, against our guess.

What is left is one check for each block that becomes final during the read, about 55 ms each, since a node proves every run by its newest finalization. Remembering proved branches of the ancestors' tree would save one or two. It was not built.
