# The example shop died on a file with two secrets

**Found by** a model that tested the clients.

**How it showed.** It did not start while a secret was being replaced as the guide says.

**Cause.** It took the whole file for one secret.

**Fix.** It accepts a signature by any of them.

**Test.** "whoever has stolen the webhook secret still gets nothing shipped" now gives it two.

**Cost.** None.
