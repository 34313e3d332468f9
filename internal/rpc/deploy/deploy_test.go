package deploy

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func newStatus(id, program string, activationTime int64, state string) *reprisev1.DeploymentStatus {
	group := &reprisev1.GroupDeploymentStatus{State: state}
	if state == StateActive {
		group.RoutedPrograms = []string{program}
	}
	return &reprisev1.DeploymentStatus{Id: id, Programs: []string{program}, ActivationTimeMicros: activationTime, Groups: []*reprisev1.GroupDeploymentStatus{group}}
}

func TestInterruptedDeploymentRollsBackToItsPredecessor(t *testing.T) {
	merged := MergeLists([]*reprisev1.ListDeploymentsResponse{
		{Deployments: []*reprisev1.DeploymentStatus{newStatus("aa", "buy", 1, StateInactive), newStatus("ab", "sell", 2, StateActive), newStatus("c", "buy", 3, StateActive)}},
		{Deployments: []*reprisev1.DeploymentStatus{newStatus("aa", "buy", 1, StateActive), newStatus("ab", "sell", 2, StateActive), newStatus("c", "buy", 0, StateStaged)}},
	})
	for index, expected := range []string{"c partial", "ab active", "aa partial"} {
		if actual := merged[index].Id + " " + merged[index].State; actual != expected {
			t.Errorf("deployment %d is %q, expected %q", index, actual, expected)
		}
	}
	if previous, err := FindPrevious(merged); previous.GetId() != "aa" {
		t.Errorf("the previous deployment is %v with the error %v, expected aa", previous, err)
	}
	for prefix, expectedID := range map[string]string{" AB": "ab", "c": "c", "a": "", "d": "", "": ""} {
		if found, err := FindByPrefix(merged, prefix); found.GetId() != expectedID || (err == nil) != (expectedID != "") {
			t.Errorf("the prefix %q gives %v with the error %v, expected %q", prefix, found, err, expectedID)
		}
	}
}

func TestRollbackOrdersDeploymentsByFirstActivation(t *testing.T) {
	type group = reprisev1.GroupDeploymentStatus
	for name, test := range map[string]struct {
		newest, previous *group
		isRefused        bool
	}{
		"earlier dry run":       {&group{Number: 1, FirstActivation: 9}, &group{Number: 2, FirstActivation: 8}, false},
		"repetition":            {&group{Number: 2, FirstActivation: 8}, &group{Number: 1, FirstActivation: 9}, true},
		"previous of version 3": {&group{Number: 1, FirstActivation: 9}, &group{Number: 2}, false},
		"version 3":             {&group{Number: 2}, &group{Number: 1}, false},
		"version 3, repetition": {&group{Number: 1}, &group{Number: 2}, true},
	} {
		newest, previous := newStatus("a", "buy", 2, StateActive), newStatus("b", "buy", 1, StateInactive)
		newest.Groups[0], previous.Groups[0] = test.newest, test.previous
		if _, err := FindPrevious([]*reprisev1.DeploymentStatus{newest, previous}); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

// A dry run under format version 3 has given the later release the lower number, and no first activation is stored.
func TestRollbackWithoutAStoredReleaseOrderNamesTheDeployment(t *testing.T) {
	later, earlier := newStatus("later", "buy", 2, StateActive), newStatus("earlier", "buy", 1, StateInactive)
	later.Groups[0].Number, earlier.Groups[0].Number = 1, 2
	previous, err := FindPrevious([]*reprisev1.DeploymentStatus{later, earlier})
	if previous != nil || !strings.Contains(err.GetMessage(), "'reprise deployment rollback earlier'") {
		t.Errorf("the previous deployment is %v with the error %v, expected a refusal with the explicit command", previous, err)
	}
}

func TestCopyOfAnArchivedDeploymentKeepsTheReleaseOrder(t *testing.T) {
	newRelease := func(id string, firstActivationsByGroup ...int64) *reprisev1.DeploymentStatus {
		status := newStatus(id, "buy", 1, StateInactive)
		status.Groups = nil
		for group, activation := range firstActivationsByGroup {
			status.Groups = append(status.Groups, &reprisev1.GroupDeploymentStatus{
				Group: uint32(group), FirstActivation: uint64(activation), FirstActivationTimeMicros: activation,
			})
		}
		return status
	}
	earlier := newRelease("a", 1, 3)
	for _, later := range []*reprisev1.DeploymentStatus{newRelease("b", 2, 2), newRelease("b", 4, 2)} {
		if _, err := FindPrevious([]*reprisev1.DeploymentStatus{later, earlier}); err != nil {
			t.Errorf("the rollback to the earlier release is refused: %v", err)
		}
		if _, err := FindPrevious([]*reprisev1.DeploymentStatus{earlier, later}); err == nil {
			t.Error("a repeated rollback activates the later release")
		}
	}
}

func TestDeploymentThatAGroupHasRemovedIsListedAsArchived(t *testing.T) {
	stored := &reprisev1.ListDeploymentsResponse{Deployments: []*reprisev1.DeploymentStatus{newStatus("a", "buy", 1, StateInactive)}}
	for expected, otherList := range map[string]*reprisev1.ListDeploymentsResponse{"inactive": stored, "archived": {}} {
		if state := MergeLists([]*reprisev1.ListDeploymentsResponse{stored, otherList})[0].State; state != expected {
			t.Errorf("the state is %s, expected %s", state, expected)
		}
	}
}
