# The advice for a wrong password could stall finality

- **Found by** a model that tested the operator's tools.
- **How it showed.** If `keys/password` did not open every key, the refusal to add one advised exporting and importing the keys, or moving them away. Either stalls finality if they hold over a third of the stake.
- **Cause.** The advice left out the limit on moves in `docs/validators.md`.
- **Fix.** It first names two remedies that take no key offline: restore the password, or use another home. It gives the other two with the limit, and says what to wait for between moves.
- **Cost.** None.
- **Test.** `TestNoKeyIsImportedUnderAPasswordThatOpensNoneOfTheHomes`.
