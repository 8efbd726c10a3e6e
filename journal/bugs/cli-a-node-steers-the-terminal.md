# A node could steer or flood the terminal

**Found by** a model that tested the guards.

**How it showed.** The name in a liar's certificate cleared the screen of `pay`, and wrote a false verdict. A status line of 10 MB made it print 40. `status` printed a node's version raw.

**Cause.** Only a node's problems were made printable.

**Fix.** Every command's error, and every answer in prose, has its control characters replaced where it is printed. Each line of an error is cut at 64 KiB, and the client reads no more than that of headers.

**Test.** `TestNoNodeCanSteerOrFloodTheTerminal`, `TestANodesHeadersAreBounded`.

**Cost.** None.
