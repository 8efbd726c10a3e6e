# `status --node` answered for another node

**Who found it.** A model that tested a node's home.

**How it showed.** With `LARCHMONT_HOME` set, it exited 0 for a stopped node, and gave the local one's head.

**Cause.** A home was preferred to a URL, wherever it came from.

**Fix.** `--node` on the command line keeps that variable from being read.

**Test.** `TestTheNodeFlagBeatsAHomeInTheEnvironment`.

**Cost.** None.
