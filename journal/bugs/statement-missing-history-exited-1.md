# A statement whose history was missing exited 1

**Who found it.** A model that tested the clients.

**How it showed.** `find` exits 3 for the same cause.

**Cause.** Only a missing end was taken for an answer that is not known.

**Fix.** Missing blocks or balances are too.

**Test.** `TestAStatementWhoseHistoryIsMissingIsNotKnown`.

**Cost.** None.
