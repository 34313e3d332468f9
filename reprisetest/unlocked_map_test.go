package reprisetest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

var vesselPositions = reprise.NewUnlockedMap[string, string]("vessel-positions")

// positionProgram writes its input twice, waits for an hour, and then returns what it reads.
var positionProgram = reprise.NewProgram("position", func(tx *reprise.Tx, position string) (string, error) {
	vesselPositions.Set(tx, "vessel", "replaced")
	vesselPositions.Set(tx, "vessel", position)
	if position == "" {
		vesselPositions.Delete(tx, "vessel")
	}
	tx.Sleep(time.Hour)
	if position == "invalid" {
		return "", errors.New("the position is invalid")
	}
	previous, _, err := vesselPositions.Get(tx, "vessel")
	return previous, err
})

func TestUnlockedMapHasTheValueOfTheLastCommit(t *testing.T) {
	c := reprisetest.New(t, positionProgram)
	reprisetest.SetUnlockedMapValue(c, vesselPositions, "vessel", "initial")
	positions := []string{"first", "second", "invalid", ""}
	for index, position := range positions {
		c.Start(fmt.Sprint(index), "position", position)
		c.SkipTime(time.Second)
	}
	c.GetTransaction("0").RequireCommit("initial")
	c.GetTransaction("1").RequireCommit("first")
	c.GetTransaction("2").RequireAbort(abortcode.ProgramError)
	c.GetTransaction("3").RequireCommit("second")
	if value, found := reprisetest.GetUnlockedMapValue(c, vesselPositions, "vessel"); found {
		t.Errorf("the deleted key has the value %q", value)
	}
}

func TestNameOfAnUnlockedMapIsRefusedForAMap(t *testing.T) {
	c := reprisetest.New(t)
	c.DeployRelease(reprisetest.Release{Programs: []reprise.Program{positionProgram}, Declarations: []reprisetest.Declaration{vesselPositions}})
	lockedPositions := reprise.NewMap[string, string](vesselPositions.GetName())
	err := c.TryDeployRelease(reprisetest.Release{Programs: []reprise.Program{positionProgram}, Declarations: []reprisetest.Declaration{lockedPositions}})
	if err == nil || !strings.Contains(err.Error(), "both a Map and an UnlockedMap") {
		t.Errorf("TryDeployRelease returns %v, expected a refusal", err)
	}
}
