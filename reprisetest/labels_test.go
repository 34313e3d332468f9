package reprisetest_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

func newLabelCluster(t *testing.T) *reprisetest.Cluster {
	return reprisetest.New(t, refundProgram,
		reprise.NewProgram("parent", func(tx *reprise.Tx, labels map[string]string) (struct{}, error) {
			tx.Start(reprise.StartRequest{ID: tx.ID() + "/child", Program: "child", Labels: labels})
			return struct{}{}, nil
		}),
		reprise.NewProgram("child", func(tx *reprise.Tx, _ struct{}) (struct{}, error) {
			tx.StartOnAbort(reprise.FollowUp{Program: "refund"})
			tx.Sleep(time.Hour)
			return struct{}{}, nil
		}))
}

func TestLabelsReachTheOutcomesOfStartsChildrenAndFollowUps(t *testing.T) {
	c := newLabelCluster(t)
	parentLabels, childLabels := map[string]string{"shipper": "acme"}, map[string]string{"leg": "1", "carrier": "fastfreight"}
	parent := c.Start("p", "parent", childLabels, reprisetest.WithLabels(parentLabels))
	child := c.GetTransaction("p/child")
	c.SkipTime(time.Minute)
	child.Cancel()
	for transaction, expected := range map[*reprisetest.Transaction]map[string]string{
		parent: parentLabels, child: childLabels, child.Wait().FollowUp: childLabels, c.Start("q", "parent", nil): nil,
	} {
		if labels := transaction.Wait().Labels; !maps.Equal(labels, expected) {
			t.Errorf("the labels are %v, expected %v", labels, expected)
		}
	}
}

func TestInvalidLabelsOfAChildAbortItsParent(t *testing.T) {
	c := newLabelCluster(t)
	c.Start("empty name", "parent", map[string]string{"": "a"}).RequireAbort(abortcode.InvalidArgument)
	c.Start("separator", "parent", map[string]string{"a=b": "c"}).RequireAbort(abortcode.InvalidArgument)
	c.Start("long value", "parent", map[string]string{"a": strings.Repeat("x", 257)}).RequireAbort(abortcode.LimitExceeded)
	c.Start("many", "parent", map[string]string{"1": "", "2": "", "3": "", "4": "", "5": "", "6": "", "7": "", "8": "", "9": ""}).
		RequireAbort(abortcode.LimitExceeded)
}
