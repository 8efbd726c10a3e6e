# Hosts that failed quickly could take all eight chosen places

**How it showed.** In the table, a host that had restarted drew six honest hosts and two hostile ones. Those two refused at once, and so did the six hostile ones
that were drawn next. All eight then called back, and all six honest ones were dropped. It takes eight subnets in the file, drawn before the honest dials fill the places.

**Cause.** A lost peer ranks by when it was chosen, and that was when its dial ended. A refusal is quicker than a greeting.
A near host could always do the same by joining and hanging up. Counting remembered hosts as lost made it easier.

**Fix.** A peer ranks by when its dial began, which is the order of the draw.

**Test.** `TestHostsCannotOutrankThoseDialledBeforeThemByFailingQuickly`, for both ways.

**Cost.** None.

**Tried against it.** `TestSidesOfACutRejoinWithoutBootNodes`.
