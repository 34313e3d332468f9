package simulator

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func TestReplicaThatLacksAnExecutableIsNotReady(t *testing.T) {
	result := Run(Options{Seed: 1}, func(c *Cluster) {
		follower := c.GetGroup(0)[(c.WaitForLeader(0).ID.Slot+1)%platform.GroupSize]
		follower.Crash()
		follower.HoldDown(time.Hour)
		c.Deploy(2)
		c.World.RunFor(5 * time.Second)
		c.World.SetMessageFilter(func(message simulation.Message) bool { return message.Channel != platform.ChannelTransfer })
		follower.HoldDown(0)
		isReady := func() bool {
			return follower.GetReplica() != nil && follower.GetReplica().GetReport().ReadinessError == nil
		}
		c.World.RunFor(3 * time.Second)
		if isReady() {
			t.Error("the follower is ready without the executable of the active deployment")
		}
		c.World.SetMessageFilter(nil)
		c.WaitUntil("the follower is ready", isReady)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestOnlyAnExecutableThatGetsStartsMustStart(t *testing.T) {
	for version, expectsReady := range map[int]bool{2: true, 3: false} {
		result := Run(Options{Seed: 1}, func(c *Cluster) {
			follower := c.GetGroup(0)[(c.WaitForLeader(0).ID.Slot+1)%platform.GroupSize]
			for _, deployed := range []int{2, 3} {
				c.Deploy(deployed)
				c.World.RunFor(2 * time.Second)
			}
			c.unstartableVersion = version
			follower.Crash()
			c.World.RunFor(5 * time.Second)
			if err := follower.GetReplica().GetReport().ReadinessError; (err == nil) != expectsReady {
				t.Errorf("if version %d does not start, the readiness error is %v", version, err)
			}
			c.unstartableVersion = 0
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}
