package endtoend

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestExceededLimitAbortsWithItsNameAndValue(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, "testdata/long", localcluster.Config{GroupCount: 2})
	// Each pair is a size just within the limit and one just beyond it.
	for _, test := range []struct {
		program                 string
		validSize, exceededSize int
		expectedPattern         string
	}{
		{"write-large", 17, 18, `effects.*\b108\d{4}\b.*MaxEffectBytes.* 1048576`},
		{"read-large", 17, 18, `record.*\b108\d{4}\b.*MaxRecordBytes.* 1048576`},
		{"return-text", 65_533, 65_534, `result.*\b65537\b.*MaxPayloadBytes.* 65536`},
		{"add", 10_000, 10_001, `effects.*\b10001\b.*MaxEffects.* 10000`},
		{"branch", 100, 101, `operations.*\b10001\b.*MaxOperations.* 10000`},
	} {
		if test.program == "write-large" {
			// The aborted run comes first here: the values of a valid run would fill its record.
			c.runTransaction("exceeded-"+test.program, test.program, test.exceededSize, "limit_exceeded")
		}
		c.runTransaction("valid-"+test.program, test.program, test.validSize, "")
		message := c.runTransaction("exceeded-"+test.program, test.program, test.exceededSize, "limit_exceeded").ErrorMessage
		if !regexp.MustCompile(test.expectedPattern).MatchString(message) {
			t.Errorf("%s: message %q does not match %q", test.program, message, test.expectedPattern)
		}
	}
	snapshot, err := c.client.Read(c.ctx, client.ReadKey{Counter: "counts", Key: "0"}, client.ReadKey{Map: "texts", Key: "17"})
	if err != nil || snapshot.Values[0].Amount != 1 || len(snapshot.Values[1].Value) > 0 {
		t.Fatalf("the snapshot is %+v with error %v, expected no effect of an aborted transaction", snapshot, err)
	}
}

func TestTransactionWithThousandSuspensionsSurvivesFailover(t *testing.T) {
	t.Parallel()
	c := startProgramCluster(t, "testdata/long", localcluster.Config{GroupCount: 1})
	receiver := client.StartRequest{ID: "receiver", Program: "receive", Input: 1000}
	c.startAll(receiver)
	c.runTransaction("send-receiver", "send", 999, "")
	c.killLeader(0)
	c.sendAll(client.Message{ID: "last", Name: "items", Key: []string{receiver.ID}})
	c.requireCode(c.waitForAll(receiver)[0], "")
}

// BenchmarkSuspensions times one transaction that reads a counter, receives a buffered message or locks a
// new map entry in each suspension.
func BenchmarkSuspensions(b *testing.B) {
	c := startProgramCluster(b, "testdata/long", localcluster.Config{GroupCount: 1})
	for _, program := range []string{"read", "receive", "lock"} {
		b.Run(program, func(b *testing.B) {
			c.runSizes(b, "suspension", []int{100, 1000}, func(c *programCluster, id string, size int) time.Duration {
				if program == "receive" {
					c.runTransaction("send-"+id, "send", size, "")
				}
				startTime := time.Now()
				c.runTransaction(id, program, size, "")
				return time.Since(startTime)
			})
		})
	}
}

// BenchmarkContendedLock times transactions that all increment one map entry.
func BenchmarkContendedLock(b *testing.B) {
	c := startProgramCluster(b, "testdata/long", localcluster.Config{GroupCount: 2})
	expectedTotal := 0
	c.runSizes(b, "transaction", []int{100, 1000}, func(c *programCluster, prefix string, size int) time.Duration {
		var starts []client.StartRequest
		for index := range size {
			starts = append(starts, client.StartRequest{ID: fmt.Sprint(prefix, index), Program: "increment", Input: 1})
		}
		startTime := time.Now()
		c.startAll(starts...)
		c.waitForAll(starts...)
		duration := time.Since(startTime)
		snapshot, err := c.client.Read(c.ctx, client.ReadKey{Map: "totals", Key: "shared"})
		testkit.RequireNoError(c, err)
		var total int
		expectedTotal += size
		if snapshot.Values[0].Value.Decode(&total) != nil || total != expectedTotal {
			c.Fatalf("the total is %d, expected %d", total, expectedTotal)
		}
		return duration
	})
}
