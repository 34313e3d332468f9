package read

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// MaxSmallReadAddresses is the size up to which a read never waits behind larger ones.
	MaxSmallReadAddresses = 128
	// A samplingQueue takes at most 1/samplingShareDivisor of the stage's time, apart from a burst of about samplingBurst.
	samplingShareDivisor = 2
	samplingBurst        = 3 * time.Millisecond
	// maxSampleDuration keeps a pause of the process from counting as work.
	maxSampleDuration = 100 * time.Millisecond
)

// samplingQueue paces the sessions that are ready for their samples, so that a flood of reads leaves the stage to Apply.
type samplingQueue struct {
	loop     platform.Loop
	sample   func(*readSession)
	sessions fifo.Queue[*readSession]
	// paidTime is when the queue's share will have covered the samples so far.
	paidTime time.Duration
}

func (q *samplingQueue) addSession(session *readSession) {
	q.sessions.Push(session)
	if q.sessions.Len() == 1 {
		q.sampleSessions()
	}
}

// sampleSessions leaves the queue empty, or else a timer.
func (q *samplingQueue) sampleSessions() {
	for q.sessions.Len() > 0 {
		startTime := q.loop.Now()
		if delay := q.paidTime - startTime; delay > samplingShareDivisor*samplingBurst {
			q.loop.After(delay, q.sampleSessions)
			return
		}
		if session := q.sessions.Peek(); !session.isClosed {
			q.sample(session)
		}
		q.sessions.Pop()
		q.paidTime = max(q.paidTime, startTime) + samplingShareDivisor*min(q.loop.Now()-startTime, maxSampleDuration)
	}
}
