package simulator

import (
	"reflect"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

// DamageFetchJobs flips one bit in the body of each request that the leader n will send, in the next event of its
// scheduling stage. Unlike DamagedRequests, it leaves the replicated state intact, so no state hash reveals the damage.
//
// Random schedules do not use it: another element of Damages would change the schedules of existing seeds.
func (n *Node) DamageFetchJobs() {
	n.DamageState("fetch jobs") // This only records the alteration.
	n.PostOn(platform.StageScheduling, 0, func() {
		slots := getField(reflect.ValueOf(n.GetReplica()), "scheduling", "dispatcher", "fetches", "jobs", "slots")
		for _, slot := range slots.Seq2() {
			if job := getField(slot, "value"); !job.IsNil() {
				body := getField(job, "Body")
				body.SetBytes(n.flipBit(slices.Clone(body.Bytes())))
			}
		}
	})
}
