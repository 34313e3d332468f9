package workerpool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// maxStartAttempts bounds the starts of one worker while its process is killed from outside.
const maxStartAttempts = 3

// addressSpaceCutBytes applies to every second attempt at a task. An allocation that just fits the worker's address space
// leaves no room for its metadata, and the runtime then prints no size, as if the machine were short of memory.
const addressSpaceCutBytes = 256 << 20

var errRemoved = errors.New("the pool stopped it")

// worker is the pool's view of one subprocess. A goroutine per worker starts the process, reads its
// frames and reports its end.
type worker struct {
	executable *executable
	tier       tier
	settings   protocol.Settings
	kill       context.CancelCauseFunc

	hasLowPriority bool
	// process is nil until the manifest has arrived.
	process *process
	job     *job
	// transactionIDs has those whose executions a retained worker may have cached, and waitingJobs their tasks that wait
	// for the end of job. isReused is set from the second job on.
	transactionIDs map[string]bool
	waitingJobs    []*job
	isReused       bool
	// usedTime is the result of process.getUsedTime at the last result.
	usedTime time.Duration
	// silentTime is the time since the last frame in either direction.
	silentTime time.Duration
	// removed means that the pool ignores all further events of the worker.
	removed bool
}

func (w *worker) isReady() bool { return w.process != nil }

// minMeasuredTime exceeds the fixed cost of a batch, and that of a garbage collection.
const minMeasuredTime = 4 * time.Millisecond

// measureTaskTime returns programpb.TaskResult.WorkerTime for the resultCount results that have just arrived.
func (w *worker) measureTaskTime(resultCount int) time.Duration {
	if resultCount == 0 {
		return 0
	}
	elapsed := w.process.getUsedTime() - w.usedTime
	w.usedTime += elapsed
	if elapsed < minMeasuredTime {
		return 0
	}
	return elapsed / time.Duration(resultCount)
}

func (w *worker) sendJob() {
	if !measuresCPUTime {
		w.usedTime = w.process.getUsedTime()
	}
	w.silentTime = 0
	w.process.writeFrame(w.job.frame)
}

// startWorkerLocked starts an isolated worker for isolatedJob, or a shared worker if it is nil.
func (p *Pool) startWorkerLocked(e *executable, isolatedJob *job) *worker {
	ctx, kill := context.WithCancelCause(context.Background())
	w := &worker{executable: e, job: isolatedJob, kill: kill}
	if isolatedJob != nil {
		w.tier = isolatedJob.tier
	}
	w.settings = p.config.getSettings(w.tier == tierSuspect)
	w.settings.TimeLimit = max(w.settings.TimeLimit, e.batchTimeLimit)
	if w.tier != tierShared {
		w.settings.AddressSpaceCutBytes = int64(isolatedJob.attemptCount%2) * addressSpaceCutBytes
	}
	w.hasLowPriority = p.isSurplusLocked(w)
	p.listWorkerLocked(w)
	p.processes.Add(1)
	go p.runWorker(ctx, w)
	return w
}

func (p *Pool) removeWorkerLocked(w *worker) {
	w.removed = true
	w.kill(errRemoved)
	p.retainedWorkers = slices.DeleteFunc(p.retainedWorkers, func(other *worker) bool { return other == w })
	p.unlistWorkerLocked(w)
}

func (p *Pool) listWorkerLocked(w *worker) {
	workers, workerCount := p.getWorkerListLocked(w)
	*workers = append(*workers, w)
	*workerCount++
}

func (p *Pool) unlistWorkerLocked(w *worker) {
	workers, workerCount := p.getWorkerListLocked(w)
	*workers = slices.DeleteFunc(*workers, func(other *worker) bool { return other == w })
	*workerCount--
	for _, j := range slices.Backward(w.waitingJobs) {
		p.isolationQueues[j.tier].addJob(j, true)
	}
	w.waitingJobs = nil
}

// getWorkerListLocked returns the list that w belongs in, and the pool's count of such workers.
func (p *Pool) getWorkerListLocked(w *worker) (*[]*worker, *int) {
	if w.tier != tierShared {
		return &w.executable.isolatedWorkers, &p.workerCounts[w.tier]
	}
	return &w.executable.sharedWorkers, &p.workerCounts[tierShared]
}

func (p *Pool) runWorker(ctx context.Context, w *worker) {
	child, manifest, err := p.startProcess(ctx, w)
	if err != nil {
		p.processes.Done()
		p.handleStartFailure(w, err)
		return
	}
	go func() { // Close must not depend on this goroutine, which may be waiting in Post.
		<-child.exited
		p.processes.Done()
	}()
	if w.hasLowPriority {
		child.lowerPriority()
	}
	p.handleManifest(w, child, manifest)
	failure, err := p.readResults(w, child)
	exit := child.waitForExit(failure, err)
	if exit.failure != nil && child.isInLookAhead {
		exit.failure.FailureMessage += programtext.LookAheadSuffix
	}
	p.handleExit(w, exit)
}

// startProcess starts the process of w and reads its manifest.
func (p *Pool) startProcess(ctx context.Context, w *worker) (*process, *programpb.Manifest, error) {
	path := w.executable.path
	if verify := p.config.VerifyExecutable; verify != nil {
		if err := verify(path); err != nil {
			return nil, nil, err
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		child, err := spawnProcess(ctx, path, w.settings, p.config.Logger)
		if err != nil {
			return nil, nil, err
		}
		manifest, err := child.readManifest()
		if err == nil {
			return child, manifest, nil
		}
		exit := child.waitForExit(nil, err)
		if !exit.killedFromOutside || attemptCount == maxStartAttempts {
			return nil, nil, child.explainMissingManifest(exit)
		}
	}
}

// readResults returns the failure that the worker reported, or the error that ended its frames.
func (p *Pool) readResults(w *worker, child *process) (*programpb.TaskResult, error) {
	for {
		kind, body, err := protocol.ReadFrame(child.responses, nil)
		if err != nil {
			return nil, err
		}
		switch kind {
		case protocol.KindResults:
			results, err := decodeResults(body)
			if err == nil {
				child.isInLookAhead = child.isInLookAhead && len(results) == 0
				err = p.handleResults(w, results)
			}
			if err != nil {
				return nil, err
			}
		case protocol.KindLookAhead:
			child.isInLookAhead = true
		case protocol.KindFailure:
			failure := &programpb.TaskResult{}
			if err := failure.UnmarshalVT(body); err != nil {
				return nil, err
			}
			return failure, nil
		default:
			return nil, fmt.Errorf("it wrote a frame of the unexpected kind %d", kind)
		}
	}
}

func (p *Pool) handleStartFailure(w *worker, err error) {
	p.mutex.Lock()
	defer p.unlockAndPost()
	if w.removed {
		return
	}
	e := w.executable
	p.config.OnWorkerFailure()
	p.config.Logger.Warn("a worker did not start", "executable", e.path, "error", err)
	p.removeWorkerLocked(w)
	e.lastStartFailure = time.Now()
	if w.tier != tierShared {
		p.failIsolatedJobLocked(w.job, err)
		p.dispatchIsolatedLocked()
	} else if len(e.sharedWorkers) == 0 {
		p.failWaitingCallsLocked(e, err)
		if e.manifest == nil && !e.isExpensive {
			delete(p.executables, e.executableKey)
		}
	}
}

func (p *Pool) handleManifest(w *worker, child *process, manifest *programpb.Manifest) {
	p.mutex.Lock()
	defer p.unlockAndPost()
	if w.removed {
		return
	}
	w.process, w.silentTime = child, 0
	w.usedTime = child.getUsedTime()
	if w.tier != tierShared {
		w.sendJob()
		return
	}
	w.executable.manifest = manifest
	p.answerDescribersLocked(w.executable, nil)
	p.dispatchSharedLocked(w.executable)
}

func (p *Pool) handleResults(w *worker, results []programpb.TaskResult) error {
	p.mutex.Lock()
	defer p.unlockAndPost()
	if w.removed {
		return nil
	}
	j := w.job
	if j == nil || len(results) > j.taskCount-j.answeredCount {
		return errors.New("it wrote more results than it had tasks")
	}
	w.silentTime = 0
	workerTime := w.measureTaskTime(len(results))
	for index := range results {
		results[index].WorkerTime = uint32(workerTime.Microseconds())
		j.addResult(&results[index])
	}
	p.deliverResultsLocked(j.batch)
	if j.answeredCount < j.taskCount {
		return nil
	}
	w.job = nil
	if w.tier == tierShared && w.process.pendingWriteCount.Load() == 0 {
		p.frames.Put(new(j.frame))
	}
	if w.tier != tierShared {
		p.recordIsolatedTimeLocked(w.executable, workerTime)
		if !p.retainWorkerLocked(w, j, &results[len(results)-1]) {
			p.removeWorkerLocked(w)
		}
		p.dispatchIsolatedLocked()
	} else {
		p.dispatchSharedLocked(w.executable)
	}
	return nil
}

func (p *Pool) handleExit(w *worker, exit exitReport) {
	p.mutex.Lock()
	defer p.unlockAndPost()
	p.stopRetainedLocked(func(retained *worker) bool { return retained == w })
	if w.removed {
		return
	}
	p.config.OnWorkerFailure()
	// A task that exhausts its worker is logged once it has been isolated.
	level := slog.LevelDebug
	if exit.killedFromOutside {
		level = slog.LevelWarn
	}
	p.config.Logger.Log(context.Background(), level, "a worker ended", "executable", w.executable.path, "isolated", w.tier != tierShared, "cause", exit.description)
	p.removeWorkerLocked(w)
	if w.isReused {
		w.job.needsNewProcess = true // Only a new process can give a task a failure code.
		p.isolationQueues[w.tier].addJob(w.job, true)
	} else if w.job != nil && !w.job.batch.finished {
		p.recoverJobLocked(w.job, exit)
	}
	p.dispatchSharedLocked(w.executable)
	p.dispatchIsolatedLocked()
}
