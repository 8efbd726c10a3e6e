# Six small wrong answers in the merchant's tools

**How it showed.** Found by the tester of the clients, on real processes.

| What went wrong | Cause | Fix |
|---|---|---|
| A reference of zero was paid as a random one, so the shop never matched it | In Go, zero stands for none | It is refused |
| `pay --key B --save F` said `finalized` of A's payment | All but the payer was compared | That is too, if the key is at hand |
| `--fee-limit 0` allowed 100 times the least fee | Zero stands for the default | It is refused |
| A password in a webhook's URL was not sent | Only an HTTP client adds it, and none is used | It is added |
| The example's customer, run twice at once, paid twice | It looked for its file, and later renamed another over it | It makes the file by a link, as `pay` does |
| With `--json`, a warning came before the answer on standard output | All commands logged as `webhooks` does | The others log to standard error |

**Cause.** In the table.

**Fix.** In the table.

**Test.** `TestPayTakesNoZeroForItsDefaultAndNoOtherPayersFileForItsOwn`, `TestAWarningDoesNotSpoilAnAnswerInJSON` and `TestThePasswordInAURLIsSent`. The customer is in the SDK's `liars.test.ts`.

**Cost.** The Go client cannot pay a request whose reference is zero.

**Tried against it.** The tester's script was run again. Another got past the check of the payer with a key that could not be read, which is now an error too.
