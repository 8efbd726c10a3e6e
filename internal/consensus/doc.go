// Package consensus assembles the consensus process: the beacon chain, and through it the handoff.
//
//	core          decides; pure             registry     the validators; pure
//	driver        saves, syncs, then acts   store        the chain on disk
//	engineclient  talks to the engine       aggregation  adds votes up into certificates
//	peers         gossip and requests       catchup      fetches what gossip did not bring
//	admin         the operator's listener  signer       the keys in a process of their own
//
// This package only wires those together, and follows the network file. It holds no rule.
package consensus
