# Root could restore into a new home in the node's user's folder

**Who found it.** A model that tested a node's home.

**How it showed.** The restore exited 0, and the user's engine said `permission denied`.

**Cause.** `CheckUser` passed a home that was missing.

**Fix.** It goes by the nearest folder that exists. That covers `node init` too.

**Test.** `TestRootMakesNoHomeInAnotherUsersFolder`.

**Cost.** Root must first make the folder, to have a home of its own inside another user's.
