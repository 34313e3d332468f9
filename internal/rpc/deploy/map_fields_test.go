package deploy

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// A transaction may start between the list and the activation.
func TestIdleDeploymentThatGetsStartsIsBlocking(t *testing.T) {
	target := &reprisev1.DeploymentStatus{Programs: []string{"visit"}, MapSchemas: []*reprisev1.MapSchema{{Name: "pets", Paths: []string{"/chip"}}}}
	for _, c := range []struct {
		group                 *reprisev1.GroupDeploymentStatus
		isBlocking, isRefused bool
	}{
		{&reprisev1.GroupDeploymentStatus{}, false, false},
		{&reprisev1.GroupDeploymentStatus{RoutedPrograms: target.Programs}, true, false},
		{&reprisev1.GroupDeploymentStatus{OpenTransactionCount: 1}, true, true},
		{&reprisev1.GroupDeploymentStatus{RoutedPrograms: target.Programs, OpenTransactionCount: 1, State: StatePaused}, false, false},
	} {
		older := &reprisev1.DeploymentStatus{MapSchemas: []*reprisev1.MapSchema{{Name: "pets"}}, Groups: []*reprisev1.GroupDeploymentStatus{c.group}}
		blocking, refusal := CheckMapFields(&reprisev1.ListDeploymentsResponse{Deployments: []*reprisev1.DeploymentStatus{older, target}}, target)
		if (len(blocking) > 0) != c.isBlocking || (refusal != nil) != c.isRefused {
			t.Errorf("%+v: got %d blocking deployments and the refusal %v", c, len(blocking), refusal)
		}
	}
}
