# `pay --again --save NEW` takes another file's transfer

**Found by** a model that tested the clients.

**How it showed.** The first instalment exited 3. The second, with `--again` and a new file, got the same transfer. Both files exited 0, and the payee had 100 of 200.

**Cause.** `fileIn` resumes a transfer whose outcome was never shown, even with `--again` and a new file.

**Fix.** Before a reference's transfer is saved, the folder notes for which `--save` file it was signed. `--again` resumes only its own, and signs once more if another file's run saved first.
Always to sign for a new file was rejected: a run that is killed between its two saves would leave a transfer in the folder, which a later repeat would pay as well.

**Tests.** Three rows of `TestWhatARepeatOfPayPays`, from "an instalment in each file" on, and `TestInstalmentsThatRunAtOnceArePaidOnceForEachFile`.

**Cost.** One more synced file for each payment with a reference. A file is known by its path, so the same command resumes an unshown transfer even if its file was moved away.
