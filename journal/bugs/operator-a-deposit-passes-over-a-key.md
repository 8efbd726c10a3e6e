# `validator deposit` passed over a named key that the home lacked

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** `--validator A,B` exited 0, and B was neither staked nor mentioned.

**Cause.** The command went through the home's keys, and not the named ones.

**Fix.** It refuses before anything is sent, as `export` and `fees` do.

**Test.** `TestADepositIsRefusedIfTheHomeLacksAnyKeyThatItNames`.

**Cost.** A script that gave every home one list of all keys must give each its own, or none.
