# Where the time goes, on 3,200 nodes

## The question, written before the run

One machine holds 64 nodes at the peak, and there the wait is set by its processors. On 3,200 nodes, is it set by processors, by disks, or by waiting for
messages, and who are the last to finish each phase? Only that size has two levels of aggregators, 1,500 voting nodes and 500 miners.

`switch-day-400` goes first, on 16 of the machines. If it keeps every promise, `switch-day` follows unchanged on 128 machines of 8 cores, with round trips of 310 to 340 ms.
A run is void if a machine loses over a fifth of its time to its host while it lasts, if a host starts late, or if the lab's load falls short. A machine that
loses so much under a trial load is replaced first.
