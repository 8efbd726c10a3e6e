# Drawing a beacon genesis again

**The problem.** The genesis seats every depositor, and nobody can be seen before it. A model that tried the handoff as a coordinator switched off two depositors of five. They were seated, and no day could be planned.
[Replacing the genesis](replacing-a-genesis.md) then cost two installs, and the faithful three a second stake with new keys, while their first stayed locked.

Validators can hand off only under a signed plan. Until there is one, the beacon chain holds nothing, so it can be begun again with the same keys. Votes and signing records already name the beacon id.
The new file `replaces` the old as a desertion does, so the stores, the handshake and the old eras needed no new code.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the file says who is left out | It does not. Its validators show that, and `redrawn` bounds the choice to the deposits that the old genesis counted | A bitmap of deposits says the same twice. With no bound, signers could pass over newcomers, whom no node can have heard |
| Who has been heard | Whoever voted or signed a host record in the last day. In a stall that day ends when votes were last counted, and if none ever were, any record counts | Any record in any stall: votes stop on the old chain as others leave it, so late nodes heard the absent again, and refused the honest file. The record's date alone. A host signs one only when it starts or its settings change |
| When a node refuses | When over a twentieth of the stake that it has heard is left out | At a single validator. Installs take days, so among hundreds of absent ones some will return meanwhile. Late nodes would then refuse a file that early ones had taken, and anyone with one stake could bring that about |
| What a second drawing is judged by | The rolls of the last day, under either genesis. It waits for the roll of the one that it replaces | The newest roll alone. A model that tested this found that it begins empty, so two files in a row could leave out anyone |
| The deposit block, in a stall | The old one | The head's, which a node that hears a third or less does not serve |

`TestTheBeaconGenesisIsDrawnAgainWithoutAbsentDepositorsAndTheRestStakeNothingMore` plays it on real processes, under load, through to the refund.

**What is left.** The refusal is one running node's judgement, and no rule of the chain: a stopped node or a newcomer takes the signers' word. A validator that was slashed before the redrawing is in no set, so it is left out and refunded in full.
