package testkit

import "testing"

// The test of an open bug is named TestKnownIssue..., and README.md lists it. It compares the
// actual with the correct behavior, and passes the difference as violation to one of these functions.

// ExpectFailure ends the test of a deterministic open bug. It fails the test if violation is nil.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur; convert this test to a regression test, and remove its row from README.md")
	}
	t.Logf("expected failure: %v", violation)
}

// AllowFailure ends the test of an open bug that depends on timing. It never fails the test.
func AllowFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Log("the known issue did not occur in this run")
		return
	}
	t.Logf("expected failure: %v", violation)
}
