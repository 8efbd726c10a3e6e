# Catching up from one honest peer took hours

**How it showed.** 10,000 empty blocks took over two hours from one peer, and 7 s from three.

**Cause.** A node asks for up to twelve ranges, and a peer serves eight. The ninth was told `busy`, which ended the pursuit and rested the peer for twice as long each time.

**Fix.** A range, checkpoint or era proof whose sources are busy is asked for again, for as long as a silent peer would be waited for. It counts as slow, so fewer are then asked for at once.

**Test.** `TestAPeerThatIsBusyWithOurOwnRangesIsEnoughAfterALongStall` (slow). It takes 16 s.

**Cost.** A liar that says `busy` holds a pursuit for five slots, as a silent one already could.

**Tried against it.** The package's hostile peers, and the cases of full blocks on a narrow line.
A second reader took the retry out, and the test failed at height 1,696 of 10,010.
