// Package fairshare divides what is scarce between parties that do not trust each other.
//
// A party is any comparable key that is costly to multiply, such as a subnet. Nothing here goes to
// whoever came first, and nothing is remembered about more than a fixed number of parties.
//
//   - [Places] shares a number of things that are held for a while, and takes them back from hogs.
//   - [Quota] caps what one party holds of something that cannot be taken back, such as memory.
//   - [Rates] gives each party a token bucket.
//   - [Pacer] shares one rate evenly between the parties that are waiting for it.
//   - [Order] and [Crowded] say whom to serve first, and whom to drop first.
package fairshare
