# Rehearsals on the kernel's own TCP

## The problem

The lab's links are SOCKS proxies that carry byte streams. They turn a loss into a delay, and never slow the sender. A trial that sent
the nodes' packets through a delayer showed what that hides: at 5% loss `loss-5` has a p99 of 10 to 14 s on our links, and of 62 to 70 s on CUBIC.
Datagrams, and a node that asks for BBR, cannot be judged on proxies at all.

## Options

| Option | Why, or why not |
|---|---|
| Model CUBIC in the proxies | It would test our model, and carry no UDP |
| `tc netem` between namespaces | Many kernels lack it, ours too. It needs a queue for each pair, and knows nothing of the scenario's faults |
| One namespace, with the peers' ports routed through a device, as in the trial | The dialling node cannot be told from its port, so no partition, line or loss could belong to one node |
| Proxies that dial over real TCP | Half of each connection's socket would be the lab's, so a node's own socket options would count for half |
| **A namespace and a TUN device for each node, and one process that carries packets** | Chosen. Every packet names both nodes, and the port names the layer, so the proxies' rules and delays apply unchanged |

The lab calls a node by opening its socket inside that node's namespace. That needs no bridge, and nothing is added to the machine's own network.
The congestion control is set on the route, since a namespace may make only some algorithms its default.
A route's choice is applied when the connection opens, so a node that wants another must ask after that.

A burst is a stretch of time on a target's line, drawn from the seed, and takes all that any peer sends to it. Independent bursts on each path would flatter a design that repeats a message over several routes.

## Results

`loss-5`, one run each, side by side on a busy machine, with the node of `70e3f0b2`'s transport. Every promise held.

| Links | p99 of the whole run, s | The trial's, during the loss | Packets; over 20 ms late |
|---|---|---|---|
| `--tcp cubic` | 57.1 | 62, 70 | 754,742; 74 |
| `--tcp bbr` | 11.4 | 9.0, 9.5 | 619,540; 0 |

## Left

Strangers have no namespaces yet, and the option works on one machine only. It deleted nothing: the proxies need no root, and play on many machines.
