package simulator

import (
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

const (
	// A client repeats a request without a reply after requestTimeout. The earlier attempt may still run.
	requestTimeout = 700 * time.Millisecond
	// coordinatorTimeout is for requests that a replica itself retries for some seconds.
	coordinatorTimeout = 6 * time.Second
)

// clientState belongs to all clients. They reach every node in any partition, and pick any that claims to lead.
type clientState struct {
	// replyLossProbability drops replies to clients.
	replyLossProbability float64
	// pendingCount counts the requests and scheduled actions that Finish waits for.
	pendingCount int
	// queuedWrites holds the next batch of each group.
	queuedWrites [][]*Write
	// outcomes holds what the outcome streams have delivered, and outcomeCounts how many of each group.
	outcomes         map[string]*reprisev1.Transaction
	outcomeCounts    []int
	outcomeCallbacks map[string][]func(*reprisev1.Transaction)
	// lastOutcomeIDs is indexed by group.
	lastOutcomeIDs []string
}

func (c *Cluster) initializeClients() {
	c.clients = clientState{
		queuedWrites: make([][]*Write, len(c.groups)), outcomeCounts: make([]int, len(c.groups)),
		lastOutcomeIDs: make([]string, len(c.groups)),
		outcomes:       map[string]*reprisev1.Transaction{}, outcomeCallbacks: map[string][]func(*reprisev1.Transaction){},
	}
	for group := range c.groups {
		c.World.After(0, func() { c.followOutcomes(group, 0) })
	}
}

// Schedule runs action after delay. Finish waits for it.
func (c *Cluster) Schedule(delay time.Duration, action func()) {
	c.clients.pendingCount++
	c.World.After(delay, func() {
		c.clients.pendingCount--
		action()
	})
}

// drawTarget returns a node that claims to lead the group, which may be paused or deposed. It sometimes returns
// any node, and otherwise nil if there is none.
func (c *Cluster) drawTarget(group int) (target *Node) {
	if c.drawChance(0.05) {
		return drawElement(c.random, c.groups[group]...)
	}
	servingCount := 0
	for _, node := range c.groups[group] {
		if node.isServing() {
			servingCount++
			if c.random.IntN(servingCount) == 0 {
				target = node
			}
		}
	}
	return target
}

func (c *Cluster) drawLatency() time.Duration {
	return c.drawDuration(100*time.Microsecond, time.Millisecond)
}
func (c *Cluster) drawBackoff() time.Duration {
	return c.drawDuration(10*time.Millisecond, 150*time.Millisecond)
}

var errNoReply = reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node did not reply")

// replicaCall runs on a replica's loop, and calls reply once.
type replicaCall[T any] func(r *replica.Replica, reply func(T, *reprisev1.Error))

// callNode makes one attempt and calls done once, with errNoReply at the timeout. node may be nil.
func callNode[T any](
	c *Cluster, node *Node, timeout time.Duration, start replicaCall[T], done func(T, *reprisev1.Error),
) {
	callStage(c, node, platform.StageState, timeout, start, done)
}

// callStage is callNode for any stage.
func callStage[T any](
	c *Cluster, node *Node, stage platform.StageID, timeout time.Duration, start replicaCall[T],
	done func(T, *reprisev1.Error),
) {
	isDone := false
	finish := func(value T, err *reprisev1.Error) {
		if !isDone {
			isDone = true
			done(value, err)
		}
	}
	var zero T
	if node == nil || !node.IsRunning() {
		finish(zero, errNoReply)
		return
	}
	c.World.After(timeout, func() { finish(zero, errNoReply) })
	node.PostOn(stage, c.drawLatency(), func() {
		running := node.GetReplica()
		start(running, func(value T, err *reprisev1.Error) {
			if node.GetReplica() == running && !c.drawChance(c.clients.replyLossProbability) {
				c.World.After(c.drawLatency(), func() { finish(value, err) })
			}
		})
	})
}

// callUntilSuccess repeats a request until it has no error. Finish waits for it. done may be nil.
func callUntilSuccess[T any](
	c *Cluster, drawNode func() *Node, timeout time.Duration, start replicaCall[T], done func(T),
) {
	c.clients.pendingCount++
	callNode(c, drawNode(), timeout, start, func(value T, err *reprisev1.Error) {
		c.clients.pendingCount--
		if err != nil {
			c.Schedule(c.drawBackoff(), func() { callUntilSuccess(c, drawNode, timeout, start, done) })
		} else if done != nil {
			done(value)
		}
	})
}

// Read reads a snapshot through any nodes until it succeeds. done may be nil.
func (c *Cluster) Read(keys []*reprisev1.ReadKey, done func(*reprisev1.ReadResponse)) {
	drawNode := func() *Node { return drawElement(c.random, drawElement(c.random, c.groups...)...) }
	callUntilSuccess(c, drawNode, coordinatorTimeout, c.newRead(keys), done)
}

// ReadAt makes one attempt to read through node.
func (c *Cluster) ReadAt(node *Node, keys []*reprisev1.ReadKey, done func(*reprisev1.ReadResponse, *reprisev1.Error)) {
	callNode(c, node, coordinatorTimeout, c.newRead(keys), done)
}

func (c *Cluster) newRead(keys []*reprisev1.ReadKey) replicaCall[*reprisev1.ReadResponse] {
	return func(r *replica.Replica, reply func(*reprisev1.ReadResponse, *reprisev1.Error)) {
		checkResponse := c.Checker.BeginRead(keys)
		query := &reprisev1.ReadRequest{Keys: keys}
		replicaapi.ReadSnapshot(r, query, func(response *reprisev1.ReadResponse, err *reprisev1.Error) {
			if err == nil {
				checkResponse(response)
			}
			reply(response, err)
		})
	}
}

// Lookup looks up transactions whose home is group until it succeeds. done may be nil.
func (c *Cluster) Lookup(group int, ids []string, done func(*reprisev1.LookupResponse)) {
	callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, requestTimeout, c.newLookup(ids), done)
}

// lookUpAtHome is Lookup for a transaction whose shard may move.
func (c *Cluster) lookUpAtHome(id string) {
	drawNode := func() *Node { return c.drawTarget(c.drawOwner(keyspace.GetTransactionShard(id))) }
	callUntilSuccess(c, drawNode, requestTimeout, c.newLookup([]string{id}), nil)
}

// LookupAt makes one attempt to look up transactions at node.
func (c *Cluster) LookupAt(node *Node, ids []string, done func(*reprisev1.LookupResponse, *reprisev1.Error)) {
	callNode(c, node, coordinatorTimeout, c.newLookup(ids), done)
}

func (c *Cluster) newLookup(ids []string) replicaCall[*reprisev1.LookupResponse] {
	return func(r *replica.Replica, reply func(*reprisev1.LookupResponse, *reprisev1.Error)) {
		checkResponse := c.Checker.BeginLookup(ids)
		query := &reprisev1.LookupRequest{Ids: ids, IncludeAudit: true}
		replicaapi.LookUpTransactions(r, query, func(response *reprisev1.LookupResponse, err *reprisev1.Error) {
			if err == nil {
				checkResponse(response)
			}
			reply(response, err)
		})
	}
}

// Deploy starts to stage and activate a version from 1 to LatestVersion in every group.
func (c *Cluster) Deploy(version int) { c.deployVersion(version, nil) }

// deployVersion calls onActivation, unless it is nil, for each group.
func (c *Cluster) deployVersion(version int, onActivation func(group int)) {
	c.logEvent(fmt.Sprintf("deployment of version %d", version))
	for _, group := range c.Checker.GetShardMap().ListGroups() {
		drawNode := func() *Node { return c.drawTarget(group) }
		callUntilSuccess(c, drawNode, coordinatorTimeout, func(r *replica.Replica, reply func(*reprisev1.Deployment, *reprisev1.Error)) {
			replicaapi.StageDeployment(r, getExecutable(version), reply)
		}, func(staged *reprisev1.Deployment) {
			callUntilSuccess(c, drawNode, coordinatorTimeout, func(r *replica.Replica, reply func(*reprisev1.Deployment, *reprisev1.Error)) {
				replicaapi.ActivateDeployment(r, &reprisev1.ActivateDeploymentRequest{Id: staged.Id}, func(active *reprisev1.Deployment, err *reprisev1.Error) {
					if digest := sha256.Sum256(getExecutable(version)); err == nil {
						c.Checker.ObserveActivation(group, digest[:])
					}
					reply(active, err)
				})
			}, func(*reprisev1.Deployment) {
				if onActivation != nil {
					onActivation(group)
				}
			})
		})
	}
}

// GetOutcome returns the outcome of a transaction, with its audit, once the outcome stream has delivered it.
func (c *Cluster) GetOutcome(id string) *reprisev1.Transaction { return c.clients.outcomes[id] }

// OnOutcome calls callback when the outcome stream delivers the outcome of a transaction that is not yet known.
func (c *Cluster) OnOutcome(id string, callback func(*reprisev1.Transaction)) {
	c.clients.outcomeCallbacks[id] = append(c.clients.outcomeCallbacks[id], callback)
}

// followOutcomes reads a group's outcome stream for the whole run.
func (c *Cluster) followOutcomes(group int, cursor uint64) {
	callNode(c, c.drawTarget(group), requestTimeout, func(r *replica.Replica, reply func(*reprisev1.OutcomeBatch, *reprisev1.Error)) {
		handleBlocks := func(blocks []*historypb.Block, refusal *reprisev1.Error) {
			batch, err := replicaapi.ConvertBlocks(group, cursor, blocks)
			if err != nil {
				checker.Fail(checker.CheckReply, "the outcome stream of group %d fails: %v", group, err)
			}
			c.Checker.ObserveOutcomes(group, cursor, batch)
			// A client shares no memory with the replica.
			reply(proto.CloneOf(batch), refusal)
		}
		// Like a node, a current stream takes its next block from a subscription.
		if r.IsServing() && r.Outcomes.GetOutcomeCursor() <= cursor {
			r.Outcomes.SubscribeBlocks(&nextBlockSubscriber{cursor: cursor, done: handleBlocks}, func(uint64, *request.Error) {})
		} else {
			r.Outcomes.ReadOutcomes(cursor, true, replicaapi.ConvertError(handleBlocks))
		}
	}, func(batch *reprisev1.OutcomeBatch, err *reprisev1.Error) {
		if err != nil {
			c.World.After(c.drawBackoff(), func() { c.followOutcomes(group, cursor) })
			return
		}
		c.clients.outcomeCounts[group] += len(batch.Transactions)
		for _, outcome := range batch.Transactions {
			c.logDetail("outcome", "id", outcome.Id, "code", outcome.ErrorCode, "message", outcome.ErrorMessage, "timestamp", outcome.Timestamp)
			c.clients.outcomes[outcome.Id], c.clients.lastOutcomeIDs[group] = outcome, outcome.Id
			for _, callback := range c.clients.outcomeCallbacks[outcome.Id] {
				callback(outcome)
			}
		}
		c.followOutcomes(group, batch.Cursor)
	})
}

// nextBlockSubscriber is a leader.BlockSubscriber for the one block that follows cursor.
type nextBlockSubscriber struct {
	cursor uint64
	done   func([]*historypb.Block, *reprisev1.Error)
	block  *historypb.Block
}

func (s *nextBlockSubscriber) IsActive() bool { return s.block.GetSequence() <= s.cursor }

func (s *nextBlockSubscriber) ReceiveBlock(encodedBlock []byte) bool {
	s.block = &historypb.Block{}
	if err := s.block.UnmarshalVT(encodedBlock); err != nil {
		checker.Fail(checker.CheckReply, "a published block does not decode: %v", err)
	}
	return s.IsActive()
}

func (s *nextBlockSubscriber) EndSubscription() {
	if s.IsActive() {
		s.done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER, "the subscription has ended"))
	} else {
		s.done([]*historypb.Block{s.block}, nil)
	}
}
