# Following Standard Webhooks

**Problem.** Read against the standard, the sender took a secret of one byte, could not sign with two secrets, and ignored `Retry-After` and 410.
Each became a failing test in `standard_test.go`.

| Question | Choice | Why not the other |
|---|---|---|
| A secret of under 24 bytes | Refused | A warning leaves deliveries forgeable |
| One of over 64 | Taken | To refuse it would stop a shop and protect nobody |
| How to list two | Split at `whsec_` | To split at lines would turn one secret that `openssl` had wrapped into two wrong ones |
| What `Retry-After` pauses | The URL | With a thousand accounts at one URL, a pause for each is no relief |
| For how long | An hour at most | One wrong date would silence a shop for days |
| 410 | [One attempt an hour for that account](bugs/webhooks-one-stray-410.md), and the events are kept | To drop them loses payments, and a mark on disk would need a command to clear it |

The standard also asks a sender to slow down on 429, 502 and 504. A URL whose last attempt failed already gets one place, and not 16.
