# The wallet asks before it sends again

**The problem.** The wallet sent a saved transfer until its outcome was proved. So [a request that a friend paid meanwhile](bugs/connectors-11-a-saved-transfer-paid-a-paid-request.md) was paid twice, 2,500 for 1,250.

| Option | Verdict |
|---|---|
| Ask when the link is opened again | Rejected. The home page, the history and the wallet's start all sent saved transfers too |
| Ask once at the start, and then `settle` | Rejected. `settle` sends for a minute, so a page that stays open pays when the signal returns |
| Never send again, and wait for the expiry | Rejected. Each lost packet would cost five minutes |
| Send for 5 s, look the transfer up, ask, and repeat | Chosen. It is one loop, and nothing else sends |

The first sending follows the question that was asked before signing, so a payment that is final within 5 s makes no further call.
The later question goes back only to an hour before the signing, which is the most that the clock can have been fast. So it can be answered on pruned nodes, even for a request with no date.

Transfers of b180da5f have no saved request, and their first step stands for it. For a request of any amount, that misses another's payment of less.

**What it costs.** A slow payment makes two more calls to each node for its outcome and one for the request, every 7 s. If the nodes cannot say that the request is unpaid, the transfer is not sent again, and may expire where it would have been paid.
With a single node each question takes a search of about 3 s. None of this was measured under load.

**What is left.** A friend's payment that becomes final during one sending of 5 s, or after a node has taken ours, is still a second payment.

**A wrong guess.** `outcome` proves an expiry without sending, but brings no receipt. So a transfer that is proved to have expired is sent once more, which can pay nothing.
