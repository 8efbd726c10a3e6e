# The SDK never said that it could not save its checkpoint

**Who found it.** A model that followed up leads.

**How it showed.** Twelve saves of twelve failed, and nothing reached the program.

**Cause.** Only a verifier's `onError` was told, and `Client` gave it none.

**Fix.** `Client` takes `onError`. Without one, a failed save goes to `console.warn`, once an hour.

**Test.** "a client says that it cannot save its checkpoint".

**Cost.** None.
