package reprisetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/reprisetest"
)

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

func newReceiverRelease[T any](channel reprise.Channel[T]) reprisetest.Release {
	program := reprise.NewProgram("p", func(tx *reprise.Tx, _ any) (T, error) { return channel.Key(tx.ID()).Receive(tx).Value, nil })
	return reprisetest.Release{Programs: []reprise.Program{program}, Declarations: []reprisetest.Declaration{channel}}
}

func TestMessageIsValidatedByTheNewestReleaseAndItsReceiver(t *testing.T) {
	oldBids, newBids := reprise.NewChannel[map[string]int]("retyped-bids"), reprise.NewChannel[[]int]("retyped-bids")
	c := reprisetest.New(t)
	c.DeployRelease(newReceiverRelease(oldBids))
	old := c.Start("old", "p", nil)
	c.DeployRelease(newReceiverRelease(newBids))
	reprisetest.Send(c, newBids.Key("new"), []int{1})
	c.Start("new", "p", nil).RequireCommit([]int{1})
	requireRefusal(t, reprisetest.TrySend(c, oldBids.Key("old"), map[string]int{}), "expected an array")
	requireRefusal(t, reprisetest.TrySend(c, newBids.Key("old"), []int{2}), "for a waiting transaction")
	old.Migrate()
	reprisetest.Send(c, newBids.Key("old"), []int{2})
	old.RequireCommit([]int{2})
}

func newSleepingRelease(programName string, declaration reprisetest.Declaration) reprisetest.Release {
	program := reprise.NewProgram(programName, func(tx *reprise.Tx, _ any) (any, error) {
		tx.Sleep(time.Hour)
		return nil, nil
	})
	return reprisetest.Release{Programs: []reprise.Program{program}, Declarations: []reprisetest.Declaration{declaration}}
}

func TestReleaseThatCouldLoseAMapFieldIsRefused(t *testing.T) {
	c := reprisetest.New(t)
	c.DeployRelease(newSleepingRelease("p", droppingPayees))
	requireRefusal(t, c.TryDeployRelease(newSleepingRelease("other", newerPayees)), "first release its programs")
	x := c.Start("x", "p", nil)
	requireRefusal(t, c.TryDeployRelease(newSleepingRelease("p", newerPayees)), `the field "/iban" of the map "payee"; move its open transactions`)
	x.RequireCommit(nil)
	c.DeployRelease(newSleepingRelease("p", newerPayees))
	c.DeployRelease(newSleepingRelease("p", keepingPayees))
	c.Start("y", "p", nil)
	requireRefusal(t, c.TryDeployRelease(newSleepingRelease("p", droppingPayees)), `the field "/iban" of the map "payee"; declare it`)
	c.DeployRelease(newSleepingRelease("p", newerPayees))
}
