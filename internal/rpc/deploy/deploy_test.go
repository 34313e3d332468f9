package deploy

import (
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
