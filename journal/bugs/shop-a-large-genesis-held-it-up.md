# A replaced network file held the example shop up

The shop parsed and hashed the file on the thread that answers, which takes seconds for a very large genesis. A worker now does both, and hands back the file without its accounts, and the chain's id, as the wallet's site has them.

One test replaces the known issue's and "the shop does not read a network file again that has not changed". It requires one parse for each file, and none on the main thread.
