package endtoend

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform/http2frames"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// goAwayBank processes every request. Like Node.js 20 after session.goaway(), it ends the connection of the first one
// with a GOAWAY that excludes its stream. It answers later ones with the status 402.
type goAwayBank struct{ requestCount atomic.Int32 }

func (b *goAwayBank) serveConnection(connection net.Conn) {
	defer connection.Close()
	writer, reader := http2frames.NewWriter(""), http2frames.NewReader(connection, 1<<20)
	_, err := io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
	for err == nil {
		_, _ = connection.Write(writer.TakeOutput(nil)) // The next read fails too.
		var frame http2.Frame
		frame, err = reader.ReadFrame()
		if data, isData := frame.(*http2.DataFrame); !isData || !data.StreamEnded() {
			continue
		}
		if b.requestCount.Add(1) == 1 {
			err = http2.NewFramer(connection, nil).WriteGoAway(0, http2.ErrCodeNo, nil)
			continue
		}
		writer.AddField(":status", "402")
		writer.WriteMessage(frame.Header().StreamID, nil)
	}
}

func startGoAwayBank(t *testing.T) (bank *goAwayBank, url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	bank = &goAwayBank{}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go bank.serveConnection(connection)
		}
	}()
	return bank, "http://" + listener.Addr().String()
}

func TestRequestBeyondAGoAwayMayHaveBeenProcessed(t *testing.T) {
	t.Parallel()
	onceBank, onceURL := startGoAwayBank(t)
	idempotentBank, idempotentURL := startGoAwayBank(t)
	c := startProgramCluster(t, fetchProgramPath, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"once":       {URL: onceURL, HTTP2: true, Timeout: topology.Duration(time.Minute)},
		"idempotent": {URL: idempotentURL, HTTP2: true, Idempotent: true, Timeout: topology.Duration(time.Minute)},
	}})
	c.startAll(newFetchCall("once", "once", 0), newFetchCall("idempotent", "idempotent", 0))
	c.checkFetchResult("once", "outcome_unknown")
	// The refusal of the idempotent repetition does not prove that the first attempt had no effect.
	c.checkFetchResult("idempotent", "outcome_unknown 402")
	if onceCount, idempotentCount := onceBank.requestCount.Load(), idempotentBank.requestCount.Load(); onceCount != 1 || idempotentCount != 2 {
		t.Errorf("the endpoints have got %d and %d requests, expected 1 and 2", onceCount, idempotentCount)
	}
}
