# On a starved machine, calls of a crowd got a closed connection

**Who found it.** A model that ran the check of the promises.

**How it showed.** In `crowds`, 393 of 4,500 calls got neither a status nor `busy`. We did not have that run's record, and the scenario did not show it again on one core.
So we made each side late on purpose, at a real node with 16 MB for clients:

| Case | Calls with no answer, before | After |
|---|---|---|
| 1,500 connect and ask at once | 0 | 0 |
| 1,500 ask 3 s after connecting | 822 | 0 |
| 3,500 ask 0.5 s after connecting | 1,817 | 0 |
| 1,500 ask while the node is paused for 12 s | 1,400 | 0 |

**Cause.** There were three, and we cannot tell which that run met. A connection with no room had 2 s to ask, where others have 10. Beyond 1,024 such connections the oldest was closed in silence.
And Go fails a read whose deadline has passed even if the bytes came in time, so the node's own delay counted against its client.

**Fix.** A new connection has 10 s whether or not it has room. One that cannot be waited for is told `busy` before it asks. After a deadline, what has already come is still read.
A connection is also marked as refused when it is chosen, since by reading, its answer could begin just after that and be cut off.

**Test.** `TestACallerWithNoRoomHasAsLongToAskAsAnyOther`, `TestACallerThatCannotBeWaitedForIsToldBusyBeforeItAsks` and `TestARequestThatCameWhileTheNodeWasPausedIsAnswered`.

**Cost.** The 1,024 connections on their way out may stay for 20 s, and not 4. A client that reads before it asks, as Go's can, takes an early `busy` for a failed connection, as it did the closing. Only on Linux is a late read made.

**Tried by** a model with crowds of up to 3,500, silent and dripping clients, and pauses of 12 s. Every whole request got a status. A refused client that ignores `Content-Length`, and reads until the socket closes, now waits 10 s and not 2.
A request whose headers drip for over 10 s is closed or gets 400, as before, where the manual promises `busy`.
