# With no network file, a wage of 120.00 was paid as 1.20

**Found by.** A model that followed the merchant's guide.

**How it showed.** `payroll --trust-node` paid 120 of the smallest unit, with exit code 0. The books showed the same mistake.

**Cause.** A nil currency meant both that the network has none and that it is unknown.

**Fix.** With no network file the amounts must be said to be minor, and `statement` gives only the ledger's format.

**Test.** `TestAnAmountWhoseUnitIsUnknownIsNeitherPaidNorBooked`.
