# `keys encrypt` took a home's password for an account's key

- **Found by** a model that tested a staking operator's tools.
- **How it showed.** `keys encrypt HOME/keys/password` exited 0 and printed an address. No validator key opened afterwards, and no command gave the old text back.
- **Cause.** A home's password and its peer keys are 32 bytes in hex, as an account's key is, and the command replaced any such file. It also took a key as its own `--password-file`, and so destroyed the only copy of the password.
- **Fix.** It refuses a file that is named `password` or `*-peer.hex`, or a link to one, and a key that is its own password file.
- **Tests.** `TestEncryptRefusesTheSecretsThatANodeReadsByItself`, `TestEncryptRefusesAKeyAsItsOwnPassword`.
- **Cost.** An account's key with such a name must be renamed first.
- **Limit.** A password of 64 hex digits that is kept under another name is still taken for a key.
