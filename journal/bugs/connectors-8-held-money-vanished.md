# Held money vanished from the wallet once its nodes had used a snapshot

**Found by** a model that tested the connectors (connectors-8).

**How it showed.** The home page had no section for an overdue hold, and so no way to take it back.

**Cause.** A list's doubt was shown only beside a list that was not empty, and the holds that the browser had saved were not proved.

**Fix.** The doubt is always shown, for subscriptions too. `client.hold` proves each hold that the browser has seen and no node lists.

**Test.** "held money shows though no node lists it…", in wallet.test.ts.
