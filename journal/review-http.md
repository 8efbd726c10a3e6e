# A review across HTTP

A reader who had not seen the earlier audit attacked both ends of the API: as a client with a few subnets and little
money, and as a lying node beside one honest node. All the code was read, and what looked weak was then tried. Nothing
was run against a loaded network, so the times below are of one call on a busy machine.

## What broke in the node

| Attack | Before | Mend |
|---|---|---|
| Open a feed's stream, close only the sending half, and read on | The call was cancelled, each turn was refused at once, and the stream took that for a busy moment. It wrote heartbeats without pause, outside any turn | A call that has ended is told `ErrGone`, which nobody retries |
| Repeat the key `transfers` through 1.2 MB | One turn took 0.7 s and up to 882 MB of garbage, against 13 ms for a plain body. Four of them hold every turn | The object is read by tokens, and has one key |
| Ask for 64 receipts from three recent blocks in turn, of 12,000 transfers each | Only two such blocks stay decoded, so one turn took 0.9 s and 820 MB of garbage. It now takes 17 ms | A receipt whose tree is built reads only its own transfer |
| Use the 256 addresses of one /24 | They had 256 shares. A shop was refused 2 MB of blocks and ten batches a second, and had room for 16 long polls | Memory and turns are shared between subnets first |
| Send 64 transfers that expired in different hours, after a restart | By reading only: one turn checks 128 segments of the index, which is 13 s at the archive's figure for 100 transfers a second | Such checks are chores, done one at a time and outside the turns |

Making the /24 the client would have been shorter, but then one busy merchant could starve its neighbours, which on
a private network are all the others. Checking all history at the start would have needed no chores, but it leaves the
same hole for as long as it runs.

## What broke at the merchant

| Attack | Before | Mend |
|---|---|---|
| None: wait for the handoff with a feed or `larchmont webhooks` | No block came to renew the checkpoint, and nothing followed the eras. After two thirds of the withdrawal delay it was stale, and no payment would ever be heard of | A follower keeps up by itself |
| Post the example shop an event with a reference and no id, under a stolen secret | It compared two missing ids, found them equal, and shipped | It ships only an order that is `paid` |
| Put escape codes and new lines in a refusal | They reached the terminal, where they could erase "do not pay again" and print a false `rejected` | A node's words are cut to one short, printable line |
| Answer with countless empty items | 1.5 MB made the Go client allocate 625 MB. Parsing 16 MB of brackets held Node for 3 s and 517 MB | Items are counted before parsing |
| Answer a statement's first balance with `{}` | The balance was right if it was 0, but the hash of genesis differed, so the nodes "disagreed" and there was no statement. The test with random liars found this | That hash is the parent of block 1, and a node that gives another is left out |
| None | The SDK's offsets had not followed the beacon header's growth, so it verified nothing. Its own tests failed, but `go test` does not run them | The offsets come from the header's size |

## What held, by reading

No false `finalized` or `rejected` was found in either verifier. We looked at the bounds of a gap, an outcome passed off
as a gap, a finalization past an era's boundary, the shortcut for an era's opening, differences of sets that add or move
a key, and steps that race between two nodes. A run of blocks cannot skip or repeat a height. A refund signs for one window
only after reading all those before it. A saved payment is never signed again, and a payment request has one reading.
In the node we found no crash, no wrong answer, and no memory that is held without being charged.

## What was left, and how it was closed

| Finding | Mend | Test |
|---|---|---|
| If no honest node answered while `now` was being fixed, a liar could fix it at the beginning of the chain. On pruned nodes the saved cursor then failed at every start | If that history is missing, the run that asked for `now` goes on from a block that is proved to be an hour older. Waiting for every node would instead let a dead one make `now` late, which skips payments in silence | `TestANowThatALiarPutBeforeAllHistoryIsMovedButNeverPastItsMoment` |
| A liar's draft of a statement could have a million rows, whose memos had no bound | A draft keeps 40 bytes for each row, a height and a digest. The rows that are printed come from the proved blocks | `TestALiarsRowsAreNotKept` |
| An IPv6 /40 had 256 shares of a node | A /32, which is what a provider is given, is one subnet. Whoever has hundreds of IPv4 /24s, or of /32s, still has hundreds of shares | `TestAllTheAddressesOfASubnetHaveOneShareOfTurns` |
| A node that froze after taking a batch cost the libraries 6 s | The stream has a comment twice a second, and 1.5 s without one sends the batch to the other nodes. A liar that keeps sending them still costs 6 s | `TestABatchIsFinalOnlyOnProofAndOneHonestNodeIsEnough` |

The libraries' own `Follow` saves nothing until a block has come, so there a false `now` lasts only until the next start.

## A second round: a client who is also a payer

Another reader, who had not seen the above, attacked the node as a client with a funded account. What broke was nearly all of
one kind: **a waiting transfer was treated as if it had paid.** Each attack was run in a package's tests, beside a control.

| Attack | Before | Mend | Test |
|---|---|---|---|
| Give each node a different set of transfers, each of which uses up the balance in fees | Every node refused its peers' sets as unfunded, counted that against them, and stopped hearing them. With four nodes and 1,024 a second for each, 15 of 120 honest transfers left their node within 20 s. Now all do, within a second | Funds are checked before the signature, so the refusal is cheap. Only what an honest peer seldom sends counts against it | `TestAPayerWhoGivesEachNodeOtherTransfersSilencesNeither` |
| Send one transfer that empties the account, and 16,000 at the least fee behind it | For one fee they stayed until they expired. The suggested fee doubled, and a strained node refused every other payer's least fee | A drained payer is doubted at any fee, and pacing leaves the doubted out | `TestADrainedPayersLeastFeesAreNoBacklog` |
| Bid high with a millisecond to live | Such a transfer is never relayed, and so never paid. 2,100 of them raised a node's suggestion from 1 to 416, and they displaced a full pool | With under 10 s to live, a client's transfer goes ahead of nobody and displaces nobody | `TestFeesThatExpireBeforeTheyCanTravelDisplaceNobodyAndRaiseNoSuggestion` |
| Submit just as a block empties the account | The balance from before the block vouched again for all the payer's high fees | A balance is read again if the head moved meanwhile | `TestABalanceThatABlockOvertakesVouchesForNothing` |
| Keep a transfer waiting at each of 150 fees | Each included transfer moved all 150 lanes, so a full block took 131 ms of the writer's time, against 18. It now takes 14 | A block moves each payer once | None: it is only a matter of speed |
| Ask for a page, and never read it | The kernel took the whole answer, so the call ended and was no longer charged. 300 calls left 27 MB there with a budget of 1 MB, in the memory that peers' sockets need too. They now leave 4 kB | On Linux a write ends only when the kernel has sent it, and a connection that is closed before then is reset | `TestAnswersThatAreNeverReadDoNotPileUpInTheKernel` |

For the first, a larger allowance would only have raised the price, and none at all would have given any peer free checks of signatures.
One consequence of the mend is that a forgery in the name of an empty account is counted as waste, and is no longer a ban.

**Left.** A payer can still have every node check and relay thousands of transfers for one fee, by emptying its account in the next block.
Reserving each transfer's amount would not stop that, since the transfer that empties the account can be given to the proposer alone.
A payer who funds 2,000 new accounts a second, and spends from them at the node that imports each block first, could use up that node's allowance at its slower peers. That was not tried.

**Held.** The decoders of transfers and batches agreed with package json on all that they accepted, in 450,000 fuzzed bodies. By reading only, nothing
was found in the verdict `expired` at the edge of pruned history, in queries that race with a block, in the waking of long polls, in the falling minimum fee, or in the explorer's links and text.

## A third round: bids that no proposer holds

A third reader found the same kind of fault once more. Both attacks were played on five real nodes on one machine, three of them with validators.

| Attack | Before | Mend | Test |
|---|---|---|---|
| Leave the proposers one transfer whose fee the account can no longer pay, so that they refuse all its others. Then fill the other nodes with high bids that the balance backs | For three units of fees, both other nodes said `busy` to every fee that a library pays by default, and suggested 448. The bids would have stayed until they expired. Now those nodes suggest 2, and that fee is final in under a second | A bid counts only up to one step above the lowest fee in recent blocks. Beyond that it sets no price, and gives way in a full mempool | `TestBidsThatNoProposerHoldsKeepNobodyOutAndSetNoPrice` |
| Empty an account in front of 16,000 transfers to unused addresses | Every builder read their accounts for every block. With a tiny state, the median from a block's time to its answer went from 29 to 53 ms. It now goes from 28 to 32 | A builder is offered 1,024 at most of those whose payers were last seen without the fee | `TestADrainedPayersTransfersCostEachBlockLittle` |

Dropping the transfer that cannot be paid would not have stopped the first: one that is about to expire does the same at a proposer, and can be sent again every second.
Nor can a node ask what proposers hold. What they put in blocks is the only evidence that costs a payer anything.

**Left.** Transfers that no proposer holds still count as a backlog. So a payer can have the minimum fee turned away at the nodes that are not about to
propose, for nothing, and refunds pay only that. To tell such transfers from a real backlog, a node would have to notice that the front of its line does not move.
In a stall of finality blocks are small, so the suggested fee stays near the minimum there, and real bids above it can lose their places in a full mempool.
Both mends have since been [rehearsed under a surge](overload-that-ends.md#the-whole-scenario), though with no such payer.

**Suspected, and not tried.** A payer whose balance the mempool has forgotten, as after a restart or a reorg, is not doubted when it is drained if it pays only the minimum.
A mempool that is full of bids which are passed over also makes each search for a compact block's transfers read all of them first.

**Held,** by reading only: the verdict `expired`, the gaps of one crowded expiry, feeds' cursors, the waking of long polls, admission's turns and memory,
a forged copy of a waiting transfer, and the allowance for waste, which offers of a drained payer's transfers are too few to use up.

## A fourth round: blocks with room in them

A fourth reader took up what the third had left. Both attacks begin as that one did, with bids that no proposer holds. They were played on two mempools in a test, and not on real nodes.

| Attack | Before | Mend | Test |
|---|---|---|---|
| Fill the other nodes with bids of one step above the minimum, or of the minimum from many payers | With empty blocks, 0 and 7 of a client's 50 transfers were taken, and in the first case a peer's was not relayed. It lasts an hour, for a few fees | A transfer that has waited through four blocks with room for it is *stranded*. It gives way first, and paces nobody | `TestTransfersThatRoomyBlocksPassOverKeepNobodyOut` |
| Leave 4,096 high bids waiting on a day with 512 honest transfers in a block | Clients paid the suggested fee, which made it the block's price, which allowed the next step. It went from 1 to 144 in 40 blocks, and was still rising. Now it stays at 2 | A block of under 8,192 has a price only if half of its transfers had missed two blocks | `TestClientsWhoFollowTheSuggestedFeeDoNotDriveItUp` |

Stranded transfers are not dropped while there is room, since a run of hostile proposers can make a real backlog look stranded for a moment. For the same reason the list is
made anew each second. Raising the 512 alone would have been simpler, but slow builders' blocks would then never show a price. A flag in the header, set by a builder who
stopped short, would be exact for honest builders; it was not tried.

`TestBidsThatBlocksBearOutKeepTheirPlacesAndSetThePrice` now lets its bids miss two blocks first. What it asserts is unchanged.
Dropping a drained payer's transfers summed all its lanes for each one, under the pool's lock. It now sums them once. That was found by reading, and not timed.

**Left.** Half of one block in four still buys a price, and such bids still hide a lost transfer from being offered again ([security.md](../docs/limits.md#the-network)).
One surge of 20,000 a second was rehearsed on three nodes, on four cores of an overloaded machine. Every promise held and every transfer became final, with the mends and without.
Both runs were void and missed their waits (p99 of 61 s with, 93 s without), so they say nothing of speed.

**Held,** by reading only: every route's bounds, admission, the verdict `expired`, feeds' cursors, and a builder's candidates, which deposits and transfers that are not yet live cannot use up.
