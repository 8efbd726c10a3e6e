# A signer's node gave remedies that belong in the signer's home

- **Found by** a model that tested the fixes of signers.
- **How it showed.** If flags named the signer, `validator status` advised `validator create`, whose key would never sign there. And the node's status said to adopt, restore or remove a key "here", and to restart the consensus process.
- **Cause.** The command looked for a signer only in `node.toml`. The remedies were worded for a node with its own keys, and the signer's were passed on unchanged.
- **Fix.** The command also goes by the home's `signer-peer.hex`. Each such remedy now says that the signer's home and process are meant.
- **Tests.** `TestCommandsGiveNoAdviceThatUndoesASigner`, `TestASignerWhoseKeyRunsElsewhereFallsSilent`.
- **Cost.** None.
