# A date meant midnight in UTC, and nothing said so

**Found by** a model that tested the merchants' commands.

**How it showed.** On real processes, in UTC+14, `find --since` called today's date the future. Later that day it would leave out the first 14 hours' payments, and exit 0.
`hold open --deadline` said that today's date had passed.

**Cause.** `find --since`, `pay --start` and `hold open --deadline` read a date as its first moment in UTC.

**Fix.** It is the machine's own day, and a deadline lasts to that day's end. The help says so. The first release has none of these flags.

**Test.** `TestAMerchantsDateIsTheWholeDayInItsZone`.

**Cost.** Machines in different zones read one date differently. A full time is the same everywhere.
