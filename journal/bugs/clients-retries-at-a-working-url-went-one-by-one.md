# A webhook's retry could come over five minutes after its last attempt

**How it showed.** Found by the tester of [the fix that has retries wait apart](clients-a-hung-account-delays-its-url.md), on real processes, and opened by it. With 24 accounts whose handlers hung at one URL, a sound account's retry came after 360 s, where it had come after 135.

**Cause.** The retries had one place while they failed, and the URL's sound traffic no longer gave them more.

**Fix.** They have 16 places while the URL's last first attempt, or retry, was taken.

**Test.** `TestRetriesAtAURLThatWorksDoNotGoOneByOne` in `webhook`.

**Cost.** None. At a URL where nothing is taken, retries still go one by one, so over 20 that hang there are more than five minutes apart, as before: `TestKnownIssueRetriesAtAURLThatTakesNothingAreOverFiveMinutesApart`.

**Tried against it.** A new tester ran the script again: 15 s with 24 hung accounts.
