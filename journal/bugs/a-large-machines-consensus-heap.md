# Strangers took a large machine's consensus process to 306 MB

**Found by** CI. `TestOneByteFramesFromManySubnetsLeaveANodeWithinItsMemory` failed at a scale of 8, with 603 MB for the node against 600. Earlier runs had 489 to 536.

**Cause.** The collector's percentage is set once a second, and is 300 while little is live. If strangers then make the heap grow, only the ceiling bounds it until the next look. At a scale of 8 that was 640 MB.
So the consensus process took 196, 202, 248 and 306 MB in four runs.

**Fix.** Its budget grows to twice the smallest machine's at most, as its garbage already did. Bodies stay in the engine, so it has little more to hold on a large machine, and its limit still rises with what is live.
Four runs then took 193 to 197 MB. The test is unchanged, and `TestALargeMachineRaisesTheConsensusLimitNoFurtherThanItsGarbage` holds the limit.

**Left.** The engine can overshoot in the same way, and took 288 to 319 MB in those eight runs. It needs its larger ceiling for large blocks. The cost at 40,000 transfers a second was not measured again.
