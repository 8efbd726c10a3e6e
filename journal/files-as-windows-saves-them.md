# Files as Windows saves them

**Problem.** With a byte order mark, or in UTF-16, the settings, the network file and keys were refused for an "invalid character" or as
holding no secret. A password file was worse: the mark became part of the password, so the same password, typed, did not open the key.

**Choice.** Every file that people bring goes through `protocol/textfile`, which is x/text's `BOMOverride` and nothing more. It guesses no code page.

**Passwords.** To decode the file where it is read would have locked out everyone who had already sealed a key with such a file. So the
keystore is given the file's bytes, seals with their text, and opens with either. A new password that is not UTF-8 is refused: every byte
outside it became one replacement character, which weakened the password and made it impossible to type.

**Checked** on 93 resaved and mistyped copies of a settings file, a network file, a key and a password. That found three more faults, now mended:
`node address` took empty settings for the defaults, a stray space in a password file was only "wrong password", and a TOML error's cause was buried in its excerpt.
