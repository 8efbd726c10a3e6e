// Package keystore keeps validators' secret keys in a folder of EIP-2335 files,
// one a key, which other tools can read and write too. It puts the same encryption
// around keys that are being moved, and around an account's key.
//
// The package promises that:
//   - a file is readable by its owner only, appears whole or not at all, and is
//     on disk when Save returns;
//   - Save never replaces a file;
//   - Load returns every key in the folder or an error that names the file, so a
//     validator never goes missing in silence.
//
// Stretching a password takes most of a second, on purpose. The keys of one folder
// therefore share a salt (each has its own cipher nonce), and Load stretches once
// for each salt. That costs no strength, since they share the password anyway.
package keystore
