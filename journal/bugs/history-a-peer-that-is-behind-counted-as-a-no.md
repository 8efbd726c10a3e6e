# A peer that held a path, but was two blocks behind, counted as lacking it

**How it showed.** Found by a tester of the earlier mend, on real processes. With the only holder's consensus process stopped for 6 s, a renewal was answered `history_unavailable`, which tells a merchant to give up on that node.

**Cause.** A peer refused a path to a header that it had not reached, and every failure but `busy` counted as a no.

**Fix.** Such a peer says that it is busy. Only a refusal or a false path is a no.

**Test.** `TestAPeerThatIsBehindOrGoneHasNotSaidThatItLacksAPath` in `history`.

**Cost.** While a peer that claims the height is behind or cannot be reached, the answer is `busy` even if nobody has the path.

**Tried against it.** A new tester ran the script again, and got `busy` in all three episodes. By reading, a holder on an abandoned fork gives a false path, which still counts as a no.
