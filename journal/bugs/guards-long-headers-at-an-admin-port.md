# Long headers at an admin port took an idle node past 600 MB

**Who found it.** A model that tested the guards.

**How it showed.** 32 connections each sent 1 MB of short headers.

**Cause.** The admin ports had net/http's limit, and not that of the public API.

**Fix.** They have the same 8 kB.

**Test.** `TestAnAdminPortRefusesLongHeaders`.

**Cost.** None.
