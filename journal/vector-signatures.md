# Vector signatures

**The problem.** In a profile of whole nodes at 1,000 transfers a second, Ed25519 was 17 to 21% of a node. Nearly all of it was
batches of 50 to 150, which is what a beat of gossip brings. A prototype with AVX-512 IFMA had shown 3.1 to 6.5 µs, but only from 512 up.

**The options,** counted in multiplications of eight lanes (M, about 25 ns). Only the last was built; the rest are arithmetic.

| The eight lanes are | M a signature | M a batch | At 8 | At 100 | At 4,000 |
|---|---|---|---|---|---|
| Eight signatures, each checked alone | 330 | 0 | 330 | 330 | 330 |
| Eight digits of one factor, into 128 buckets (the prototype) | 104 | 11,500 | 1,540 | 219 | 107 |
| The same, into 32 buckets | 131 | 4,900 | 740 | 180 | 132 |
| Eight digits of one factor, from a table of eight multiples | 162 | 1,700 | 375 | 179 | 162 |

The last is never far from the best at the sizes that nodes meet, and is one method with no parameter. Its table of one point fits the lanes of a register,
so a look-up is one permutation for each limb, with no gather or scatter. Its memory is 30 KB for any batch.
Buckets would save about 1.5 µs a signature in batches of thousands. That did not seem worth a second method in code that can split the chain. [They came later](a-whole-follower.md#signatures-in-buckets).

**Measured** with `BenchmarkSignatureBatch`, in µs a signature: the best and worst of five runs in turn, on one core of a busy Sapphire Rapids.

| Batch, of distinct payers | 2 | 8 | 16 | 50 | 200 | 4,000 | 4,000 of one payer |
|---|---|---|---|---|---|---|---|
| curve25519-voi | 53 to 79 | 30 to 55 | 29 to 45 | 25 to 45 | 20 to 32 | 17 to 24 | 8.6 to 12.8 |
| IFMA | 33 to 59 | 14 to 18 | 11 to 20 | 8.1 to 10.0 | 5.9 to 8.6 | 6.3 to 9.7 | 3.9 to 6.5 |

**The roofline.** A loop of independent instructions ran one 512-bit instruction in 0.22 ns, whether IFMA or an addition.
A signature takes about 18,700: 11,500 in twelve additions, 5,200 in two square roots and 2,000 in two tables. That is 4.0 µs, of which the 7,700 multiplications are 1.7.
SHA-512 and the library's scalars add about 1.2 µs, so this method's floor is 5.2, and the best run is within 15% of it.
The 255 doublings at the end cost 50 µs a batch, and mostly waste their lanes. A lone signature therefore stays with the library.

**Wrong guesses.** We expected one IFMA a cycle, and there are two, so the carries count as much as the products.
We expected the library to win below some size and wrote a threshold. It lost at every size.
The library's `ToRadix16` was 8% of the first version. Adding 0x77…7 to the factor gives signed digits in eight additions.

**Left out for the reader's sake.** Fusing the formulas into assembly, and skipping the carries that a following addition would make anyway, would save about a tenth of the instructions.
As it is there are five short kernels and one invariant, and the formulas are Go that can be read against RFC 8032.

**Why verdicts agree.** A failed batch is checked again one by one in the library, so this code can never refuse a signature. For the other direction:
- One test runs the shipped assembly on intervals, which shows for all inputs that nothing overflows. It caught three planted mistakes of three.
- Sums are compared with the library's as points and not only as verdicts: every length to 69, every digit in every place, and every unreduced or small-order encoding in every lane.
- The speccheck and Wycheproof cases, ZIP-215's 196, and one bad signature in each place go through both paths. Two fuzzers compare sums and verdicts.

Weights went from 128 random bits to 127 on both paths, so that they are exactly 32 signed digits. The curve itself gives about 126.

## With AVX2

Without IFMA, signatures were a seventh of an engine at 1,000 transfers a second. Ten limbs of 26 bits would have needed other tables and tests, and 100 multiplications.
Two floating-point multiply-adds give both halves of a 52-bit product exactly, so the five limbs stay, and only the kernels differ. [The generator](../protocol/internal/ifma/_asm/avx2.go) has the derivation.

| µs a signature, in one run on a busy EPYC with IFMA turned off | 2 | 4 | 8 | 16 | 50 | 200 | 4,000 |
|---|---|---|---|---|---|---|---|
| curve25519-voi | 34 | 32 | 28 | 27 | 22 | 20 | 14 |
| AVX2 | 50 | 35 | 23 | 17 | 12 | 13 | 18, and 12 in two repeats |

Here the library does win below six signatures, and keeps those. In batches of thousands its buckets make it as quick.
These kernels wrap around on purpose, so a test runs them on symbols in place of intervals, which proves their results too. All the comparisons with big integers and with the library run on both forms, and one more steers products onto the ties of rounding.
