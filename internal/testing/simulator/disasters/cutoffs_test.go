package disasters

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

var publications = reprise.NewTopic[string]("publications")

// cutoffInput describes a Select with an Until. A Timeout other than zero adds an After.
type cutoffInput struct {
	Key     string
	IsTopic bool
	Cutoff  int64
	Timeout time.Duration
}

func receiveUntilCutoff(tx *reprise.Tx, input cutoffInput) (int, error) {
	cases := []reprise.Case{messages.Key(input.Key), reprise.Until(time.UnixMicro(input.Cutoff))}
	if input.IsTopic {
		cases[0] = publications.Key(input.Key)
	}
	if input.Timeout != 0 {
		cases = append(cases, reprise.After(input.Timeout))
	}
	if tx.Select(cases...) != 0 {
		return 0, errors.New("the wait for a message has timed out")
	}
	return 0, nil
}

// cutoffCase has times that count from the start of the wait.
type cutoffCase struct {
	name                                           string
	timeout, resumption, reconnection, expectedEnd time.Duration
}

const cutoffDelay = 10 * time.Minute

func TestCutoffBeforeTheResumptionSeparatesMessages(t *testing.T) {
	for _, test := range []cutoffCase{
		{"alone", 0, time.Minute, 0, cutoffDelay},
		{"passed at the resumption", 0, time.Hour, 0, time.Hour},
		{"group 1 resumes late", 0, time.Minute, 5 * time.Minute, cutoffDelay},
		{"later After", 11 * time.Minute, time.Minute, 0, cutoffDelay},
		{"earlier After", 9 * time.Minute, 5 * time.Minute, 0, 9 * time.Minute},
	} {
		for index := range 2 * groupCount * groupCount {
			isTopic, home, owner := index%2 == 1, index/2%groupCount, index/2/groupCount
			t.Run(fmt.Sprintf("%s, topic %t, home %d, owner %d", test.name, isTopic, home, owner), func(t *testing.T) {
				test.requireOutcome(t, isTopic, home, owner, test.expectedEnd-5*time.Second, committed)
				test.requireOutcome(t, isTopic, home, owner, test.expectedEnd+5*time.Second, abortcode.ProgramError)
			})
		}
	}
}

func (test cutoffCase) requireOutcome(t *testing.T, isTopic bool, home, owner int, sendDelay time.Duration, expected string) {
	c := newCluster(t, execution.NewRuntime(reprise.NewProgram("wait", receiveUntilCutoff)), newBank(true)).restoreCluster()
	id, key, startTime := findName("waiter", home), findName("key", owner), c.time
	advanceTo := func(delay time.Duration) { c.advanceTime(delay - time.Duration(c.time-startTime)*time.Microsecond) }
	c.startTransaction(id, "wait", cutoffInput{key, isTopic, startTime + cutoffDelay.Microseconds(), test.timeout}, 0)
	advanceTo(test.resumption)
	c.groups[1].isCutOff = test.reconnection != 0
	c.logResumption()
	advanceTo(test.reconnection)
	c.groups[1].isCutOff = false
	advanceTo(sendDelay)
	address := keyspace.NewAddress(keyspace.Channel, messages.GetName(), key)
	if isTopic {
		address = keyspace.NewAddress(keyspace.Topic, publications.GetName(), key)
	}
	content := &enginepb.MessageContent{Address: address, Id: "1", Payload: c.encodeValue("value")}
	c.groups[owner].next.Messages = []*enginepb.Message{{Content: content, Ttl: time.Hour.Microseconds(), Digest: make([]byte, 16)}}
	c.advanceTime(time.Second)
	c.requireOutcome(id, expected)
}
