# `override --threshold 0` said only "mining goes on" on a node that was left behind

- **Found by** a model that tested a staking operator's tools, by reading.
- **How it showed.** In a test, the command gave that answer though the node's peers said that the network had switched.
- **Cause.** Only `--deserted` looked at the node's warning.
- **Fix.** Every plan and override now adds it. None is refused for it, since any peer can make that claim, and must not keep a day from being called off.
- **Test.** `TestAnOverrideSaysThatTheNetworkMayHaveSwitchedAlready`.
- **Cost.** None. The answer under `--json` holds only the new plan, as before.
