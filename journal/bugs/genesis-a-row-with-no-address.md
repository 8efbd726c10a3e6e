# A genesis row with no address gave its money to anyone

**How it showed.** A row whose address was `null` could be signed, and `node init` took it. A bad checksum named neither its row nor its address.

**Cause.** The JSON decoder leaves a missing field at zero, and under ZIP-215 anyone can sign for the zero address. A deposit's payer and a signer's key had the same fault.

**Fix.** If a file fails to decode or holds the zero address, a second pass over the raw rows names the first bad one.

**Test.** `TestABadRowOfAGenesisIsRefusedByItsNumber`.

**Left as it was.** The zero address is still taken if it is spelt out. Every command writes it so, and a running chain's genesis cannot change.
