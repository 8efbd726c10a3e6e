# A second holder before `pending`

## The problem

`pending` said that the node had synced the transfer. A node that was cut off said it all the same, for up to 16 s, and if it then lost its disk the transfer was gone, and its
status went back to unknown. A model that judged records of clusters under faults saw that in nearly every run with lost disks.

## The choice

The node asks one peer whether it has the transfer, and says `pending` on its word. The question is an ordinary offer of ids, with a random id at its end. A peer answers an offer
with the ids that it lacks, so the answer comes even if it lacks nothing else, and it names the question.

| Option | Why not |
|---|---|
| **An offer with a marker** | It needs no new message, so peers of earlier releases answer it, and a rolling upgrade has no special case. A peer that lacks the transfer is sent it by the same answer |
| An acknowledgement in the relay's own stream | It would save two small messages a beat. But it needs a new version of the stream, and a second way for older peers |
| A request that carries the whole transfer | One round trip exactly. But a transfer that enters a pool by that door is "known" when the push comes, and is not passed on |
| The peer syncs it too | It would outlive a lost disk and a restart of every other node together. It doubles each log's writes, and lets peers use up the room that is kept for clients. Not built |

While a client waits for the answer, the question and its pushes go at once, at most 50 times a second, and neither node leaves the other's messages unread until a beat. Otherwise they follow the beats, and [a long poll's waits for 5 s](packets-and-wake-ups.md#the-time-that-was-lost).
Questions go to the peer that last answered, so a beat adds one question and one answer. What it does not own to in 0.4 s is put to another peer, and so on for 3 s.
A peer is asked nothing more until it has answered, or for a second. So one of an earlier release, which reads four lists a second, gets longer lists and not more of them.

After the handoff a peer on the old rules does not count. It would mine the transfer into its shadow chain, and forget it.

## What the caller is told

With no holder in 3 s the answer is `syncing`, on which the clients of every release go to other nodes. In a backlog it is `busy`, after which they try one more node and not all.
A call that waits for finality is not cut short, and a stream holds back only that transfer's first event. To end a stream's transfer after that time would have turned a slow node's batches into single calls, which is how an overload becomes a collapse.

While a call waits for a holder it also watches finality, so a receipt comes no later than it did.

## What it costs

- A call with no `wait` takes a round trip to a peer, and up to 20 ms more, where it took a sync. A program that sends one transfer after another gets 50 a second through at most, and should send them together. If the peer is of an earlier release, that is four.
- A transfer that every peer refuses, as when the payer has given them others that use up its money, is `syncing` where it was `pending`.
- A node that holds a quorum and has lost its peers answers when the transfer is final, or says `syncing`.
- A node that is far behind asks nobody, as it offers nothing.

## What it does not cover

`included` promises nothing, so it needs no holder. Nor does a transfer with under 5 s to live, which no peer takes. A peer may lie, and may evict what it holds when its pool is full.
One of an earlier release also seems to own to a transfer for which it has just asked a third node.

A second holder offers 960 transfers a second, and never sends them whole, as their own node does when they would expire. Every node holds a real backlog, and none can tell that it is
the only holder, so to let them all hurry could fill every link at the end of an overload. [It now offers more ids](bugs/pending-a-second-holders-vast-backlog.md), while blocks have room and take them.

## Wrong guesses

We first asked only at the beats, and thought that no client would mind a tenth of a second. The audit's payroll did: its 112 tills each send one transfer after another, 900 a second in all.
They could no longer clear a fault's backlog, and the median wait was 150 s. The audit is unchanged, and questions became prompt.

We also sought a holder for every transfer that a client gave, even one that was in a block already. Two tests then showed mined transfers crossing to other chains before the handoff. Asking only about new ones was wrong too: a long poll for a transfer that a peer had relayed ended in a needless `syncing`, as the check of the promises found.
Now the API asks about exactly those that it would call `pending`.

We then let a round of questions send up to three lists, and begin on any answer. That [overran slow peers](bugs/pending-questions-overran-their-peers.md). The wait was at first 1.75 s, to end before the
libraries turn to other nodes at 2 s. But they only add those nodes, and over links of 800 ms each way healthy nodes said `syncing`.
