package reprisetest_test

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

// deployChildren deploys one executable for each letter of releases. "a" accepts the parent's input, and "r" rejects it.
func deployChildren(c *reprisetest.Cluster, releases string) {
	for _, release := range releases {
		if release == 'a' {
			c.Deploy(reprise.NewProgram("child", func(_ *reprise.Tx, input string) (string, error) { return input, nil }))
		} else {
			c.Deploy(reprise.NewProgram("child", func(*reprise.Tx, int) (int, error) { return 0, nil }))
		}
	}
}

func startChildAfterAnHour(tx *reprise.Tx, _ order) (string, error) {
	tx.Sleep(time.Hour)
	tx.Start(reprise.StartRequest{ID: "child", Program: "child", Input: "text"})
	return "", nil
}

func startParentBetween(t *testing.T, earlierReleases, laterReleases string) (*reprisetest.Cluster, *reprisetest.Transaction) {
	c := newCluster(t, startChildAfterAnHour)
	deployChildren(c, earlierReleases)
	parent := c.Start("parent", "p", nil)
	deployChildren(c, laterReleases)
	return c, parent
}

func TestWithdrawnReleaseDoesNotLetAnInvalidStartCommit(t *testing.T) {
	_, parent := startParentBetween(t, "r", "ar")
	parent.RequireAbort("invalid_argument")
}

func TestInputThatWasNeverValidForAParentAbortsIt(t *testing.T) {
	_, parent := startParentBetween(t, "ar", "r")
	parent.RequireAbort("invalid_argument")
}

func TestReleaseOfAChildsExecutableAbortsNoOpenParent(t *testing.T) {
	for _, releases := range [][2]string{{"a", "r"}, {"ra", "rr"}, {"a", "rar"}} {
		c, parent := startParentBetween(t, releases[0], releases[1])
		parent.RequireCommit(nil)
		c.GetTransaction("child").RequireCommit("text")
	}
}

func TestMigratedParentKeepsTheReleasesOfItsStartAndItsMigrations(t *testing.T) {
	// The parent migrates between the elements, and one release accepts its input.
	for _, releases := range [][]string{{"r", "a", "r"}, {"a", "r", "r"}, {"r", "a", "rrrrr", "r"}} {
		c, parent := startParentBetween(t, releases[0], releases[1])
		for _, later := range releases[2:] {
			c.Deploy(reprise.NewProgram("p", startChildAfterAnHour))
			parent.Migrate()
			deployChildren(c, later)
		}
		parent.RequireCommit(nil)
		c.GetTransaction("child").RequireCommit("text")
	}
}

func TestMigrationRevivesNoWithdrawnRelease(t *testing.T) {
	c, parent := startParentBetween(t, "r", "ar")
	c.Deploy(reprise.NewProgram("p", startChildAfterAnHour))
	parent.Migrate()
	parent.RequireAbort("invalid_argument")
}
