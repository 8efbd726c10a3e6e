# Webhooks ran on an empty file of accounts

**How it showed.** It was found by going through every place that deletes or overwrites. With `--accounts` naming an empty file, the cursor moved on past every payment to the accounts that it should have named.

**Cause.** No entries was no error.

**Fix.** It is one now.

**Test.** `TestWebhooksRefuseAnEmptyFileOfAccounts`.

**Cost.** A processor starts its webhooks only once it has an account.

**Tried against it.** Nothing yet. A file that lacks only some lines cannot be told from one that was edited.
