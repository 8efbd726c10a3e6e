# Four answers differed from the API's description

**Who found it.** A model that tested the connectors.

**How it showed.** A long URL got a plain-text 431, and a stray `%` a plain-text 400. 12,000 bytes of headers were taken. `Accept: application/json, text/event-stream;q=0` got an endless stream.

**Cause.** The first three were net/http's own doing. For the last, the header was only searched for a word.

**Fix.** The connection puts `malformed` in place of net/http's refusals, and the limit on headers is checked exactly. A stream goes only to a client that weighs it above JSON.

**Test.** `TestARequestThatCannotBeReadIsToldMalformed`, `TestOnlyAClientThatPrefersAStreamGetsOne`.

**Cost.** The refusals are known by their text, so the first test must pass on each new release of Go.
