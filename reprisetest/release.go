package reprisetest

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// Declaration is a [reprise.Channel], a [reprise.Topic], a [reprise.Map] or a [reprise.UnlockedMap].
type Declaration = execution.Declarer

// Release stands for one executable.
type Release struct {
	Programs []reprise.Program
	// Declarations lists its channels, topics and maps. If it is nil, the release validates messages with every type
	// that the test's process declares, and the fields of its maps are not checked.
	Declarations []Declaration
}

// Deploy releases a new version of programs. Open transactions keep the version that started them,
// until [Transaction.Migrate]. Use [Cluster.DeployRelease] if versions declare one name with different types.
func (c *Cluster) Deploy(programs ...reprise.Program) {
	c.t.Helper()
	c.DeployRelease(Release{Programs: programs})
}

// DeployRelease is like [Cluster.Deploy], for a version with its own declarations.
func (c *Cluster) DeployRelease(release Release) {
	c.t.Helper()
	c.requireNoError(c.TryDeployRelease(release))
}

// TryDeployRelease is like [Cluster.DeployRelease], but returns the error with which a real cluster refuses the release.
func (c *Cluster) TryDeployRelease(release Release) error {
	c.t.Helper()
	digest := c.stageRelease(release)
	c.runUntilIdle()
	list := c.listDeployments()
	if _, refusal := deploy.CheckMapFields(list, list.Deployments[len(list.Deployments)-1]); refusal != nil {
		return errors.New(refusal.Message)
	}
	c.queueDeploymentChange(&enginepb.DeploymentChange{Digest: digest})
	c.runUntilIdle()
	return nil
}

func (c *Cluster) stageRelease(release Release) []byte {
	runtime := unlockedRuntime{execution.NewRuntime(release.Programs...)}
	if release.Declarations != nil {
		runtime.SetDeclarations(release.Declarations)
	}
	manifest := runtime.GetManifest()
	if release.Declarations == nil {
		manifest.MapSchemas = nil // They may belong to other versions.
	}
	c.runtimes = append(c.runtimes, runtime)
	digest := sha256.Sum256(fmt.Append(nil, len(c.runtimes)))
	c.queueDeploymentChange(&enginepb.DeploymentChange{Digest: digest[:], Manifest: manifest})
	return digest[:]
}

func (c *Cluster) queueDeploymentChange(change *enginepb.DeploymentChange) {
	for _, g := range c.groups {
		g.nextEntry.DeploymentChanges = append(g.nextEntry.DeploymentChanges, change)
	}
}

// listDeployments has an element for each deployment in each group. The latest is last, and IDs count the releases.
func (c *Cluster) listDeployments() *reprisev1.ListDeploymentsResponse {
	list := &reprisev1.ListDeploymentsResponse{MapFields: deploy.ConvertMapSchemas(c.groups[0].state.GetMapFields())}
	for _, g := range c.groups {
		for _, deployment := range g.state.GetDeployments() {
			programs, _ := g.state.ListRoutes(deployment)
			list.Deployments = append(list.Deployments, &reprisev1.DeploymentStatus{
				Id: fmt.Sprint(deployment.Number - setupDeployment), Programs: deployment.Manifest.Programs,
				MapSchemas: deploy.ConvertMapSchemas(deployment.Manifest.MapSchemas),
				Groups:     []*reprisev1.GroupDeploymentStatus{{RoutedPrograms: programs, OpenTransactionCount: deployment.OpenTransactionCount}},
			})
		}
	}
	return list
}
