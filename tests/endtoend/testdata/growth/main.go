// Command growth serves a program that adds messages, transactions and history.
package main

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise"
)

var (
	documents = reprise.NewChannel[[]byte]("documents")
	reports   = reprise.NewChannel[[]byte]("reports")
	files     = reprise.NewMap[string, []byte]("files")
	scans     = reprise.NewEndpoint[string, []byte]("scans")
	notices   = reprise.NewTopic[[]byte]("notices")
)

// job has the calls of each stage, in their order. An empty key omits its call. The fetch follows Subscribe.
type job struct {
	Subscribe, Receive     []string
	Send, Report, Publish  string
	ByteCount, RepeatCount int
	ChildCount             int
	Fetches, Stores        bool
	Child                  *job
	Padding                []byte
	TTL                    time.Duration
}

// generateDocument returns incompressible bytes.
func generateDocument(seed string, byteCount int) []byte {
	hash := fnv.New64()
	hash.Write([]byte(seed))
	random, document := rand.NewPCG(hash.Sum64(), 0), make([]byte, byteCount)
	for index := range document {
		document[index] = byte(random.Uint64())
	}
	return document
}

func runJob(tx *reprise.Tx, j job) ([]byte, error) {
	for _, key := range j.Subscribe {
		notices.Key(key).Receive(tx)
	}
	if j.Fetches {
		if _, err := scans.Fetch(tx, tx.ID()); err != nil {
			return nil, err
		}
	}
	for _, key := range j.Receive {
		documents.Key(key).Receive(tx)
	}
	stageID := fmt.Sprint(tx.ID(), "/", tx.GetStage())
	document := generateDocument(stageID, j.ByteCount)
	if j.Stores {
		if err := files.Set(tx, stageID, document); err != nil {
			return nil, err
		}
		document = nil
	}
	if j.Send != "" {
		documents.Key(j.Send).Send(tx, document)
	}
	if j.Report != "" {
		reports.Key(j.Report).Send(tx, document)
	}
	if j.Publish != "" {
		notices.Key(j.Publish).Publish(tx, document, reprise.WithTTL(j.TTL))
	}
	for index := range j.ChildCount {
		tx.Start(reprise.StartRequest{ID: fmt.Sprint(tx.ID(), "-", tx.GetStage(), "-", index), Program: "job", Input: *j.Child})
	}
	if j.RepeatCount == 0 {
		return nil, nil
	}
	j.RepeatCount--
	return document, tx.Continue("job", j)
}

func main() { reprise.Serve(reprise.NewProgram("job", runJob)) }
