# Headers that took over 10 s were not told `busy`

- **Found by** a model that tested [an earlier fix](api-a-crowd-gets-closed-connections.md).
- **How it showed.** The connection was closed, or the call got 400, where the manual promises `busy`.
- **Cause.** net/http has no hook for that timeout. It closes in silence, or takes half a line for a malformed one.
- **Fix.** A read that times out after a request has begun, and before its handler has, marks the connection as refused. It is then answered like one that has no room, with a reason of its own.
- **Test.** `TestHeadersThatTakeTooLongAreToldBusy` stops a request after each byte.
- **Cost.** Such a socket is drained for up to 10 s more, among the 1,024 that may be on their way out.
- **Limit.** A connection that sends nothing is still only closed. So is one whose half request came in one read with the request before it.
