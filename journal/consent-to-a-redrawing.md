# Can the signers alone cause two final chains?

**The problem.** We want two things of a beacon genesis before the handoff.

- **Safety.** If every validator is honest, the network file's signers cannot cause two final chains.
- **Replacement.** If its validators have gone, however many, the rest can replace it and hand off.

Release b180da5f had the second. Its signers could give a plan to a quorum of the old validators, and to the rest a redrawn genesis with a plan of its own.
A review asked that the old set must consent to a redrawing. We found that both cannot hold, and built the consent that can.

## Why both cannot hold

Let the validators of genesis G be Q, which is a quorum, and the rest, R. Take two histories.

1. Q switches off for good, before any plan. The signers are honest. They give R a new genesis and a plan. By replacement, R makes a payload final at some time T, having heard nothing from Q.
2. Q runs, but nothing from it reaches R before T: R's nodes were stopped, are cut off, or have left for another beacon chain. The signers give R the very same files, and give Q a plan under G.

R receives the same messages at the same times in both, so it does the same, and has a final payload at T. Q is a quorum of G with a signed plan. It cannot be made to wait for R, or a network whose R has really gone would never hand off.
So the second history has two final chains, and nobody but the signers has done wrong.

The argument uses nothing about the protocol, so no signature, delay or file format escapes it. A delay only sets how long Q must stay unheard. It fails only if R has over a third of the stake: Q is then no quorum without some of R, who can refuse.
So consent can be *required* only from over a third of the old stake, and to require it always is to lock every deposit when two thirds have gone.

There is a second way, with no replacement at all. A new node takes its first file on trust. The signers can give two groups two first geneses, one drawn early and one after the deposits have tripled. Each follows from the chain, and each has an honest quorum of its own.

## What can hold

A node that *hears* a quorum of G as it leaves knows that it is not in the first history. So it can demand consent, and costs replacement nothing.

Release b180da5f did not use that. Its running nodes refused a file that left out validators whom they heard, and we had thought that only stopped nodes were open to the attack. Two attacks pass that check, with every node running and connected:

- **Dilution.** The new genesis keeps everyone, and adds newcomers of as much stake again. They and a third of the founders are a quorum of it. The other two thirds are not given it.
- **Two drawings.** The second genesis keeps everyone, and only a third is given it. A day later the rest are unheard there, and a third genesis leaves them out.

**The rule.** A node that leaves a genesis while two thirds of its stake are voting takes no plan, by hand or by itself, until those who stay can be no quorum. That lasts through later drawings.
Until 16 slots after its start it is enough that the roll call hears them, [since the signers choose that start](bugs/genesis-no-consent-before-the-first-vote.md).

Consent needs no new message. A validator's node takes a new genesis only if it knows of no handoff, and never goes back. So whatever a key signs on a later chain says that it will not vote on the old one, and the roll call already collects that.
Often nothing need be heard at all. If every quorum of the new genesis has over a third of the old stake in it, the handoff itself is the consent. That is so whenever three times the kept stake exceeds the two totals together, as in any redrawing that keeps most validators and does not double the stake.

| Option | Verdict |
|---|---|
| The old validators sign the new file | It needs a new command for each operator, and a field that b180da5f refuses. It is no stronger, and when they have gone it needs the same way round it |
| Always require the quorums to overlap | Refuses an honest redrawing after half have gone, or after the stake has doubled |
| With no consent, always wait a withdrawal delay | Three weeks for the commonest honest case. A node that has left the old chain would not hear its handoff in that time either |
| Refuse a plan while a signed plan for a rival genesis is known | The signers choose which files count, by changing their keys. If they could not, a thief whom they had replaced could block the day for ever |
| Validators withhold their votes for a first payload | It reaches stopped nodes too, but they cannot know whether a quorum stayed. A wrong guess halts the chain after mining has ended |
| **A running node that leaves a quorum behind takes no plan** | Refusing is harmless, since mining goes on |

If the old quorum really vanishes in mid-move, the refusal says to ask its operators, and then to install the plan on a stopped node. So the way round it is the operators' act, and neither the signers' nor a timer's.

`TestNoDayIsPlannedOnARedrawnGenesisWhileAQuorumStaysOnTheFirst` plays the dilution on real processes. `TestSignersCannotBeRidOfAQuorumInTwoDrawings` and `TestANodeThatLeavesAQuorumBehindTakesAPlanOnlyIfThatCanNoLongerHandOff` hold the rule.

## What is left

Two final chains now need two thirds of the new genesis's stake on nodes that did not hear the old quorum when they left it, or that have restarted since, or that run an earlier release.
The first is what the argument shows to be unavoidable. The second is not: the engine keeps this in memory, as it does the rolls of the last day, and a restart is also the operators' way round it.
`TestKnownIssueSignersCanGiveAStoppedNodeAnotherFinalChain` shows two final chains among three honest validators.

**Cost.** After a redrawing that more than doubles the stake, a plan waits until over a third of the founders have installed it.
