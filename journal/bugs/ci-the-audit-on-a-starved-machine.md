# The audit failed three times on a starved machine

**Who found it.** A model that was mending the node, and CI.

**How it showed.** `everyoneIsPaid` failed, with median waits of 148, 106 and 111 s, where a quiet run has 3.5. In the first run `once`, `payExits` and two tries of doctored records failed too. No transfer was included twice.

**Cause.** Very likely want of processor time: the load averages were 136 and 70 on 32 cores, and just after the second the machine's host was withholding over half of that time.
In the third it did so throughout. The nodes then recovered promptly, but the one thread that sends 900 payments a second managed only about 1,000, and so never cleared its backlog.
The audit's load does not slow down with its nodes. This is the known issue of a network that is short of processor time.

**Profiles.** On ten cores at a load average of over 100, the payroll's thread was busy for 83% of the day, and 39% of that was signing.
With signing moved out it kept up. The main thread, which was 90% busy, then collapsed after a blackout: it timed out its own calls and redialled, while the nodes finalized.

**Fix, in part.** The payroll signs in a thread of its own, and the payers have two. The load and the limits are unchanged.
Two more days on those cores still failed, with the signer alone up to 96 s behind. So the audit needs cores that nothing else is filling.

In two further runs at such a load, wiping and restoring the disks in a blackout took 90 s in place of one. In one of them 58 payouts were never included. Those that we read fell due in that blackout,
and the record shows no node taking them. The payroll gives a payout up after 150 s, and records only a sample of answers, so that is likely but not proved to be all.

**It then failed CI,** at `f87229b5`, in `everyoneIsPaid` alone. That machine was about 1.45 times slower than ours, and the audit ran beside the end-to-end tests. CI's output did not say which transfers were late.

On two cores the same check failed, and the record shows where: payouts waited 124 s at the median, and other payers 2.4 s. So the nodes kept up, and the backlog was in the payroll's one sending thread, which takes 47% of a quiet core.
A payout that is sent again joins the end of that backlog, and is given up there after 150 s. That fits the ones that were never included.

**Second fix.** Two more threads make the payroll's posts. The audit takes a rehearsal's place in their stage, where it has cores of its own. CI's last lines now name the rule that was broken.

**A second false failure** showed on those two cores. A node released six calls in a silence, and the audit read them 3.5 s later, along with two statuses from the same moment. Its rule allowed 2 s.
It now allows up to 4, but only as far as such a status proves the delay. A model that did not write this found it narrowly less strict, and asked for that bound.
