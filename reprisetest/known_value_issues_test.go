package reprisetest_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/reprisetest"
)

func TestKnownIssueWithdrawnReleaseLetsInvalidStartCommit(t *testing.T) {
	_, parent := startParentBetween(t, "r", "ar")
	var violation error
	if parent.Wait().ErrorCode == "" {
		violation = errors.New("the parent commits, although the releases at its start and at its commit reject the child's input")
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueSecondGetHidesReassignedPointer(t *testing.T) {
	older, newer := reprise.NewMap[string, payeeSet[olderPayee]]("payees"), reprise.NewMap[string, payeeSet[newerPayee]]("payees")
	c := newCluster(t, func(tx *reprise.Tx, _ order) (string, error) {
		value, _, err := older.GetForUpdate(tx, "a")
		if err == nil {
			_, _, err = older.Get(tx, "a")
		}
		value.Primary = value.Backup
		_ = older.Set(tx, "a", value) // A refusal leaves the stored value unchanged.
		return "", err
	})
	reprisetest.SetMapValue(c, newer, "a", newPayeeSet("DE"))
	c.Start("update", "p", nil).RequireCommit("")
	actual, _ := reprisetest.GetMapValue(c, newer, "a")
	var violation error
	if *actual.Primary == (newerPayee{2, "DE1"}) {
		violation = fmt.Errorf("Primary is %+v, expected the IBAN DE2 or a refusal", *actual.Primary)
	}
	testkit.ExpectFailure(t, violation)
}
