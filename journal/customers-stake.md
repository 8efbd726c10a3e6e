# Stake whose owner is not the operator

**The problem.** A deposit or an exit needed the owner's key on the node, and a node with a `fee_account` took the fees of all its keys.

No rule had to change. A stake returns only to whoever paid it, a deposit's proof names its payer, and a second deposit for a key is refunded. So both are ordinary payment requests.

| Question | Chosen | Against |
|---|---|---|
| What stops a provider who calls a payment to itself a deposit? | `validator pay`, by which the owner says what it means to pay, and which refuses all else | A warning in `pay` cannot know what the payer was told |
| Does a request have a reference or an expiry? | Neither, so one that is printed again is the same, and a wallet pays it once | With a random reference, each copy would lock another stake until the handoff |
| How is the binary memo written? | With percent signs, which the first release's `pay` reads | A parameter in hex is shorter, but every wallet refuses one that it does not know |
| Where do fee accounts lie? | In a file beside the keys, which is read as it changes, and which a signer sends to its nodes | In `node.toml` a change needs a restart, which silences every key, and a signer's nodes could differ. Asking the signer at each turn adds a round trip to the block |
| Who is paid if that file is damaged? | Each key's owner | The node's account would take customers' fees. The last good copy is gone after a restart |

The signer does not check a block's fee account, since it sees only the header. Whoever takes over a node can take the fees of the blocks that it makes.
