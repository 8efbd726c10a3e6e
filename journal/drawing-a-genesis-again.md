# Drawing a beacon genesis again

**The problem.** The genesis seats every depositor, and nobody can be seen before it. A model that tried the handoff as a coordinator switched off two depositors of five. They were seated, and no day could be planned.
[Replacing the genesis](replacing-a-genesis.md) then cost two installs, and the faithful three a second stake with new keys, while their first stayed locked.

Validators can hand off only under a signed plan. Until there is one, the beacon chain holds nothing, so it can be begun again with the same keys. Votes and signing records already name the beacon id.
The new file `replaces` the old as a desertion does, so the stores, the handshake and the old eras needed no new code.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the file says who is left out | It does not. Its validators show that, and `redrawn` bounds the choice to the deposits that the old genesis counted | A bitmap of deposits says the same twice. With no bound, signers could pass over newcomers, whom no node can have heard |
| Who has been heard | Whoever voted or signed a host record in the last day. At first that day ended, in a stall, when votes were last counted; [see below](#who-has-left-in-a-stall) | Any record in any stall: votes stop on the old chain as others leave it, so late nodes heard the absent again, and refused the honest file. The record's date alone. A host signs one only when it starts or its settings change |
| When a node refuses | When over a twentieth of the stake that it has heard is left out | At a single validator. Installs take days, so among hundreds of absent ones some will return meanwhile. Late nodes would then refuse a file that early ones had taken, and anyone with one stake could bring that about |
| What a second drawing is judged by | The rolls of the last day, under either genesis. It waits for the roll of the one that it replaces | The newest roll alone. A model that tested this found that it begins empty, so two files in a row could leave out anyone |
| The deposit block, in a stall | The old one | The head's, which a node that hears a third or less does not serve |

`TestTheBeaconGenesisIsDrawnAgainWithoutAbsentDepositorsAndTheRestStakeNothingMore` plays it on real processes, under load, through to the refund.

## Who has left in a stall

With the day ending when votes were last counted, those whose leaving caused a stall stayed heard for as long as it lasted, and the genesis had to be drawn twice. No sum of a third of the stake or less is passed on, so votes cannot show who is left.

| Option | Verdict |
|---|---|
| Count the shares that hosts exchange in a long stall | Only hosts hear those, so a node without validators would refuse the file that they take |
| Every host signs its record again every few hours | One that runs and never votes would be heard for ever |
| **In a stall, a host that was itself heard at the last count signs its record again every six hours. The day always ends now** | No message or format is new, and nothing is sent while votes are counted |

That alone brought back the late node's refusal. Those who install the new file leave the old chain, so a late node hears little but the returners, and any of them is over a twentieth.
So in a stall the twentieth is of the stake that is heard or kept. Signers can then leave out a twentieth of the old genesis at most, as they could while everyone stayed heard.
A node that has been cut off for a day now takes the signers' word, as a stopped one does. A host of an earlier release renews nothing, but it cannot read such a file either.
`TestFoundersWhoseLeavingCausesAStallAreHeardForOnlyADay` and `TestALateNodeTakesAFileThatTheOthersLeftTheOldChainFor` show it. No whole network was run for a day.

**What is left.** The refusal is one running node's judgement, and no rule of the chain: a stopped node or a newcomer takes the signers' word. A validator that was slashed before the redrawing is in no set, so it is left out and refunded in full.
