package replica

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startMigratableReader registers the deployments 1 and 2, and starts a transaction on 1 that reads a lost value.
func (g *lossyGroup) startMigratableReader() (number uint64) {
	g.writeValues("lost", 10, 200)
	for index := range byte(2) {
		g.applyEntry(&enginepb.Entry{DeploymentChanges: []*enginepb.DeploymentChange{
			{Digest: bytes.Repeat([]byte{index}, 32), Manifest: &programpb.Manifest{}},
		}})
	}
	read := &programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: getOrderAddress("lost")}
	step := &enginepb.Step{Progress: wire.Encode(&programpb.Step{Operations: []*programpb.Operation{read}})}
	g.applyEntry(&enginepb.Entry{Starts: []*enginepb.Start{{Id: "reader", Deployment: 1, Step: step}}})
	number, _ = g.state.FindTransactionNumber("reader")
	return number
}

func (g *lossyGroup) logMigration(number uint64, record []byte) {
	g.applyEntry(&enginepb.Entry{Migrations: []*enginepb.Migration{{
		Transaction: number, Source: 1, Target: 2, RecordHash: g.state.FindTransaction(number).HashRecord(record), NeedsStep: true,
	}}})
}

func (g *lossyGroup) commitOnDeployment(number uint64, deployment uint32) {
	reader := g.state.FindTransaction(number)
	g.applyEntry(&enginepb.Entry{Steps: []*enginepb.Step{{
		Transaction: number, Deployment: deployment, RecordHash: reader.HashRecord(reader.Record),
		Progress: wire.Encode(&programpb.Step{Completion: wire.Encode(&programpb.Completion{Result: reader.Record})}),
	}}})
	g.decideTransaction(number)
}

func TestMigrationOfMisreadRecordIsReplayed(t *testing.T) {
	for _, readsOlderValue := range []bool{false, true} {
		g := newLossyGroup(t)
		g.data.readsOlderValue = readsOlderValue
		number := g.startMigratableReader()
		g.logMigration(number, nil) // It is stale.
		g.logMigration(number, g.state.FindTransaction(number).Record)
		g.commitOnDeployment(number, 2)
		g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
	}
}

func TestMigrationOfOutvotedLeaderIsVoidAfterRestart(t *testing.T) {
	g := newLossyGroup(t)
	g.data.isIntact = true
	number := g.startMigratableReader()
	g.logMigration(number, engine.AppendChoice(nil, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_READ}))
	g.term++
	g.commitOnDeployment(number, 1)
	if failure, _ := g.replayEntries(g.loadReplica(""), 0, len(g.log)).(error); !errors.Is(failure, platform.ErrDamagedMemory) {
		t.Fatalf("the first replay ends with %v, expected a restart", failure)
	}
	g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
}

// startOversizedReader reads the key "lost" more often than a record allows for largeValueBytes.
func (g *lossyGroup) startOversizedReader() (number uint64) {
	var reads []*programpb.Operation
	for id := range uint32(limits.MaxRecordBytes/largeValueBytes + 1) {
		reads = append(reads,
			&programpb.Operation{Id: id, Kind: programpb.OperationKind_OPERATION_KIND_READ, Address: getOrderAddress("lost")})
	}
	return g.startTransaction(reads...)
}

func TestReplayStopsIfOnlyRepairedRecordExceedsLimit(t *testing.T) {
	for _, hasFetch := range []bool{false, true} {
		g := newLossyGroup(t)
		g.writeValues("lost", 200, largeValueBytes)
		if number := g.startOversizedReader(); hasFetch {
			claim := &enginepb.FetchClaim{Transaction: number, Operation: g.state.FindTransaction(number).OperationCount}
			g.applyEntry(&enginepb.Entry{FetchClaims: []*enginepb.FetchClaim{claim}})
		} else {
			g.finishTransaction(number)
			g.decideTransaction(number)
		}
		func() {
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, "exceeds its limit") {
					t.Errorf("with hasFetch=%t the replay ends with %q, expected a stop", hasFetch, message)
				}
			}()
			state := g.loadReplica("").state
			for _, encoded := range g.log {
				var entry enginepb.Entry
				testkit.RequireNoError(t, engine.DecodeEntry(&entry, encoded))
				state.Apply(&entry)
			}
		}()
	}
}

func TestIntactRecordAboveLimitIsReplayed(t *testing.T) {
	g := newLossyGroup(t)
	g.data.isIntact = true
	g.writeValues("lost", 200, largeValueBytes)
	g.startOversizedReader()
	g.readValue("lost")
	g.requireEqualReplay(g.loadReplica(""), 0, len(g.log))
}
