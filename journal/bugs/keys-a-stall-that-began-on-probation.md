# A stall that began during a key's probation lasted until `validator adopt`

- **Found by** a model that tested the fixes of keys.
- **How it showed.** Two keys of a quarter of the stake each were moved to one node, 4 s apart. The second export stalled the chain, and it stayed stalled with both keys in place.
- **Cause.** [Probation](keys-three-copies-of-a-key.md) brought this in. A key gets its signing record with its first vote, which now came 12 s later. The second import restarted the node, which forgot that it had watched the chain reach the stalled round. For all it knew, the key had finalized there.
- **Fix.** In each round in which only probation keeps keys from notarizing, the node writes that round and those keys to `signing/cleared`. After a restart they count as recorded in that round alone. The file is void once the record is lost or copied, or a twin is found.
- **Not chosen.** Giving the key its record at that moment is simpler. But a copy that is stopped before its twin has answered would keep that record, and later vote in any round in which the twin had finalized.
- **Tests.** `TestAStallThatBeginsOnAKeysProbationEndsThoughItsNodeRestarts`, `TestAClearanceLetsAKeyWithNoRecordIntoItsOwnRoundOnly`, `TestAClearanceEndsWithTheRecordOrWithATwin`.
- **Cost.** One small synced file a round, during probation. If the node stops on probation and the chain stalls in a later round, the key still sits that one out, as does any imported key that has yet to vote.
