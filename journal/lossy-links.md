# Lossy links

**Problem.** With 5% of segments lost on every link, `loss-5` had a p99 of 18 to 29 s, and should have 9. **It now has 10 to 11, which misses that.**

A lost segment holds back all behind it for a round trip and 200 ms, which is 1.3 s here. A link of the relay carries 50 segments a second, so it is nearly always that late,
and a quarter of the time it is waiting for a second resending. Two of our own remedies made that worse. Pulls went to every announcer before the first could answer,
and backups raced each block, so that rounds ended with nothing final.

Each figure is one run, on a crowded machine with one or two others beside it. Runs of one program differ by a second or two.

| | p99, s |
|---|---|
| Before; with one beat for all links | 17.6; 13.6 |
| Pulls that wait up to 1.5 s longer | 15.0, and without fillers 12.6 |
| And no asking for a block's transfers; with one eager peer too | 15.1; 15.2 |
| Longer waits for pulls, and young transfers kept out of blocks | 13.8, 14.5 |
| A fixed slack of 2.5 s alone | 15.0 |
| That slack, and young transfers kept out; with four eager peers and patient pulls | 11.7; 13.1 |
| That slack, and patient pulls | 10.7 |
| All three; with no asking too | 9.9; 10.5 |
| **Slack and patient pulls while most links stall** | **10.7, 10.9** |
| The same with paced blocks, at `4af7af25` | 10.1 |
| Slack and patience, and routes held steady | 11.8, 12.6 |

Neither slack nor patience is enough alone. More copies are worse, since each link then loses more.

**The measure** must be one that a proposer cannot inflate. A stall is a silence and then a burst, on a link that otherwise carries a message at each beat, so it costs nothing to see.
It counts only if most upstream peers show it, and most of the chosen ones. Whoever holds both majorities gives that node up to 3 s of slack. At first we took each link's last silence, but stalls overlap, and that gave too little: 11.5 and 14.6 s.

**Keeping young transfers out of blocks** lets a block be reconstructed sooner. It gained about half a second, and could have put a payment in a block without the one that funds it. It was built and taken out.

**What is left** is about 3 s to reach the proposer, 2 s between blocks, 2.3 s to spread one, and 1.1 s for each vote. All are TCP's holding back. Streams that are resent apart, as QUIC's are, would remove most of it.
The lab's links imitate no congestion control, so real TCP would do worse than this.

**The tail, traced.** One later run had a p99 of 10.2 s. No block was a backup's. Each was final 4.0 to 5.2 s after its time, and they were 0.75 to 3.25 s apart.
The slowest transfers were spread over all nodes, and sat in the blocks after the longest gaps, at an age of 5 to 7.5 s. So they had missed the block before, though an origin sends straight to every proposer here.
That fits a direct link that waits for its second or third resending. A node that fell back on a whole block waited 2 to 7 s for it, and for one over 256 KiB the window too. Nothing was changed.
The next thing to try is that, while links stall, two more peers send a coming proposer all that they hear in one hop.
