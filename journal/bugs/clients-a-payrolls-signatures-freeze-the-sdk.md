# A large payroll froze the SDK's process while its signatures were checked (partly open)

**How it showed.** Found by a tester of the fixes to payrolls, on real processes. With 10,000 transfers the event loop was blocked for 19 s, and neither `timeoutMs` nor `signal` was heeded meanwhile.

**Cause.** All were verified in one pass, in plain JavaScript, before the deadline was made.

**Fix.** It yields after every 64, and stops checking once `signal` has aborted.

**Test.** "a long payroll can be aborted while its signatures are checked" in the SDK. What is left: "known issue: the time that a payroll's signatures take is not part of its timeout".

**Cost.** None. The checks still take as long, and come before `timeoutMs`.

**Tried against it.** Two other ways were weighed, and not built. To count the checks would leave 40,000 transfers with the default timeout unsent, however often they were settled. To check each batch as it goes would throw after some had been paid.
A new tester found no way to send a transfer unchecked. An abort of 10,000 now returns in under a second, but with 100,000 the event loop was still blocked for 3.6 s.
