# Fewer modules

A review found four places where the node linked a library that it hardly used, or rebuilt one that it had.

| | Modules in the program | Decision |
|---|---|---|
| Before | 148 | |
| The host is built from libp2p's parts | 121 | Done. `libp2p.New` links QUIC and WebRTC whatever its options. It also ran an AutoNAT client, which no node answers |
| The census is decoded by the JSON library that the protocol uses | 119 | Done. For 1,500 validators that takes 2.7 to 3.9 ms every ten seconds, against 1.5 with segmentio's and 5.3 to 6.2 with the standard one. The lab keeps segmentio's |
| Webhooks leave proxies and TLS to package http | The same | Not done. It needs a higher limit on headers, which [only moves a fault](bugs/webhooks-a-200-with-long-headers.md), and lets each account's server take that much memory |
| No Kademlia | Not counted | Not done. A starved node of the last release looks up peers through ours, and nobody has shown that referrals alone would serve it |

The two JSON libraries that remain are the standard one and a mirror of its next version, which Go 1.27 includes.
