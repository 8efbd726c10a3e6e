# A pruned node's empty list cut an archive's short

**Found by.** A model that tested paying once.

**How it showed.** A payroll that named a pruned node and a distant archive paid a reference again.

**Cause.** `proveListed` gave the other nodes 1.5 s once any node had ended its list, however little history that had.

**Fix.** After a pruned node's list the others have at least 30 s. The bound stays, since a liar could page for ever. Among pruned nodes a frozen one now costs 5 s.

**Test.** `TestAPrunedNodesEmptyListDoesNotCutAnArchiveShort`.
