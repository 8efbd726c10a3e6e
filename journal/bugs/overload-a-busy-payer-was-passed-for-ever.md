# Old transfers were passed by later ones for as long as an overload lasted

**Who found it.** A model that played `national-day` on a host that withheld 15% of the time.

**How it showed.** Blocks came 2 s apart, and `live` broke: 1,402 transfers waited over 120 s, while most that came later did not.

**Causes.** That run's record was not kept. Three causes show in the code, in tests and in [later runs](../nobody-starves.md).

1. **The overload did not end.** The smallest machine's blocks stopped at 16,384, which is 8,700 a second when they are 1.9 s apart.
2. **Nodes refused the same transfers again and again.** The throttle serves fresh ones first, and those alone were more than blocks carried. One that had been refused once looked fresh for 4 s of each minute. A busy payer's never did.
3. **Blocks passed a busy payer.** They take from each payer in turn. While more payers wait than a block holds, one that sends 250 a second gets under one place in each.

**Fix.** In a backlog a block may hold twice as many. A transfer ranks as fresh again from 40 to 60 s of each minute of its age, unless its payer has an eighth of the backlog.
And every fourth place in a block goes to the oldest transfer that has missed four.

**Tests.** `TestInABacklogTheSmallestMachineCarriesTenThousandASecondInBlocksThreeSecondsApart`, `TestInALastingOverloadNobodyIsRefusedUntilItEnds` and `TestInALastingBacklogABusyPayerIsNotPassedForEver`.
`TestAnOverdueFloodLeavesMostOfEachBlockToOthers` holds the other side.

**Cost.** One payer's flood can now take a quarter of each block from others who pay the same fee. In an overload of over 40 s, new payments draw lots with the overdue ones. A lottery has a tail, so no wait is bounded while more is offered than blocks carry.
