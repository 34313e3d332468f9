package reprisetest_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

type startList = []reprise.StartRequest

// newParentCluster deploys "parent", which performs the starts in its input, and "child".
func newParentCluster(t *testing.T) *reprisetest.Cluster {
	return reprisetest.New(t,
		reprise.NewProgram("parent", func(tx *reprise.Tx, starts startList) (int, error) {
			for _, start := range starts {
				tx.Start(start)
			}
			return len(starts), nil
		}),
		reprise.NewProgram("child", func(_ *reprise.Tx, input order) (int64, error) { return input.Quantity, nil }))
}

func newChildStart(id string, quantity int64) reprise.StartRequest {
	return reprise.StartRequest{ID: id, Program: "child", Input: order{quantity}}
}

func TestKnownIDWithOtherContentIsRefused(t *testing.T) {
	c := newParentCluster(t)
	if c.Start("id", "child", order{1}) != c.Start("id", "child", json.RawMessage(`{ "quantity": 1 }`)) {
		t.Error("a retry started another transaction")
	}
	_, err := c.TryStart("id", "child", order{2})
	requireText(t, fmt.Sprint(err), "another input")
	_, err = c.TryStart("id", "parent", order{1})
	requireText(t, fmt.Sprint(err), "another program")
	requireText(t, fmt.Sprint(c.GetTransaction("id").TryCancel()), "already committed")
}

func TestParentCommitsOnlyIfItsStartsTakeEffect(t *testing.T) {
	c := newParentCluster(t)
	c.Start("existing", "child", order{1})
	for _, test := range []struct {
		id, code, text string
		start          reprise.StartRequest
	}{
		{"invalid", "invalid_argument", "is negative", newChildStart("other", -1)},
		{"unknown", "invalid_argument", `"absent"`, reprise.StartRequest{ID: "other", Program: "absent"}},
		{"conflicting", "start_conflict", "another input", newChildStart("existing", 2)},
		{"twice", "start_conflict", "another input", newChildStart("new", 2)},
		{"self", "start_conflict", "another program", newChildStart("self", 1)},
	} {
		parent := c.Start(test.id, "parent", startList{newChildStart("new", 1), test.start})
		requireText(t, parent.RequireAbort(test.code), test.text)
	}
	identical := startList{newChildStart("existing", 1), newChildStart("new", 3), newChildStart("new", 3)}
	c.Start("identical", "parent", identical).RequireCommit(3)
	c.GetTransaction("new").RequireCommit(3)
}
