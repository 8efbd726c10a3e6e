# A doctored network file kept its name and signatures

**Found by.** A model that tested bad input.

**How it showed.** A copy had a forger's `validators`, and the true ones as `Validators`. `network show` called it signed, and the SDK accepted a forged receipt.

**Cause.** Go ignores a key's case and lets the later win. The name covers what Go read, and the SDK read the exact spelling.

**Fix.** Go refuses a key that comes twice in any case. A lone odd spelling still opens there, as it always has, so the SDK refuses every key that is not in lower case.

**Test.** `TestAFileWithAKeyTwiceIsRefused`, and `network.test.ts`.

**Cost.** One more pass over the file.
