# The SDK took orders and requests that Go refuses

**Who found it.** A model that tested the clients.

**How it showed.** It paid a reference of zero, signed a plain payment to the staking account, asked for a rounded amount, and called a paid transfer `unknown` if it was saved with its id. `pay --fee 0` paid the default fee.

**Cause.** Each side had its own checks, and no common vectors. Reading them side by side also showed differences over leading zeros, a bare `;` or `%`, and an address in mixed case.

**Fix.** The SDK follows Go in each, and sends only a transfer's own fields. `pay` refuses a fee of 0.

**Test.** `TestRequestsAreReadAsTheSDKReadsThem` and `agreement.test.ts` share `client/testdata/requests.json`. `TestAFeeOfZeroIsNotTakenForTheDefault`.

**Cost.** `request` no longer takes an amount that is a number.
