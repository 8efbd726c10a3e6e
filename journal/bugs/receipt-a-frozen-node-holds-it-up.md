# `receipt verify` waited a minute for a frozen node

**Who found it.** A model that tested the clients.

**How it showed.** With the first of two nodes paused, a receipt of a later era than the checkpoint took 60 s to verify.

**Cause.** `receipt get` and `receipt verify` asked their nodes in turn.

**Fix.** They ask the others once the first has failed or had 1.5 s. Asking all at once was tried: a model that tested it got a quicker liar's receipt from `receipt get` with no network file.

**Test.** `TestTheReceiptCommandsPassOverForgeries`. The script clients-9 needs `--era-slots 32` in place of `--suspension-slots 256`.

**Cost.** None.
