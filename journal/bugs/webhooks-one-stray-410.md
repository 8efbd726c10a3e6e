# One stray 410 stopped every account at its URL

**How it showed.** A server answered 410 once, and 200 ever after. The first release delivered all 30 events, and the new code none, with one line in its log.

**Cause.** It took the standard's "disable the endpoint" to mean the URL, until a restart. A server that many accounts share may mean only one of them, and a proxy may say it by mistake.

**Fix.** Only that account waits, and for an hour. Each 410 is logged as an error. To pause the whole URL for an hour was not chosen, since one closed account would then hold up the others for ever.

**Cost.** A URL that is truly gone gets one call an hour for each account that has an event.

**Tests.** `TestOneStrayGoneHoldsUpNoOtherAccountAndNeedsNoRestart`, `TestAURLThatIsGoneIsTriedOnlyOnceAnHourAndLosesNothing`.
