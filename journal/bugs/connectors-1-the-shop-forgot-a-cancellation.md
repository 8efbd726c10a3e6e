# The example shop forgot a cancellation, and called an overpaid order unpaid

**Found by** a model that tested the connectors (connectors-1, connectors-5, and a lead on holds).

**How it showed.** A revocation that came while its order's payment was postponed was answered with 200 and dropped. An order that was paid 13.00 for 12.50 stayed open. By reading, a hold that was about to end shipped the goods.

**Cause.** The cancellation needed the payment's receipt, and so their order. The price was compared with `===`.

**Fix.** A proved revocation is kept by itself, and the order is cancelled when both are known. Postponing it too was rejected, since a stranger could then fill `postponed/` for good. The price or more pays. A hold with under a day left makes the order `lapsed`.

**Test.** four tests in shop.test.ts, from "an order whose payment is postponed…" on.
