package deploy

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/mapschema"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ConvertMapSchemas returns schemas as messages of the API.
func ConvertMapSchemas(schemas []*programpb.MapSchema) (converted []*reprisev1.MapSchema) {
	for _, schema := range schemas {
		converted = append(converted, &reprisev1.MapSchema{Name: schema.Name, Paths: schema.Paths, OpenPaths: schema.OpenPaths})
	}
	return converted
}

// CheckMapFields returns an error if, after the activation of target, a deployment would run that drops a field of a
// map. blockingIDs is set if the only such deployments are ones whose transactions could migrate to target.
func CheckMapFields(
	list *reprisev1.ListDeploymentsResponse, target *reprisev1.DeploymentStatus,
) (blockingIDs []string, refusal *reprisev1.Error) {
	const format = "nothing was activated, because deployment %.12s would drop the field %q of the map %q; %s, or pass --allow-field-loss"
	if name, path := mapschema.FindLoss(target.MapSchemas, slices.Concat(list.MapFields, target.MapSchemas)); path != "" {
		return nil, reprisev1.NewError(failedPrecondition, format, target.Id, path, name, "declare it, embed reprise.UnknownFields")
	}
	isNotInTarget := func(program string) bool { return !slices.Contains(target.Programs, program) }
	keepsRoute := func(group *reprisev1.GroupDeploymentStatus) bool {
		return slices.ContainsFunc(group.RoutedPrograms, isNotInTarget)
	}
	isRunning := func(group *reprisev1.GroupDeploymentStatus) bool {
		return group.OpenTransactionCount > 0 && group.State != StatePaused
	}
	for _, other := range list.Deployments {
		switch name, path := mapschema.FindLoss(other.MapSchemas, target.MapSchemas); {
		case path == "":
		case slices.ContainsFunc(other.Groups, keepsRoute):
			return nil, reprisev1.NewError(failedPrecondition, format, other.Id, path, name,
				"first release its programs with reprise.UnknownFields")
		case slices.ContainsFunc(other.Groups, isRunning):
			blockingIDs = append(blockingIDs, other.Id)
			refusal = reprisev1.NewError(failedPrecondition, format, other.Id, path, name,
				"move its open transactions with 'reprise deploy --migrate'")
		}
	}
	return blockingIDs, refusal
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
