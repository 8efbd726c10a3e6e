# One liar made the SDK's `settleAll` time out

**How it showed.** A node answered every transfer with a receipt that was right in all but its signature. About half of 4,000 were `unknown` after a minute.

**Cause.** Each false receipt cost a pairing on the only thread, and the node was read on and asked again.

**Fix.** A node that gives a false receipt is not heard again on that batch.

**Test.** "a node that gives one false receipt is not heard on the rest of that batch", in the SDK.

**Cost.** None with honest nodes. A liar still costs one pairing for each batch.

**Tried against it.** Only the test. The first case was run again on real nodes, and passes.
A second reader got past it with [false eras](review-merchant-false-eras-in-a-batch.md).
