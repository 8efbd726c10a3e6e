# Three readers

**The problem.** The documents were written by people who knew the system. After they were rewritten, three readers who did not each read only the documents,
as a merchant, an operator and a protocol engineer, and explained back what is promised and how. None got a promise or a mechanism wrong. Each listed five stumbles.

| Reader | The stumble | The mend |
|---|---|---|
| Operator and engineer | The runbook called an empty disk "safe", while the voting page said that it can be slashed | The runbook gives the risk, and what to look at first |
| Operator | The security page still said that a node with a later plan "can only stop" | It follows the validators, as the handoff page says |
| Operator | "A node whose clock is wrong stops signing" is untrue of one that has drifted ahead | The runbook gives the cases |
| Operator | "Its block", in the instructions for an emergency; and "two boundaries later" | Both are spelled out |
| Merchant | A receipt needs "the network file" and "any node", but elsewhere a recent list of validators and perhaps an archive | The guide says which, and when |
| Merchant | How a refund pays once with nothing saved; how a refused transfer becomes `rejected`; when to stop shipping on `included` | A sentence for each |
| Engineer | The restart example argued from "validators never go back a round", though the one that restarts may have | It argues from the two who kept their disks |
| Engineer | The introduction gave only the best case for an absent proposer; and two conditions could not be parsed | Reworded |

Four of the fifteen were contradictions between two pages, which no reading of one page would have found. The operator also looked in vain for the disk that is needed before the handoff, when nothing is pruned.
