# Readiness and the validators were served from a report that no longer held

**Who found it.** Two models: one tested the core, and one judged a record of requests against the promises.

**How it showed.** `/readyz` and `/v1/validators` answered 200 for 2.3 s after the consensus process had died. An engine that woke from a pause called a validator `active` 16 s after its exit was final.

**Cause.** The consensus process's report counted for 3 s from its arrival, however long it had waited in the socket, and whatever had become of its sender. Its list of validators was carried over with no limit.

**Fix.** A report bears the time when it was made, and counts only while the connection that brought it is open. Reports have a connection of their own, so that a call which is given up closes none. A list is dropped after 15 s.

**Test.** `TestAReportCountsFromWhenItWasMade`, `TestAReportEndsWithItsSender`.

**Cost.** None. The head is still served until the dead process's lease ends, within two slots.
