# `node init` replaced a home's network file with another chain's

**Who found it.** A model that tested a node's home.

**How it showed.** After `node.toml` was lost, `node init` took a practice file and exited 0. The command that the engine then advised failed.

**Cause.** A folder with no `node.toml` counted as new. The advised command needs the genesis, which only the replaced file held.

**Fix.** `node init` goes by the home's network file, or its record of the installed one. It refuses another chain, and keeps the home's file unless it is given a newer. For a file of another chain that is copied in, the engine advises a command that works.

**Test.** `TestInitKeepsTheChainAndTheNewerFileOfAHomeThatHasLostItsSettings`.

**Cost.** None.
