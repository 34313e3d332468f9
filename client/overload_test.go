package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	modelCapacity    = 10_000
	modelMaxWait     = 50 * time.Millisecond
	modelRoundTrip   = time.Millisecond
	modelCommitDelay = 10 * time.Millisecond
)

// modelLeader serves modelCapacity starts per second in their order, and refuses those that would wait beyond modelMaxWait.
type modelLeader struct {
	scope request.Scope

	mutex sync.Mutex
	// idleTime is when the admitted starts will have been served.
	idleTime                      time.Time
	retryTimes                    map[string]time.Time
	admittedIDs                   []string
	refusalCount, earlyRetryCount int
}

func (m *modelLeader) submitStarts(_ context.Context, batch *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
	m.mutex.Lock()
	response, now, delay := new(reprisev1.SubmitResponse), time.Now(), modelRoundTrip
	for _, start := range batch.Starts {
		if now.Before(m.retryTimes[start.Id]) {
			m.earlyRetryCount++
		}
		result, wait := new(reprisev1.WriteResult), max(m.idleTime.Sub(now), 0)
		if wait > modelMaxWait {
			m.refusalCount++
			m.retryTimes[start.Id] = now.Add(wait / 4)
			result.Error = rpc.ToAPIError(request.NewOverloadError(m.scope, wait/4, "the expected wait is too long"))
		} else {
			m.admittedIDs = append(m.admittedIDs, start.Id)
			m.idleTime, delay = now.Add(wait+time.Second/modelCapacity), modelRoundTrip+wait+modelCommitDelay
		}
		response.Starts = append(response.Starts, result)
	}
	m.mutex.Unlock()
	time.Sleep(delay)
	return response, nil
}

func TestOverloadKeepsGoodputAndOrder(t *testing.T) {
	const offeredRate, writeCount = modelCapacity * 5 / 2, 10 * modelCapacity
	for _, test := range []struct {
		scope       request.Scope
		clientCount int
		// New writes do not know that they belong to the last two scopes, so most of them are refused once.
		maxRefusalsPerWrite float64
	}{
		{request.ScopeClass, 1, 0.2}, {request.ScopeProgram, 1, 0.2}, {request.ScopeClass, 25, 1},
		{request.ScopeDestination, 1, 1}, {request.ScopeWrite, 1, 1.5},
	} {
		t.Run(fmt.Sprintf("scope=%d/clients=%d", test.scope, test.clientCount), func(t *testing.T) {
			if testing.Short() && test.scope != request.ScopeDestination {
				t.Skip("each case takes about 10 s with the race detector")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, handlersByAddress := newInMemoryCluster(t, 1)
				leader := &modelLeader{scope: test.scope, retryTimes: map[string]time.Time{}}
				cluster.Groups[0].SetSubmitHook(leader.submitStarts)
				var connections []*client.Client
				for range test.clientCount {
					connections = append(connections, connectInMemory(t, handlersByAddress, cluster.Groups[0].Nodes[0].Address))
				}
				var unfinished sync.WaitGroup
				unfinished.Add(writeCount)
				startTime := time.Now()
				for index := range writeCount {
					time.Sleep(time.Until(startTime.Add((time.Duration(index) * time.Second / offeredRate).Truncate(time.Millisecond))))
					testkit.RequireNoError(t, connections[index%test.clientCount].StartAsync(t.Context(), newStart(strconv.Itoa(index)),
						func(client.WriteResult, error) { unfinished.Done() }))
				}
				unfinished.Wait()
				goodput := float64(len(leader.admittedIDs)) / time.Since(startTime).Seconds() / modelCapacity
				refusalsPerWrite, maxOvertakerCount := float64(leader.refusalCount)/writeCount, 0
				for position, id := range leader.admittedIDs {
					index, _ := strconv.Atoi(id)
					maxOvertakerCount = max(maxOvertakerCount, position-index)
				}
				t.Logf("goodput %.3f, %.3f refusals per write, overtaken by up to %d", goodput, refusalsPerWrite, maxOvertakerCount)
				if len(leader.admittedIDs) != writeCount || leader.earlyRetryCount > 0 {
					t.Errorf("%d of %d starts were admitted, and %d retries were early", len(leader.admittedIDs), writeCount, leader.earlyRetryCount)
				}
				if goodput < 0.9 || refusalsPerWrite >= test.maxRefusalsPerWrite {
					t.Errorf("expected a goodput of 0.9 and fewer than %v refusals per write", test.maxRefusalsPerWrite)
				}
				if test.maxRefusalsPerWrite < 1 && maxOvertakerCount > modelCapacity/4 {
					t.Errorf("expected no start to be overtaken by more than those of 250 ms")
				}
			})
		})
	}
}

func TestRefusedScopeDelaysNoOtherWrite(t *testing.T) {
	for _, scope := range []request.Scope{request.ScopeWrite, request.ScopeClass, request.ScopeProgram, request.ScopeDestination} {
		t.Run(fmt.Sprint("scope=", scope), func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
				var refusalCount atomic.Int64
				cluster.Groups[0].SetSubmitHook(func(_ context.Context, batch *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
					writes := rpc.FromSubmitRequest(batch)
					results := make([]request.WriteResult, len(writes))
					for index, write := range writes {
						if strings.HasPrefix(write.ID, "refused") {
							refusalCount.Add(1)
							results[index].Error = request.NewOverloadError(scope, time.Second, "congested")
						}
					}
					return rpc.ToSubmitResponse(writes, results), nil
				})
				const refusedCount = 5000
				for index := range refusedCount {
					enqueueStart(t, t.Context(), connection, newStart(fmt.Sprint("refused-", index)))
				}
				if scope != request.ScopeClass {
					go connection.Send(t.Context(), client.Message{ID: "refused", Name: "congested"})
				}
				time.Sleep(10 * time.Second)
				if count := refusalCount.Load(); count > 3*refusedCount {
					t.Errorf("%d writes were refused %d times", refusedCount, count)
				}
				requireSuccess := func(_ client.WriteResult, err error) { t.Helper(); testkit.RequireNoError(t, err) }
				ctx := newTimeoutContext(t, routing.MaxBatchDelay)
				requireSuccess(connection.Send(ctx, client.Message{ID: "m", Name: "proofs"}))
				requireSuccess(connection.Cancel(ctx, "c"))
				if scope != request.ScopeClass {
					requireSuccess(connection.Start(ctx, client.StartRequest{ID: "c", Program: "other"}))
				}
				_, err := connection.Start(ctx, newStart("same-program"))
				if scope == request.ScopeClass || scope == request.ScopeProgram {
					requireError(t, err, client.ErrOverloaded, "congested")
				} else {
					testkit.RequireNoError(t, err)
				}
			})
		})
	}
}

func TestUnavailableGroupGetsOnlyProbes(t *testing.T) {
	const writeCount, outageDuration = 20_000, 3 * time.Second
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		var failureCount atomic.Int64
		returnTime := time.Now().Add(outageDuration)
		cluster.Groups[0].SetSubmitHook(func(_ context.Context, batch *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
			results := make([]request.WriteResult, len(batch.Starts))
			if time.Now().Before(returnTime) {
				failureCount.Add(int64(len(results)))
				for index := range results {
					results[index].Error = request.NewError(request.Unavailable, "no majority")
				}
			}
			time.Sleep(modelCommitDelay)
			response := new(reprisev1.SubmitResponse)
			for _, result := range results {
				response.Starts = append(response.Starts, &reprisev1.WriteResult{Error: rpc.ToAPIError(result.Error)})
			}
			return response, nil
		})
		var unfinished sync.WaitGroup
		unfinished.Add(writeCount)
		for index := range writeCount {
			testkit.RequireNoError(t, connection.StartAsync(t.Context(), newStart(strconv.Itoa(index)), func(_ client.WriteResult, err error) {
				if err != nil {
					t.Errorf("start %d has failed: %v", index, err)
				}
				unfinished.Done()
			}))
		}
		unfinished.Wait()
		if count := failureCount.Load(); count == 0 || count > 2*writeCount {
			t.Errorf("%d attempts of %d writes have failed, expected 1 to %d", count, writeCount, 2*writeCount)
		}
		if delay := time.Since(returnTime); delay > 140*time.Millisecond {
			t.Errorf("the backlog ended %v after the outage, expected at most 140ms", delay)
		}
	})
}

func TestFirstRefusalOfAMessageOnlyHalvesTheWindow(t *testing.T) {
	const messagesPerMillisecond, answerDelay, refusalTime, duration = 5, 100 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		var hasRefused atomic.Bool
		startTime := time.Now()
		cluster.Groups[0].SetSubmitHook(func(_ context.Context, batch *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
			writes := rpc.FromSubmitRequest(batch)
			results := make([]request.WriteResult, len(writes))
			if time.Since(startTime) >= refusalTime && hasRefused.CompareAndSwap(false, true) {
				for index := range results {
					results[index].Error = request.NewOverloadError(request.ScopeProgram, time.Millisecond, "congested")
				}
			} else {
				time.Sleep(answerDelay)
			}
			return rpc.ToSubmitResponse(writes, results), nil
		})
		latencies := make([]time.Duration, messagesPerMillisecond*duration/time.Millisecond)
		var unfinished sync.WaitGroup
		unfinished.Add(len(latencies))
		for index := range latencies {
			sendTime := startTime.Add(time.Duration(index/messagesPerMillisecond) * time.Millisecond)
			time.Sleep(time.Until(sendTime))
			message := client.Message{ID: strconv.Itoa(index), Name: "proofs"}
			testkit.RequireNoError(t, connection.SendAsync(t.Context(), message, func(client.WriteResult, error) {
				latencies[index] = time.Since(sendTime)
				unfinished.Done()
			}))
		}
		unfinished.Wait()
		t.Logf("the longest latency is %v", slices.Max(latencies))
		if latency := slices.Max(latencies); latency > 3*answerDelay {
			t.Errorf("a message has taken %v after one refused batch, expected at most %v", latency, 3*answerDelay)
		}
	})
}
