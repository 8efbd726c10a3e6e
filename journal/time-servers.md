# No validator signs a time that nobody vouches for

## The problem

A quorum that rebooted on one fast clock, with no validator left running, finalized the future, rejected live transfers, and halted until that time came.
No rule can mend that from inside: an hour's blackout and a reboot an hour fast give validators the same inputs.
The [witnesses](witnesses.md) covered only the case in which a tenth stayed up, and their rule halted `simulate --seed 7035 --rules 3 --attackers-stay` for good, on right clocks.

## The rule

After a reboot or a jump ahead, a validator signs nothing, not even `here`, until the time on its clock is known to have come: from over a third of the stake, over half of its time servers, or its operator.

| Choice | Options | Why |
|---|---|---|
| Protocol | Roughtime; NTS | Cloudflare's Roughtime module could not be had here. `beevik/nts` could, and was released four months ago. NTS is a standard, and chrony serves it. We need no proof for third parties, which is Roughtime's gain |
| What an answer is | "The clock is right", void if it jumps during the call; "this time has come" | The second stays true whatever the delay or the clock, so nothing needs voiding. The core compares it with the clock when it arrives |
| How many | Any one; over half | One server that also sets the clocks would otherwise vouch for its own error |
| A new home | Always believes its clock; only with no server, until a block is certified | A launch whose genesis has passed must not need `validator resume`, but a node that can ask should |
| When to ask | Only in need; also hourly | A dead server must show in `handoff status`, and not first in a blackout |

## What we found on the way

- **The prototype compared the time of the start with the newest certified block.** A node that booted an hour fast passed that test an hour later, and then signed an hour ahead. The rule now compares what the clock shows now.
- **It kept the exception for undoing a step back.** A quorum that had once run fast could return to that time unasked. Servers cover the honest case, so the exception went.
- **The library needs care.** It takes no context, sets no deadline after the handshake, and panics on an empty nonce, which needs no key to send. `Ask` closes its sockets on time and recovers, and a test sends that packet.
  Its cipher's assembly needs aligned buffers. It has no server, so ours has 190 lines, for test networks only. `Ask` has since got 80 answers of 80 from chrony 4.3, by a pinned key and by an authority.
- Certificates are checked by the machine's clock, so one that is months fast gets no answer. It stays silent, which is right, but is told that no server answers.
- Where time is virtual, sockets carry no UDP. There the node's own polling runs, and only the exchange is modelled.
- With honest servers no node in the simulator ever signs ahead, and the rules for that case would go untested. So in storms that mislead less than a quorum, and in the stories that need it, the servers share the error.

## Cost

With no server that answers, two thirds that reboot together wait for operators, even after 20 s. With servers, a blackout no longer waits 12 to 32 s for witnesses.
A node of 70e3f0b2 still holds its hearing. Among over 32 hosts ours no longer answer its questions, so it goes by its own kind, or by a third's votes.

## What went

`core/witness.go`, `route/witness.go`, the urgent fetching of host records, the two-week limit, the wait for a correction of 35 s, the jump that outlasts a reboot, the hourly note of the time, and `SetBack`.
The simulator's audit now allows a final block 4 s ahead, where it allowed 32, and its storms may reboot any share of the stake with any error.

## Tests

| Test | Change | Twin |
|---|---|---|
| `core/witness_test.go` (8), `route/witness_test.go` (6), `TestANodeThatLooksForWitnessesAsks…` | Deleted with the witnesses | `TestWhatVouchesForAClockAfterAReboot`, package `timeserver` |
| `TestKnownIssueWithNoWitnessASharedFastClock…` | Requires the fix | `TestASharedFastClockFinalizesNothingThoughNobodyStayedUp`; on real processes, `TestValidatorsThatAllRebootOnOneFastClockHeedTheirTimeServer` |
| `TestAStartBelievesItsClockUnless…` | A correction of 20 s and any reboot are now silent | `TestAStartBelievesOnlyATimeThat…` |
| Core tests that called `hearTimeServers` | They hear the time servers | The same |
| `…RebootsWithOneSlowClockWaitsForOperators…`, `…AsLongAsItsJumpWaitsForOperators` | They require finality with no operator | `…GoesOn…`; the wait is `TestWithNoTimeServerABlackoutWaitsForOperators` |
| `TestOneFastClockFinalizesNothingWhileATenthStaysUp`, `TestAQuorumOnOneFastClock…WhileAWitnessIsLeft`, `…StillHearsItsWitness` | Renamed. The first two also play with nobody up, and the third with no server at first | The same |
| `TestAFalseWitnessHoldsAMassReboot…` | It must no longer hold it | `TestAValidatorWithAWrongClockDoesNotHoldUpAMassReboot` |
| `TestAfterAStallOfWeeksARebootNeedsOperatorsOnlyIfAllWereOff` | The two weeks are gone | `TestABlackoutOfWeeksEndsOnTheWordOfTimeServersOrOperators` |
| `signAhead`, `wipeOnceAhead`, `TestANodeThatIsAloneOnAFastClock…`, `TestAQuorumReturnsAfterPartOfItBooted…` | Their servers share the error, or nothing would be signed ahead | The same |
| `TestANetworkThatWasOffForTenDaysStarts` | Its server is ten days on too | The same |
| Planted bugs on clocks | Replanted in the new lines. "Heeding no witness" is now "taking any answer of the time servers" | The same |
| The promises' scenario `witnesses` | It is `fastclocks`, and also boots every node fast | The same |

The wider storms draw other schedules. One of them (`simulate --trace --seed 1 --quick --rules 3`) put a machine back, and restarted it a quarter of a second later on a clock that was 6.5 s slow.
It took its own last vote for a twin's. That is an old limit of version 3, where going on would risk the stake, and storms already avoided it for a replaced disk but not for a snapshot.
The audit now excuses just that case, under version 3 alone (`cannotKnowOwnVote`): the node stops, is restarted, and must still meet every other promise. This is a loosening.
Time servers could show a slow clock too, but then a false answer could silence a validator whose clock is right, so that was not built.
