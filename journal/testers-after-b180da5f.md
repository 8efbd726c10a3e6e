# What testers found in b180da5f, and in its fixes

Models tested the programs as separate processes. None had written what it tested, or had been told what we thought safe. Each had 30 to 50 minutes, of which those who tested fixes could run networks for about 20.

## The release

| Part | Found |
|---|---|
| A record of clients' calls under faults, judged against 191 promises | 80 held, 21 were broken and 90 could not be checked from outside. Five bugs were new, and three of those came from wrong clocks |
| The clients, the wallet and the proxy | Eight new bugs, of which two paid an order twice |
| The operator's tools | Four new bugs |

The broken promises were P4, P7, P11, P12, P14, P16, P23, P29, P41, P42, P43, P59, P62, P68, P79, P84, P112, P126, P132, P139 and P166. That check has not been repeated whole since the fixes.

## The fixes

Each large fix had brought bugs of its own, and most were seen first by reading.

| Fix | What its tester found |
|---|---|
| [A second holder](a-second-holder.md) | [Its questions overran slow peers](bugs/pending-questions-overran-their-peers.md), and a holder passes [a vast backlog](bugs/pending-a-second-holders-vast-backlog.md) on too slowly. In a stall under load [`/v1/status` can get `busy`](bugs/pending-status-is-busy-in-a-stall.md) |
| The stricter checks | One new rule could never fire, and no check removed the spare copies with a lost disk |
| [Spare copies](spare-copies.md) | [A deleted folder was not made again](bugs/spare-a-deleted-folder-was-never-made-again.md), a store that had mended itself could not be backed up, [an archive ignored its own copies](bugs/spare-an-archive-ignored-its-own-copies.md), and [interleaved holes](bugs/spare-interleaved-holes.md) stop a catch-up. A rolling upgrade under load, with restores on every node, paid 49,747 transfers once each |
| [Consent to a redrawing](consent-to-a-redrawing.md) | [It was not asked before the first vote](bugs/genesis-no-consent-before-the-first-vote.md), which gave two final chains |
| Reads about now | [Two short spells of wrong answers](bugs/reads-two-short-wrong-answers.md) remain |
| [Marks](marks.md) | Five ways to pay twice, and four payments that were wrongly refused. Two of the five remain in part, as known issues. 246 raced invoices were each paid once, through 797 kills of clients and 24 faults of nodes |

## The first whole run of the checks

Four of its 46 steps failed.

| Step | Cause | What changed |
|---|---|---|
| `network` and `shadow-chain` | On links of 300 to 800 ms, sound nodes found no second holder in 1.75 s, and said `syncing` | The node: it waits 3 s. The slowest of 709 such answers then took 1.96 s |
| `slow` | [A test's server sent nothing](steady-tests-processes.md#a-server-that-sent-nothing), as it also did at b180da5f | The test. A second reader found it as strict, though it covers less |
| `e2e` | [A new rule](bugs/checks-refusals-were-waited-out.md) did not know that a process which stops by itself is a fault | The rule. A second reader found it looser than its first form, and stricter than at b180da5f |

The earlier `here` vote then failed two tests of the simulator. One was [an attack's set-up](steady-tests-processes.md#an-attack-that-did-not-get-its-votes). The other was the transcript `restart_during_handoff`, in which the nodes now go on a round sooner.

The plans `amnesia-bare`, `kept` and `mined` of the check of the promises each broke P41 once, in a pause of finality of about 3 s. That is [the refusal as a stall begins](bugs/record-8-reads-were-refused-for-11-s-of-a-stall.md), which is open. The rule was not changed.
