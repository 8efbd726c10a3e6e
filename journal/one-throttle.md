# One throttle

**Problem.** A network that was short of processor time collapsed. With 44 nodes on three cores, offered 1,000 transfers a second, it carried about 100, and one round took 30 s.
Four mechanisms limited clients. All went by the node's own slowness, and each node's floor of 16 a second added up to 51,200 among 3,200 nodes.

[Package throttle](../internal/execution/mempool/throttle/doc.go) replaces them.
