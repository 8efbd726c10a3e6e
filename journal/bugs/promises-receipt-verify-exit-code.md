# What exit code 2 of `receipt verify` means was unclear

**How it showed.** A true receipt of a declined transfer exits with 2, which receipts.md gave as "false".

**Cause.** The document. The command's help was right: 2 means that this is no proof of payment.

**Fix.** receipts.md has a table of the codes. The code stays, since with 0 a script would ship for a declined transfer. The output tells the two cases apart.

**Test.** `TestTheReceiptCommandsPassOverForgeries` pins the code and the output. It passed before too.

**Cost.** None.

**Tried against it.** Nothing.
