# The password in a node's URL reached logs and errors

**Who found it.** A model that tested the guards against bad input.

**How it showed.** Once a proxy with a log-in answered 502, every command printed the password. The SDK printed it too, and could never call such a node.

**Cause.** Errors named a node by its URL as given, and `fetch` refuses one that has a password.

**Fix.** A node is named without its user and password, even if its URL does not parse. The SDK sends them as a header.

**Test.** `TestNoErrorHasThePasswordInANodesURL`, and "the password in a node's URL is sent, and is in no error".

**Cost.** None.
