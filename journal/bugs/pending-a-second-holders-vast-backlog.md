# A vast backlog that only a second holder has expires

**Who found it.** A model that tested [the second holder](../a-second-holder.md).

**How it showed.** Two followers were cut off together. One called 70,000 transfers pending, with 75 s to live, and died as the cut ended. 43,576 were paid, and the rest expired while blocks had room.

**Cause.** A node hurries only its own clients' transfers. It offers 960 relayed ones a second.

**Fix.** One pace serves both kinds: the crowd should be gone in half of the life that it has left, and in 40 s. An own backlog with a long life had left at 1,024 a second too, and so could wait for minutes.

Many nodes may hold the same relayed transfers, so those are never sent whole. Only more ids are offered, to two peers, and only if three of the last four blocks had room, the transfers have waited 20 s,
and blocks take what was offered. At the end of an overload the first and the last of those seldom hold together, since blocks that have room take what every mempool has.

**Tests.** `TestAVastBacklogThatOnlyASecondHolderHasIsPaidBeforeItExpires` left 10,182 of 60,000 unpaid. `TestAVastBacklogAtOneNodeIsSoonPaidHoweverLongItMayLive` left 22,523 of a client's 90,000 after 75 s, and 41,310 of a neighbour's. Now neither leaves any.

**Cost.** While it hurries a holder sends 64 bytes for each transfer: 1.3 Mbit/s for a backlog of 100,000. It was not tried among thousands of holders.

**It was not enough.** A model that tested this on real nodes still saw 2,931 and 1,922 of 70,000 expire, and 28,618 of 120,000. An offer that was lost came again only 40 s later, whatever the expiry.
It now comes within a third of the life that is left (`TestANeighboursTransferWhoseOfferWasLostIsOfferedAgainBeforeItExpires`). In one run each, all of the 70,000 were then paid, but 23,490 of the 120,000 still expired.
By reading, peers' requests for them are dropped beyond a burst (`receiveWant`). That is open, and has no test.
