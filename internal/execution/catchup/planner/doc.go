// Package planner decides which headers and blocks an engine asks its peers for, and when it imports them.
// It is pure: [Planner.Step] takes an event and returns actions, and package catchup carries those out.
//
// A lead is a block that may be worth having. Its pursuit first walks the headers back to a block that is
// held, which proves the chain, and then fetches the blocks, oldest first, in legs that one answer can carry.
//
// A node that is behind hears of a new head every second or two, and all of them have the same ancestors. So a leg
// belongs to no pursuit. Each pursuit wants the oldest legs of its chain, a leg that is on several chains is
// fetched once, and it is dropped only when none wants it. A new head therefore moves the target, and
// loses nothing that is on its way. The heaviest proved chain, the leader, wants a window of legs, and every
// other wants one.
//
// It promises that:
//   - No block is asked for before its header and all its ancestors' have been checked.
//   - A pursuit relies only on legs that lie wholly on its own chain, and always has one. So a chain
//     that is withheld or dripped may slow another, but cannot stop it.
//   - A subnet has one long walk at a time, and so has a chain. It is the one that proves work fastest. So no
//     amount of work on another chain holds up the walk of the real one.
//   - One subnet's leads cannot crowd out another's, and the node's own are pursued apart from any peer's.
//   - Answers may come in any order, late or never. One to a task that has been dropped changes nothing.
//   - Memory is bounded however far behind the node is.
package planner
