// Package directory keeps the signed records by which validators find each
// other: which node signs for which keys, and where it listens. It is pure.
//
// The package promises that:
//   - a record is kept only if both its validators and its node signed it, so
//     nobody can redirect another's votes or speak for another's node. A record that
//     moves nothing may be kept on its node's word, until its validators' matters (renewal.go);
//   - it holds at most one record for each member of the set;
//   - two directories that exchange what their summaries show to differ end up equal,
//     whatever the order in which they learnt it.
package directory
