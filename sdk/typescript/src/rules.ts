/** The newest version of the chain's rules that this library knows. Go's protocol/ledger/version.go has the same number. */
export const NEWEST_VERSION = 4;

/** A node gives no block of later rules than its reader names. */
export const ACCEPT_RULES = `*/*; rules=${NEWEST_VERSION}`;
