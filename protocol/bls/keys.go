package bls

import "slices"

// A node may run thousands of keys, so lists of them are compared through a set, and never key by key.

// Among returns a new list of the keys that are also in others, in their order.
func Among(keys, others []PublicKey) []PublicKey {
	in := SetOf(others)
	return slices.DeleteFunc(slices.Clone(keys), func(key PublicKey) bool { return !in[key] })
}

// Without returns a new list of the keys that are not in others, in their order.
func Without(keys, others []PublicKey) []PublicKey {
	in := SetOf(others)
	return slices.DeleteFunc(slices.Clone(keys), func(key PublicKey) bool { return in[key] })
}

// SetOf is true of each of the keys.
func SetOf(keys []PublicKey) map[PublicKey]bool {
	set := make(map[PublicKey]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}
