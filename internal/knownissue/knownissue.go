// Package knownissue marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test is never skipped. It plays the bug and passes only while the bug shows, so whoever mends the bug,
// even by accident, is told to make it an ordinary test and to take the entry out of the README.
package knownissue

import "testing"

// Shows fails the test unless symptom is an error. The symptom says what went wrong when the bug was played.
// A failure of the set-up is no symptom: report that through t, as in any other test.
func Shows(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("this known issue no longer shows: if it is mended, make %s an ordinary test, and remove its entry from the known issues", t.Name())
	}
	t.Logf("expected to fail, and did: %v", symptom)
}
