# A failed cancellation read "Subscription cancelled"

**Found by** a model that tested the wallet (wallet-2, wallet-6, wallet-7, wallet-10), and one that tested the connectors (connectors-13).

**How it showed.** A declined revocation listed its step as done, beside "Proved and final". A capture showed the returned rest as its amount. An old link showed a hold or a subscription as it once was. A fast clock, a stall and a network before its handoff were all "cannot be reached", and a fast clock expired requests.

**Cause.** A step had one wording, whatever its transfer's outcome, and an `UnavailableError` had one too.

**Fix.** `effectsOf` takes the receipt, and gives the wording for done, under way or failed. No page has another source. A receipt's page reads whether its hold or grant has ended since. `explain` names the cause, and only a proved block expires a request.

**Test.** "a cancellation that failed says so…", "held money shows…" and "a fast clock is named…", in wallet.test.ts. The wording before the handoff has no test.
