# An empty keys/password was taken for a password

**How it showed.** It was found by going through every place that deletes or overwrites. `validator create` sealed a key under the empty password, which would not open once the real file had been restored. `validator import` asks for the password in the same way.

**Cause.** Only a missing file was an error.

**Fix.** An empty one is too.

**Test.** `TestNoValidatorIsMadeUnderAPasswordFileThatIsEmpty`.

**Cost.** None.

**Tried against it.** Nothing yet.
