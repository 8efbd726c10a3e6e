# A newcomer types the manual

The manual had just been cut to under 40,000 words. To learn what the cut had cost, a model that had not seen the project read only
the README, `docs/` and `deploy/`, at e5ab698f, and typed what they said. It read code only afterwards.

As a merchant it ran every shell block of the guides to payments and grants. As an operator it built and unpacked the package, and on loopback
took four nodes through a handoff, restored one, moved two keys to a signer, and exited a validator. It used no systemd, time server, standby or browser.

Every task could be done. These things were in the way.

## What stopped or misled it

| Where | What happened | Now |
|---|---|---|
| Merchant's guide | "Paste the blocks into one shell", but one was JavaScript. Without it five later `grep`s failed, and printed nothing. CI passed, because `.ci/guide` wrapped that block in a command that the reader never saw | It is a shell block, and the runner has lost its special case |
| The same | The third `refund` was said to return "nothing", and printed `refunded` | The page says that it repeats the second's answer |
| Grants | The biller's monthly command lacked four flags, and was refused three times, in three ways | It is given whole |
| Runbook | It did not say how to get a package from a clone, or how to stop the engine without systemd | It does |
| Validators | `owner.key`, `KEY` and "version 3" came with no explanation | They have one |
| The same | A node that is given a signer stops signing with its own keys. The page did not warn of that, and a third of the stake fell silent | It warns, and says how to start a signer without systemd |
| The same | It said to delete a key three weeks after it has left. `status` fails until then, and an upgrade waits for `status` | Delete it once it has left, as `status` says |
| Handoff day | Nothing said which key signs the later files | `network.key` |
| Practice | The genesis was drawn too soon, and left two validators out. Its file must go into every home. `handoff status` can never pass without time servers. An exit could take hours | The page says so. With `--era-slots 32` an exit took two minutes |
| `network init` | It said to `network install` the first file, and called a new network's rules "old" | It names `node init`, and the glossary explains the word |
| `--amount 12.50` | "is not a whole decimal number below 2^64" | It adds how to write the unit |
| `refund --amount` | "if any flags in the group [amount reference] are set they must all be set" | Every such refusal says what to type |
| `validator status` on a signer's node | It said to run `validator status` | It asks for `--validator` first |

The last four have tests in `internal/cli/advice_test.go`, which failed before.

These remain. A repeated `validator exit` pays another fee. `refund` does not print the amount. `status` says that a key "is left",
and "no recent word from more than a third of the stake" reads as if a third were missing, when it means that a third has not been heard yet.

## Why a final block cannot revert, in its own words

A block is final when two thirds of the stake have said "it was notarized, and I backed nothing else in its round". A rival in that round would need
two thirds to back it. The two groups share a third, which is more than may lie, so some honest validator would have had to do both. Hence the round has one
notarized block. Every later block needs a notarized parent from the round before, so all of them descend from it. Mined blocks become final as its ancestors.
Nothing here depends on timing, only on memory, so a validator that restarts does not finalize until it is past any round in which it may have voted.

The page left it to guess two things: that the count for four equal validators holds for any stakes, and why a later or a long-gone set of validators
cannot undo the block. `docs/voting.md` now has a sentence on each.

## A second reading of the checks

- `TestEveryCommandAndFlagInTheRunbookExists` reads one more page than at 63bbe216, and indented commands too, so it lost nothing.
  It had always let a wrong word after `node` or `signer` pass, and now refuses one.
- The guides had stopped reading an outcome's receipt and block in the SDK, and refunding by id under a grant. Both are back.
  The payroll moved into `payroll.js` with its checks, and a statement's exit code is still checked, by `pipefail`.
