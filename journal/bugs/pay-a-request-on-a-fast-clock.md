# On a fast clock, `pay --request` signed for an hour later, or called a live request expired

**Who found it.** A model that tested the clients.

**How it showed.** The payer's clock was two hours fast. For a request that lived a week, a transfer was signed that no node would take for an hour. One with ten minutes left got exit code 2, "expired".

**Cause.** The check of a fast clock passed over every order with an end, though the expiry comes from our clock if that end is far off. And the command judged an old request by our clock alone.

**Fix.** The check takes the earlier of the two expiries. A request that seems over an hour old is left to the nodes' proof if a node's clock says that it is not.

**Test.** `TestOnAFastClockARequestIsPaidOrTheClockIsNamed`.

**Cost.** An old request is refused only once a node has answered, or all have failed to. With no node at hand, our clock still decides, and the message says so.
