// Package statement exports an account's finalized activity over a period.
//
// A statement reconciles or is an error: its rows must lead exactly from the opening balance to the
// closing one.
//
// It is proved if the nodes give, in time, a proof of the balance at one finalized block, and every entry between
// that one and the period. No row can then be invented, altered or left out, and both balances follow.
//
// For the time before an account was counted that takes every block, which on a busy chain is a lot to read.
// Failing it, or if the nodes are trusted, every node drafts the statement,
// and each row is proved against its block. For the balances, and the absence of other rows, the drafts are
// compared, which is enough if one honest node holds the period. One that has the blocks but not the past
// balances cannot finish a draft, and still checks the others' rows and closing balance.
//
// # Formats
//
// The ledger's format has a line for each transfer, and for each step and the fee of a bundle. The others have a row for each
// [rest.Movement], in the currency's units and the days of --zone. Each fee is a movement of its own.
//
//	a movement's     books                 ofx           camt.053.001.08
//	key              entry                 FITID         AcctSvcrRef
//	signed amount    amount                TRNAMT        Amt, CdtDbtInd
//	time             time (ISO 8601)       DTPOSTED      BookgDt
//	reference        reference             REFNUM        EndToEndId
//	refunded sale    sale, sale_reference  MEMO, REFNUM  Ustrd, EndToEndId
//
// A block's fees come before the transfers that spend them. A memo that looks like a formula is given only in hex
// in the ledger's format, and behind an apostrophe in the others.
package statement
