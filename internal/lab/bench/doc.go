// Package bench times fixed workloads on the code that a node runs.
//
// A figure from here can be trusted because:
//   - the traffic is new to the store, really signed, and skewed as payments are,
//     yet spread over the whole state, so no cache can hold it;
//   - the CPU is that of the whole process, with its compactions and its garbage collector;
//   - afterwards every balance that was touched is compared with a plain replay of
//     the transfers, and the root with a full recomputation. A wrong answer is an error,
//     not a figure.
//
// [Import] drives an engine in this process. [Catchup] writes hours of history into stores, and
// then times real processes that start from them.
package bench
