# An import guessed, and launched with the wrong money

**How it showed.** `network init --balances` exited 0 on each of these files.

| File | What the network got |
|---|---|
| `address,customer id` | The ids, as balances |
| `address,balance date,amount` | The dates |
| `address,Balance (thousands)` | A thousandth |
| A row of `#N/A,#N/A` above the first address | That row passed for the header, and it and all above it were left out |
| An export that is cut short | Only its first accounts |

**Cause.** The reader takes many layouts, and did not tell those that it was sure of from those that it guessed.

**Fix.** A guess must be confirmed by `--root` or `--supply`. It is one unless the heading ends in `balance` or `amount`, or there are two columns and no header. An export always needs that, since its keys have no checksum and its root is always known.

**Not chosen.** To refuse other headings outright would shut out `Saldo`, and editing the first line of 100 GB is no small thing. A last line with the root would make an export no plain CSV.

**Test.** `TestAnImportThatRestsOnAGuessNeedsItsRootOrSupply`.

**Left as it was.** A list of addresses that is cut short looks whole. Some spreadsheets end the last row with no line end, so that shows nothing.
