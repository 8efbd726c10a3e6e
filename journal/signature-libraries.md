# Signature libraries

*The timings are from the design studies.*

**Transfers.** Ed25519 takes 51 µs in the standard library, 40 in curve25519-voi, and 17 in its
batches. Batches are what make 1,000 a second cheap, but they bring a hazard: under the usual rules a
crafted signature can pass in a batch and fail alone, and then two honest nodes disagree on a block.
ZIP-215 defines validity so that the two always agree, so we use it on every path. A test runs the
speccheck and Wycheproof cases both ways. One Wycheproof case (151, a non-canonical point) passes under
ZIP-215 and not under RFC 8032, as intended.

ZIP-215 also lets anyone sign for a small-order key, such as all zeros. So the staking and burn
accounts are bytes that are no curve point at all.

**Votes.** A 1,000-of-1,500 BLS certificate takes 1.56 ms in blst and 2.02 ms in gnark-crypto, which
is pure Go. We took blst for its audits and its speed, and accept that building needs a C compiler.
