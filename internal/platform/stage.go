package platform

// StageID names one of the loops of a replica.
type StageID uint8

// The stages of a replica.
const (
	StageState      StageID = iota // Apply, the stores and reads. A replica is opened on this stage.
	StageLog                       // Raft, the log and leases. Its callbacks must be short.
	StageScheduling                // The leader's admission, steps, fetches and proposals.
	StageCount
)

// String returns the stage's name in lower case.
func (id StageID) String() string { return [StageCount]string{"state", "log", "scheduling"}[id] }

// Stage is a Loop that runs concurrently with the other stages of its replica. Its methods may be called only on that
// loop, or while the replica is being opened, when no other stage runs yet.
//
// The stages share the origin of Now and the background queues. A completion runs on the stage that submitted its job.
// Restart stops all stages, each after its current callback.
type Stage interface {
	Loop
	Network
	// PostTo runs callback on the stage target, after the callbacks that this stage has posted to it before. There is
	// no order between different pairs of stages. The caller must limit how many callbacks it has outstanding, and
	// must not modify what callback reads.
	PostTo(target StageID, callback func())
	// SetFlush sets the function that runs after each batch of this stage's callbacks.
	SetFlush(flush func())
	// FlushOutput releases the messages of Send and the callbacks of PostTo, which may otherwise be held until the end
	// of the batch. It can cost a wake-up of a thread, so call it only before long work.
	FlushOutput()
}

// Stages holds the stages of one replica, indexed by StageID.
type Stages [StageCount]Stage
