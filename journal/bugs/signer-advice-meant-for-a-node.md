# Commands gave a signer's operator advice that could not work

**Who found it.** A model that tested the operator's tools.

**How it showed.** An error and the documents named `validator list --validator`, which does not exist. In a signer's home, `node trust` and `network install` spoke of a node, and `validator deposit --key` failed on a socket.

**Cause.** Those commands did not ask whose home it was.

**Fix.** `node trust`, `validator exit` and `validator deposit --key` refuse there, and name what works. `network install` says that the signer reads the file. The error names `validator status`.

**Test.** `TestANodesCommandsInASignersHomeNameARemedyThatWorks`.

**Cost.** None.
