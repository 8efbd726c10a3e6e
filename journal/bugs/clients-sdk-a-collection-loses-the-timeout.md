# After a garbage collection, nothing ended a dripping answer in the SDK

**How it showed.** Found by the developer of [the fix for slow lines](clients-4-a-feed-on-a-slow-line.md), on real processes: calls that the SDK had aborted went on filling the line.
Against a server that dripped, a call with a timeout of 1.5 s was still open after 6 s.

**Cause.** The SDK left it to `fetch` to end a body when the signal aborts. In Node 20 it no longer does once the headers have come and garbage has been collected.
So a liar could keep a call open past every timeout, and hold up whatever waits for all the nodes.

**Fix.** The SDK cancels the body itself, in the one place where bodies are read.

**Test.** "a dripper's answer ends on time after a garbage collection", in the SDK's `line.test.ts`, over a real connection.

**Cost.** None.

**Tried against it.** A server that drips, and one that sends no headers, with a collection every 200 ms. Both calls ended on time.
