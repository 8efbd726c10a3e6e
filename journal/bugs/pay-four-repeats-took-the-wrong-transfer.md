# Four ways in which `pay` took the wrong saved transfer

**Found by** a model that tested the clients, on a devnet with no faults.

| How it showed | Cause | Fix |
|---|---|---|
| Two equal payments were only included. Their two repeats paid a third | `--again` saved the second over the first, in one lane | It takes another lane |
| Five overlapping runs with a reference and `--again` all exited 0, and one paid | A live run's transfer passed for a dead one's | A run locks its transfer, and `--again` passes over those that are locked |
| The repeat of a paid reference sent a later instalment that was only signed | The newest transfer stood for the reference | The command's own comes first, and then one that was paid |
| After the advised `pay --save FILE`, the next equal payment paid nothing | The advice left out `--payments`, so the outcome was noted elsewhere | It names the folder |

Two instalments with no file can now be open at once. So each notes [what it stands beside](pay-an-instalment-behind-another-file.md), and a replacement inherits that.

**Tests.** The rows "two that were only included" and "a later instalment was only signed" of `TestWhatARepeatOfPayPays`, `TestAnInstalmentBesideOneThatIsUnderWayIsPaidAsWell`,
`TestRunsAtOncePayAReferenceOnceUnlessTheySayAgain`, `TestTwoInstalmentsThatExpiredSideBySideAreEachReplacedOnce` and `TestTheAdviceToSendASavedTransferNamesItsFolder`.

**Cost.** One more empty file for each payment with a reference. Runs for one reference sign in turn, so one that waits for a password holds up the others.
