# The SDK read a request with two question marks

**Found by** a model that tested the clients.

**How it showed.** The SDK accepted `larchmont:ADDRESS??amount=…`, which Go refuses.

**Cause.** `URLSearchParams` drops a leading `?`.

**Fix.** It is given a text that begins with `&`.

**Test.** A row of `client/testdata/requests.json`, which both libraries read.

**Cost.** None.
