# A cheap fork could be put on other nodes' disks

**How it showed.** The ledger's page said that a miner could do so until there is a deposit block. That was stale: of forks from every height of 120 blocks, whose timestamps lower the
difficulty as fast as can be, no block under half of the head's difficulty is taken. But a proposer could do it during the handoff. Once the limit on rivals was
reached, a tip of difficulty 1, with half of the head's work, contended as soon as it was named as a payload's parent. All its ancestors would then be fetched.

**Cause.** Past that limit, `Chain.Contends` asked only whether a block was wanted, and no longer what work it had.

**Fix.** Being wanted waives the limit, and not the test of work. Losing forks are still kept until their heights are pruned. That is no bug: each costs real work,
and a miner's winning blocks take as much room. To delete them sooner would also delete a long fork that is still being fetched.

**Test.** `TestAProposerCannotHaveACheapForkFetchedByNamingItsTip`. `TestWithNoDepositBlockFalseTimestampsBuyNoCheapPlaceOnTheDisk` passed before, and fails if the test of work is taken out.

**Cost.** None.

**Tried against it.** The tests of real terminal blocks past the limit still pass. Both new tests stop at the chain's verdict, and fetch nothing. By arithmetic, a block can cost as little as
a sixteenth of a real one after the head has stood still for a minute or more, and a fork that matches the chain's work can hold eight blocks for each of the chain's.
A second reader found, by reading, no terminal block that the fix shuts out.
Its test failed with the fix taken out.
