# Questions about holders overran their peers

**Who found it.** A model that tested [the second holder](../a-second-holder.md), before any release had it.

**How it showed.** A node whose peers ran b180da5f answered `syncing` to over half of 100 transfers a second, on a mined chain with no fault. Among upgraded nodes, 60 transfers that
peers refused, each sent again once a second, did the same to a bystander's. From reading, it also saw that a peer could seem to hold a transfer that it lacked.

**Cause.** A round sent up to three lists, and any answer began the next, so lists went out faster than they were read. And an answer left out what the peer had just asked another node for.

**Fix.** A peer has one unanswered question at a time, and a round waits for its own answer. An answer to a question names all that the peer lacks.

**Test.** `TestPeersThatReadFourListsASecondAreSentNoMore`, `TestTransfersThatPeersRefuseHoldUpNoOthers`, `TestAPeerDoesNotOwnToATransferThatItHasAskedAnotherFor`.
