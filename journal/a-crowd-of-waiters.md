# A crowd of waiters

**Problem.** [A kill at four fifths of capacity](bugs/overload-4-a-crowd-of-waiters-collapsed-the-nodes.md) collapsed six nodes on two cores, at 5,700 transfers a second.

| Program | p99, s | Posts for a transfer | Largest node, MB |
|---|---|---|---|
| Before | 54.8 | 5.32 | 575 |
| The four changes to calls and to the heap | 29.0 | 2.86 | 612 |
| And without the list of accounts | 11.5 | 1.22 | 569 |
