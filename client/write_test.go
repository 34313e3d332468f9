package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type applyFunc = func(*reprisev1.SubmitRequest) *reprisev1.SubmitResponse

// blockSubmits makes the leader hold each Submit until release is called.
func blockSubmits(group *servertest.Group) (callCount *atomic.Int64, release func()) {
	callCount, released := new(atomic.Int64), make(chan struct{})
	group.SetSubmitHook(func(ctx context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
		callCount.Add(1)
		select {
		case <-released:
			return apply(request), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	return callCount, func() { close(released) }
}

// enqueueStart starts a transaction asynchronously and returns a channel for its error.
func enqueueStart(t *testing.T, ctx context.Context, connection *client.Client, request client.StartRequest) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	testkit.RequireNoError(t, connection.StartAsync(ctx, request, func(_ client.WriteResult, err error) { result <- err }))
	return result
}

func TestWritesAreBatchedWithinTheRequestLimits(t *testing.T) {
	for name, test := range map[string]struct{ writeCount, inputBytes int }{
		"many small": {3 * limits.MaxBatchItems, 1},
		"few large":  {300, limits.MaxPayloadBytes - 8},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
				callCount, release := blockSubmits(cluster.Groups[0])
				var results []<-chan error
				for index := range test.writeCount {
					results = append(results, enqueueStart(t, t.Context(), connection, client.StartRequest{
						ID: fmt.Sprint("c-", index), Program: servertest.Program, Input: make([]byte, test.inputBytes),
					}))
					// Small batches reach the in-flight limit early, so the queue grows beyond the limits of one request.
					time.Sleep(time.Second / time.Duration(test.writeCount))
				}
				testkit.WaitUntil(t, "several batches are in flight", func() bool { return callCount.Load() > 1 })
				release()
				for _, result := range results {
					testkit.RequireNoError(t, <-result)
				}
				if callCount.Load() > 50 {
					t.Errorf("%d writes took %d calls", test.writeCount, callCount.Load())
				}
			})
		})
	}
}

func TestLostAnswerIsRetriedWithTheSameID(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	group := cluster.Groups[0]
	group.Nodes[0].DropsResponses.Store(true)
	var result client.WriteResult
	finished := make(chan error)
	testkit.RequireNoError(t, connection.StartAsync(t.Context(), newStart("c"), func(actual client.WriteResult, err error) { result = actual; finished <- err }))
	testkit.WaitUntil(t, "the start is applied", func() bool { return group.GetStart("c") != nil })
	group.SetLeader(2)
	if err := <-finished; err != nil || !result.Duplicate {
		t.Errorf("got %v, %v", result, err)
	}
}

func TestRefusalAfterALostAnswerIsUnknown(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	cluster.Groups[0].Nodes[0].DropsResponses.Store(true)
	cluster.Groups[0].SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
		defer cluster.Groups[0].SetLeader(1)
		if cluster.Groups[0].GetStart("c") != nil {
			return nil, reprisev1.NewError(rpc.InvalidArgument, "the program was removed")
		}
		return apply(request), nil
	})
	_, err := connection.Start(t.Context(), newStart("c"))
	requireError(t, err, client.ErrOutcomeUnknown, "the program was removed")
}

func TestEndOfContextDistinguishesRefusedFromUnknown(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		callCount, release := blockSubmits(cluster.Groups[0])
		ctx, cancel := context.WithCancel(t.Context())
		blocking := make(chan error)
		go func() {
			_, err := connection.Start(ctx, newStart("blocking"))
			blocking <- err
		}()
		// The limit of 20 batches in flight keeps the last write in the queue.
		inFlight := []<-chan error{blocking}
		for index := int64(1); ; index++ {
			testkit.WaitUntil(t, "the batch has arrived", func() bool { return callCount.Load() >= index })
			if index == 20 {
				break
			}
			inFlight = append(inFlight, enqueueStart(t, ctx, connection, newStart(fmt.Sprint("c-", index))))
		}
		queued := enqueueStart(t, ctx, connection, newStart("queued"))
		cancel()
		for _, result := range inFlight {
			err := <-result
			requireError(t, err, client.ErrOutcomeUnknown, "group 0")
			if !errors.Is(err, context.Canceled) {
				t.Errorf("%v does not match the context's error", err)
			}
		}
		requireError(t, <-queued, client.ErrUnavailable, "not sent")
		release()
		if result, err := connection.Start(t.Context(), newStart("queued")); err != nil || result.Duplicate {
			t.Errorf("got %v, %v", result, err)
		}
	})
}

func TestPausedLeaderDelaysOnlyItsGroupUntilReplaced(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 2})
	group := cluster.Groups[0]
	group.Nodes[0].IsPaused.Store(true)
	// The attempt's own timeout is 10 s, so only a probe can end it in time.
	delayed := enqueueStart(t, newTimeoutContext(t, 9*time.Second), connection, newStart(cluster.NewID("c", 0)))
	_, err := connection.Start(t.Context(), newStart(cluster.NewID("c", 1)))
	testkit.RequireNoError(t, err)
	testkit.WaitUntil(t, "the paused leader has the request", func() bool { return group.Nodes[0].ActiveCallCount.Load() > 0 })
	group.Nodes[1].IsPaused.Store(true)
	group.SetLeader(3)
	testkit.RequireNoError(t, <-delayed)
}

func TestSlowLeaderIsNotRetried(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	callCount, release := blockSubmits(cluster.Groups[0])
	time.AfterFunc(2500*time.Millisecond, release)
	if _, err := connection.Start(t.Context(), newStart("c")); err != nil || callCount.Load() != 1 {
		t.Errorf("got %v after %d calls", err, callCount.Load())
	}
}

func TestRefusedStartsDoNotBlockMessages(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1}, client.WithQueueLimits(1, 1<<20))
	cluster.Groups[0].SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
		response := apply(&reprisev1.SubmitRequest{Sends: request.Sends})
		for range request.Starts {
			response.Starts = append(response.Starts, &reprisev1.WriteResult{Error: reprisev1.NewError(rpc.Overloaded, "too many open transactions")})
		}
		return response, nil
	})
	refused := enqueueStart(t, t.Context(), connection, newStart("c-1"))
	_, err := connection.Start(newTimeoutContext(t, 200*time.Millisecond), newStart("c-2"))
	requireError(t, err, client.ErrOverloaded, "the client's queue for group 0 has reached its limit of 1 writes")
	_, err = connection.Send(t.Context(), client.Message{ID: "m", Name: "proofs"})
	testkit.RequireNoError(t, err)

	time.AfterFunc(20*time.Millisecond, func() { cluster.Groups[0].SetSubmitHook(nil) })
	_, err = connection.Start(t.Context(), newStart("c-3"))
	testkit.RequireNoError(t, errors.Join(err, <-refused))
}

func TestFirstWriteToAGroupAfterCloseFails(t *testing.T) {
	_, connection := startCluster(t, servertest.Config{GroupCount: 1})
	connection.Close()
	_, err := connection.Start(t.Context(), newStart("c-1"))
	requireError(t, err, client.ErrUnavailable, "was not sent to group 0")
	if !errors.Is(err, client.ErrClosed) {
		t.Errorf("got %v; expected %v", err, client.ErrClosed)
	}
}

func TestCloseFinishesEveryCall(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1}, client.WithQueueLimits(100, 1), client.WithRefusalWhenFull())
	_, err := connection.Start(t.Context(), newStart("open"))
	testkit.RequireNoError(t, err)
	waitResult := make(chan error)
	go func() {
		_, err := connection.Wait(t.Context(), "open")
		waitResult <- err
	}()
	callCount, _ := blockSubmits(cluster.Groups[0])
	inFlight := enqueueStart(t, t.Context(), connection, newStart("c-1"))
	_, err = connection.Start(t.Context(), newStart("c-2"))
	requireError(t, err, client.ErrOverloaded, "or 1 bytes")
	testkit.WaitUntil(t, "the batch has arrived", func() bool { return callCount.Load() > 0 })

	connection.Close()
	if len(inFlight) != 1 {
		t.Fatal("Close returned before the callback")
	}
	_, lateErr := connection.Start(t.Context(), newStart("c-3"))
	for code, errs := range map[client.Code][]error{client.ErrOutcomeUnknown: {<-inFlight}, client.ErrUnavailable: {<-waitResult, lateErr}} {
		for _, err := range errs {
			if !errors.Is(err, code) || !errors.Is(err, client.ErrClosed) {
				t.Errorf("got %v; expected %s", err, code)
			}
		}
	}
}

// TestResultsMatchEffectsUnderFaults checks that each callback runs once, that an acknowledged write
// has taken effect, and that a refused one has not.
func TestResultsMatchEffectsUnderFaults(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 2}, client.WithQueueLimits(500, 1<<20))
	random := rand.New(rand.NewPCG(1, 2))
	var results sync.Map
	var callbacks sync.WaitGroup
	const roundCount, writesPerRound = 150, 40
	for round := range roundCount {
		group := cluster.Groups[random.IntN(2)]
		group.SetLeader(random.IntN(platform.GroupSize+2)%(platform.GroupSize+1) - 1)
		for _, node := range group.Nodes {
			node.DropsResponses.Store(random.IntN(8) == 0)
		}
		ctx := newTimeoutContext(t, time.Duration(random.IntN(40))*time.Millisecond)
		for index := range writesPerRound {
			id := fmt.Sprint("c-", round, "-", index)
			callback := func(_ client.WriteResult, err error) {
				if _, isRepeated := results.LoadOrStore(id, err); isRepeated {
					t.Errorf("the callback of %s ran twice", id)
				}
				callbacks.Done()
			}
			callbacks.Add(1)
			if index == 0 {
				go func() { callback(connection.Start(ctx, newStart(id))) }()
			} else if err := connection.StartAsync(ctx, newStart(id), callback); err != nil {
				callback(client.WriteResult{}, err)
			}
		}
		time.Sleep(3 * time.Millisecond)
	}
	callbacks.Wait()
	connection.Close()
	countsByCode := map[client.Code]int{}
	for id, result := range results.Range {
		isApplied, code := cluster.Groups[connection.GetHomeGroup(id.(string))].GetStart(id.(string)) != nil, client.Code("")
		if result != nil {
			code = result.(*client.Error).Code
		}
		countsByCode[code]++
		if code != client.ErrOutcomeUnknown && isApplied != (result == nil) {
			t.Errorf("%s: got %v, but applied is %t", id, result, isApplied)
		}
	}
	t.Logf("results by code: %v", countsByCode)
}

func TestWriteDoesNotWaitForTheAnswersToLargerBatches(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	callCount, release := blockSubmits(cluster.Groups[0])
	defer release()
	// From the fourth write on, too few are queued for the number in flight, and only the delay's end sends them.
	for index := range 6 {
		enqueueStart(t, t.Context(), connection, newStart(fmt.Sprint("c-", index)))
		testkit.WaitUntil(t, "the write is in flight", func() bool { return int(callCount.Load()) == index+1 })
	}
}
