package engine

import "testing"

func TestGroupHasLeaderWorkFromAHoldUntilTheCommit(t *testing.T) {
	c := newBankCluster(t, 4, payFirstSender, mockBank{})
	for _, step := range []struct {
		script   string
		expected bool
	}{{"start restore bank=hold", false}, {"a", true}, {"disconnect bank=send", true}, {"recover", false}} {
		if actual := c.runEvents(step.script).states[0].HasLeaderWork(); actual != step.expected {
			t.Errorf("after %q HasLeaderWork is %t, expected %t", step.script, actual, step.expected)
		}
	}
}
