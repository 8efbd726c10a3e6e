# A long memo's second line could be a formula, and a busy till's refunds waited

camt.053 cuts a memo into lines of 140 characters. The memo was made safe before it was cut, so the second line could begin with `=`. What is left is now made safe after each cut. OFX cuts a memo off, and the other formats keep it in one cell.

A refund's first read was compared with the height of the client's last payment as it stood afterwards. A payment that ended meanwhile sent the refund to a fresh read, which takes about 3 s. Both libraries now note the height first, as their other reads do.
