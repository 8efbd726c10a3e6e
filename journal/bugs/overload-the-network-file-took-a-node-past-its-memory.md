# A long list of opening balances took a node past its memory

**Found by** a model that read a heap profile of a crowded engine, in which a tenth was the network file.

**Cause.** Both processes kept the genesis's list of accounts for ever, at 42 MB each for a million. And to read it, each allocated 790 MB for a million: the decoder copied the text as it grew its buffer,
the list grew by steps, and a set of all addresses looked for repeats. The engine then encoded the list seven times over, for the chain id. `one-core.toml` lists a million payers, and restarts a node.

**Fix.** The text is decoded in place, into a list of the right size, and repeats are found by sorting 8 bytes of each address. Each process drops the list once it has no more use for it, and keeps the chain id and the supply that follow from it.

**Tests.** `TestALongListOfAccountsIsReadInLittleMoreThanItsOwnMemory`, which counted 674 bytes for each account before, and allows 100. `TestARunningEngineDoesNotHoldTheListOfOpeningBalances`.
