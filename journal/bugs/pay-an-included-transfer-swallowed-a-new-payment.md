# A transfer from before the handoff swallowed a new payment

**Found by** a model that tested the clients.

**How it showed.** Three equal payments with no reference were only included. After the handoff a fourth was paid with `--again`. The next three exited 0 with the ids of the first three.

**Cause.** Such a command is both the advised repeat of the first and a new payment after the fourth, and `pay` guessed.

**Fix.** Once `--again` has paid past an unsettled transfer, a command that would resume it exits 3, and says how to do either.

**Test.** `TestPayDoesNotGuessWhetherItRepeatsAPaymentThatAnEqualOneHasOvertaken`.

**Cost.** Each such transfer must be settled by its file. Until `--again` has paid past it, the same command is still taken for its repeat, as the guide says.
