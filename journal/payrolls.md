# Payrolls

## The problems

Equal rows with one reference, signed in one millisecond, had one id. `SettleAll` called 200 rows finalized and paid 106.

The guide's TypeScript payroll paid none of 100,000. It signed them all first, which took 310 s, and a transfer lives for 300.

## Equal rows

Only the expiry can tell equal orders apart, so signing dates them a millisecond apart, and `SettleAll` refuses a repeated id.
One counter for all orders is simpler, but 100,000 rows would push the last expiry 100 s out, and past the ledger's limit for an hour's lifetime.

That is not enough for two processes: 500 equal rows take up half a second of expiries, and another run's next batch can fall among them. So `PayAll` keeps the ids of
the rows that bring a reference, and signs again on a clash. If two saved batches clash all the same, it stops, and calls neither row's twin finalized.

## Signing as rows are sent

A batch of 500 is signed when there is room for it, and saved under its number and attempt before it is sent. One file for each row would be simpler, at two syncs a row.

After a long crash up to 8,000 saved rows have expired. They are signed anew, but only once all of their batch is final, so every run finds the same set and the same name.
Until then they are `unknown`. To call them `rejected` would invite paying them in some other way while a later run pays them too. For the same reason a declined row is never tried again.
Eight attempts bound what a slow clock can waste.

A single payment and a batch had each their own loop for hedging and hearing nodes. In Go they now share one. The package still grew by some 220 lines.

## Speed in TypeScript

20,000 rows, under the profiler, on three cores that were shared with the devnet, first took 24.7 s and then 10.7 s. The changes were made together, so each one's gain is
from the profile, in samples of about 1.2 ms.

| Change | Before | After |
|---|---|---|
| No check of a signature that the library's own key has just made | 3,663 | 0 |
| Keeping decoded addresses | 1,721 | under 420 |
| Node's hex, to and from | 2,644 | 949 |

Both runs already used Node's Ed25519, at 0.07 ms to sign and 0.2 ms to check where JavaScript takes nearly 2, and checked each signature once where it had been three times.
What is left is flat: signing 12%, pairings 11%, SHA-256 about a fifth. A thread for signatures was not tried, since the cores were shared.

100,000 rows took 45 and 51 s, on one busy core. Go took 26 and 23 s.

## Tried against it

A payroll of 20,000 was killed four times, in Go and TypeScript by turns on one folder, and then run in both at once. Every payee held exactly its 10.
So did those of a payroll of 2,000 that was killed between saving and sending, and run in both at once after that batch had expired.

A wrong guess was that a repeat is quicker than a first run. A node attaches only recent receipts to a batch, so each paid row costs a call: in TypeScript 47 s for 20,000,
and 68 s beside the run in Go. Saving outcomes too would spare that, but they would then be the store's word. A route for many old receipts would be the mend.

## When a refusal counts

A node's refusal counts only once every other node has answered for that transfer, or shown no sign of life for two seconds. One that is being sent transfers has up to eight more to receive them.

## A file that changes between runs

`PayAll` knows a row by its place, so it refuses a list that has changed. A clerk sorts a spreadsheet, and adds a late joiner. The command needed another way to know a payroll, and a row.

| A payroll is known by | What goes wrong |
|---|---|
| The file's hash | Any edit makes a new payroll, and everyone is paid twice |
| The file's path | "Save as" pays twice, and next month's file under the same path pays nobody |
| A name that the user gives, which was chosen | A mistyped name paid again, until [the other payrolls were read](#a-mistyped-name) |

A row is known by its payee, amount and memo, and its reference if it has one. Equal rows are counted. At first the memo only broke ties, since a spreadsheet saves `007` as `7`, and that [called an unpaid row paid](bugs/payroll-a-new-memo-called-paid.md).
A transfer that has paid or still may, and matches no row, stops the run. Going on would pay a corrected row twice. Once it is proved to have expired, the row may change.

The command also keeps each verdict, as `pay` does, so a repeat proves only what was open. That also lets it resume after the nodes have pruned the paid rows.

Guessing the unit from the numbers was rejected: a spreadsheet saves 12.00 as 12, and so saving again could change wages a hundredfold.

## Files that were read, and should not have been

At first any heading that mentioned an amount would do. On a devnet, `Gross amount (DEV)` was paid in place of `Net pay`, `Amount (DEV cents)` paid a hundred times over, and a row whose currency was JPY was paid in DEV.
A list of forbidden words would never be whole, so a heading may now have only words from a short list. The price is that a harmless `Monthly salary` must be renamed.
With `--decimal-mark ,` a file that had both 12.50 and 1.250 paid 12.50 and 1,250. The first of those now shows that the mark is wrong.

`12,50` with no quotation marks can fill the next column, and pay 12. To refuse every short number there also refused `1250,17` under `Amount,Employee no`, and even `1250.00,17`.
Now an amount with decimals is whole. For a time so was one whose neighbour was headed as a number, but that [misread a row which omitted the number](bugs/payroll-a-column-in-another-unit.md).

## A mistyped name

A run that was repeated as `wgaes` paid the whole file again. The rows that are due are now compared with the payer's other records.

| Option | Verdict |
|---|---|
| Refuse the same file, by a hash of its rows | A late joiner, or one corrected row, would get everyone else paid twice |
| Refuse only if the other payroll is unfinished | A run can finish and lose its terminal before anyone sees that |
| Refuse a shared row for ever | Every month would need `--again`, so it would go into the script and guard nobody |
| Refuse a shared row for 20 days | Chosen at first. Monthly wages need no flag, but [a later repeat is not caught](bugs/payroll-a-late-mistyped-name.md) |
| Refuse it for 20 days, and for ever if its memo is the same too | Chosen. Monthly wages need no flag if their memos name the month |

## Titles

A title was passed over in silence, even `in cents`. Now every row above the first payment that is not the header is refused until `--ignore` names it. The flag that is printed has the title's text where that is short, so a changed title is refused again.
Excel's `sep=` line is no row. The heading over the addresses may still say anything.
