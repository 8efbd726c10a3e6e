package state

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// These are rules of the chain: changing one changes every root.
const (
	bucketDepth     = 20
	leafAccountsMax = 64
	leafDomain      = "larchmont/state/leaf/v1"
	branchDomain    = "larchmont/state/branch/v1"
)

const (
	balanceBytes = 8
	rowBytes     = keyBytes + balanceBytes
	summaryBytes = sha256.Size + 8
	branchBytes  = len(branchDomain) + 2*summaryBytes

	// RowBytes is the size of an account: its [Key], and its little-endian balance.
	RowBytes = rowBytes
)

// Summary commits to a subtree. That of an empty subtree is zero.
type Summary struct {
	Hash wire.Hash
	// Accounts is hashed into the parent, so a proof also shows a subtree's size.
	Accounts uint64
}

func (s Summary) appendTo(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(b, s.Hash[:]...), s.Accounts)
}

func join(left, right Summary) Summary {
	accounts := left.Accounts + right.Accounts
	if accounts == 0 {
		return Summary{}
	}
	var input [branchBytes]byte
	putBranch(&input, &left, &right)
	return Summary{Hash: sha256.Sum256(input[:]), Accounts: accounts}
}

// putBranch writes what a branch's hash is of. A block makes tens of thousands, and copies of a fixed size need no call.
func putBranch(input *[branchBytes]byte, left, right *Summary) {
	const start = len(branchDomain)
	copy(input[:start], branchDomain)
	left.put((*[summaryBytes]byte)(input[start:]))
	right.put((*[summaryBytes]byte)(input[start+summaryBytes:]))
}

func (s *Summary) put(into *[summaryBytes]byte) {
	*(*wire.Hash)(into[:]) = s.Hash
	binary.LittleEndian.PutUint64(into[sha256.Size:], s.Accounts)
}

func hashLeaf(all rows) (sum wire.Hash) {
	hash := sha256.New()
	hash.Write([]byte(leafDomain))
	hash.Write(all)
	hash.Sum(sum[:0])
	return sum
}

func isLeaf(at Subtree, accounts uint64) bool {
	return at.Depth >= bucketDepth && accounts <= leafAccountsMax
}

// summarize hashes a subtree from all of its rows. It reports to stored each
// subtree below at that is a bucket or in one, after those below it and to its left.
func summarize(at Subtree, all rows, stored func(Subtree, Summary)) Summary {
	if len(all) == 0 {
		return Summary{}
	}
	if accounts := uint64(all.count()); isLeaf(at, accounts) {
		return Summary{Hash: hashLeaf(all), Accounts: accounts}
	}
	var halves [2]Summary
	for side, half := range all.halves(at) {
		child := at.child(byte(side))
		halves[side] = summarize(child, half, stored)
		if child.Depth >= bucketDepth && len(half) > 0 {
			stored(child, halves[side])
		}
	}
	return join(halves[0], halves[1])
}

// rows are accounts in key order, each as its key and its little-endian
// balance. They are hashed, stored and sent in this form, so they are never decoded.
type rows []byte

func (r rows) count() int { return len(r) / rowBytes }

func (r rows) key(i int) []byte { return r[i*rowBytes:][:keyBytes] }

func (r rows) value(i int) []byte { return r[i*rowBytes+keyBytes:][:balanceBytes] }

func (r rows) balance(i int) ledger.Amount {
	return ledger.Amount(binary.LittleEndian.Uint64(r.value(i)))
}

func (r rows) append(key Key, balance ledger.Amount) rows {
	return binary.LittleEndian.AppendUint64(append(r, key[:]...), uint64(balance))
}

func (s *sum) addRows(r rows) {
	for i := range r.count() {
		s.add(ledger.Row(r.key(i)).Worth(r.balance(i)))
	}
}

func (s *sum) addSum(other sum) {
	s.add(other.amount)
	s.overflow = s.overflow || other.overflow
}

// find returns where key is, or would go.
func (r rows) find(key Key) (index int, found bool) {
	return sort.Find(r.count(), func(i int) int { return compareKeys(&key, (*Key)(r.key(i))) })
}

// halves divides the rows of a subtree between its children.
func (r rows) halves(at Subtree) [2]rows {
	cut := rowBytes * sort.Search(r.count(), func(i int) bool { return sideOf(r.key(i), at.Depth) == 1 })
	return [2]rows{r[:cut], r[cut:]}
}

func (r rows) balanceOf(key Key) ledger.Amount {
	if i, found := r.find(key); found {
		return r.balance(i)
	}
	return 0
}

// patch appends to out the rows as they are after the sorted changes, or before
// them if undo is set.
func (r rows) patch(out rows, changes []Change, undo bool) rows {
	for i := range changes {
		out, r = r.patchOne(out, &changes[i].key, changes[i].result(undo))
	}
	return append(out, r...)
}

// patchOne appends to out the rows before a key, and then its own unless that is empty. It also returns those after it.
func (r rows) patchOne(out rows, key *Key, balance ledger.Amount) (_, rest rows) {
	index, found := r.find(*key)
	if out = append(out, r[:index*rowBytes]...); balance != 0 {
		out = out.append(*key, balance)
	}
	if found {
		index++
	}
	return out, r[index*rowBytes:]
}
