package deploy

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/mapschema"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ConvertMapSchemas returns schemas as messages of the API.
func ConvertMapSchemas(schemas []*programpb.MapSchema) (converted []*reprisev1.MapSchema) {
	for _, schema := range schemas {
		converted = append(converted, &reprisev1.MapSchema{Name: schema.Name, Paths: schema.Paths, OpenPaths: schema.OpenPaths, IsUnlocked: schema.IsUnlocked})
	}
	return converted
}

// CheckMapFields returns an error if, after the activation of target, a deployment would run that drops a field of a
// map. If a migration to target could prevent that, blocking lists the deployments to pause meanwhile. It includes an idle
// one that still gets starts, which causes no error.
func CheckMapFields(
	list *reprisev1.ListDeploymentsResponse, target *reprisev1.DeploymentStatus,
) (blocking []*reprisev1.DeploymentStatus, refusal *reprisev1.Error) {
	fields := slices.Concat(list.MapFields, target.MapSchemas)
	if refusal := cmp.Or(checkLocking(target, fields), CheckLoss(target, fields, "declare it, embed reprise.UnknownFields")); refusal != nil {
		return nil, refusal
	}
	isNotInTarget := func(program string) bool { return !slices.Contains(target.Programs, program) }
	keepsRoute := func(group *reprisev1.GroupDeploymentStatus) bool {
		return slices.ContainsFunc(group.RoutedPrograms, isNotInTarget)
	}
	isRunning := func(group *reprisev1.GroupDeploymentStatus) bool {
		return group.OpenTransactionCount > 0 && group.State != StatePaused
	}
	getsStarts := func(group *reprisev1.GroupDeploymentStatus) bool {
		return len(group.RoutedPrograms) > 0 && group.State != StatePaused
	}
	for _, other := range list.Deployments {
		switch loss := CheckLoss(other, target.MapSchemas, "move its open transactions with 'reprise deploy --migrate'"); {
		case loss == nil:
		case slices.ContainsFunc(other.Groups, keepsRoute):
			return nil, CheckLoss(other, target.MapSchemas, "first release its programs with reprise.UnknownFields")
		case slices.ContainsFunc(other.Groups, isRunning):
			blocking, refusal = append(blocking, other), loss
		case slices.ContainsFunc(other.Groups, getsStarts):
			blocking = append(blocking, other)
		}
	}
	return blocking, refusal
}

// checkLocking refuses a map that is written both with and without locks, because a lock would not keep its value current.
func checkLocking(target *reprisev1.DeploymentStatus, fields []*reprisev1.MapSchema) *reprisev1.Error {
	for _, schema := range target.MapSchemas {
		if slices.ContainsFunc(fields, func(other *reprisev1.MapSchema) bool {
			return other.Name == schema.Name && other.IsUnlocked != schema.IsUnlocked
		}) {
			return reprisev1.NewError(failedPrecondition,
				"nothing was activated, because with deployment %.12s the map %q would be both a Map and an UnlockedMap; use another name, "+
					"or pass --allow-field-loss once no transaction uses the other type", target.Id, schema.Name)
		}
	}
	return nil
}

// CheckLoss returns the refusal of an activation, which names remedy, if deployment drops one of fields.
func CheckLoss(deployment *reprisev1.DeploymentStatus, fields []*reprisev1.MapSchema, remedy string) *reprisev1.Error {
	name, path := mapschema.FindLoss(deployment.MapSchemas, fields)
	if path == "" {
		return nil
	}
	return reprisev1.NewError(failedPrecondition,
		"nothing was activated, because deployment %.12s would drop the field %q of the map %q; %s, or pass --allow-field-loss",
		deployment.Id, path, name, remedy)
}

// MergeMapFields returns the distinct elements of MapFields in lists.
func MergeMapFields(lists []*reprisev1.ListDeploymentsResponse) (merged []*reprisev1.MapSchema) {
	for _, list := range lists {
		for _, fields := range list.GetMapFields() {
			if !slices.ContainsFunc(merged, func(other *reprisev1.MapSchema) bool { return proto.Equal(fields, other) }) {
				merged = append(merged, fields)
			}
		}
	}
	return merged
}
