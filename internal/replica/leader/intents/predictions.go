package intents

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// A predicted counter is needed until its transaction finishes, and at most for reuseTimeout.
type prediction struct {
	number      uint64
	counters    []*counter
	requestTime time.Duration
}

// PredictIntents executes t, whose record ends with a guessed choice, and requests the intents of the result.
func (r *Requester) PredictIntents(tasks *taskqueue.Queue, t *stateview.Transaction) {
	if len(r.owners) <= 1 || !r.State.MayRequestIntents {
		return
	}
	tasks.Add(t.Deployment, t.NewTask(), func(result *programpb.TaskResult) {
		if !r.State.MayRequestIntents || r.predictions[t.Number] != nil {
			return
		}
		p := &prediction{number: t.Number, requestTime: r.Loop.Now()}
		r.addresses = engine.PredictIntentAddresses(r.addresses[:0], r.State.ShardMap, r.Group, t.RemoteReservations, result.Step)
		for _, address := range r.addresses {
			if c := r.acquireCounter(address); c != nil {
				p.counters = append(p.counters, c)
			}
		}
		r.predictions[p.number] = p
		r.predictionQueue.Push(p)
	})
}

func (r *Requester) removePrediction(number uint64) {
	if p := r.predictions[number]; p != nil {
		for _, c := range p.counters {
			c.releaseCounter(max(c.releaseTime, p.requestTime))
		}
		delete(r.predictions, number)
	}
}

func (r *Requester) expirePredictions(now time.Duration) {
	for r.predictionQueue.Len() > 0 && now-r.predictionQueue.Peek().requestTime >= reuseTimeout {
		if p := r.predictionQueue.Pop(); r.predictions[p.number] == p {
			r.removePrediction(p.number)
		}
	}
}
