package socketloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func startPool(t *testing.T) *Pool {
	pool, err := NewPool(1)
	testkit.RequireNoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// startSocketTask runs body with one end of a connection. It returns the other end, and the result of body.
func startSocketTask(t *testing.T, pool *Pool, body func(*Task, *Socket) error) (*net.TCPConn, <-chan error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testkit.RequireNoError(t, err)
	peer, err := listener.AcceptTCP()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { peer.Close() })
	results := make(chan error, 1)
	pool.StartTask(func(task *Task) {
		socket := NewSocket(dialed)
		defer socket.Close()
		err := socket.AttachTo(task)
		if err == nil {
			err = body(task, socket)
		}
		results <- err
	})
	return peer, results
}

func echoInput(_ *Task, socket *Socket) error {
	_, err := io.Copy(socket, socket)
	return err
}

func writeUntilError(_ *Task, socket *Socket) error {
	_, err := io.Copy(socket, rand.Reader)
	return err
}

func expectError(t *testing.T, results <-chan error, expected error) {
	t.Helper()
	if err := testkit.Receive(t, results); !errors.Is(err, expected) {
		t.Errorf("error = %v, expected %v", err, expected)
	}
}

func TestEchoBeyondTheSocketBuffers(t *testing.T) {
	peer, results := startSocketTask(t, startPool(t), echoInput)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		_, _ = peer.Write(sent)
		_ = peer.CloseWrite()
	}()
	time.Sleep(50 * time.Millisecond) // The task's send buffer fills.
	if received, err := io.ReadAll(peer); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes and the error %v, expected the %d that were sent", len(received), err, len(sent))
	}
	expectError(t, results, nil)
}

func TestEndOfStreamInTheSameEventAsDataIsRead(t *testing.T) {
	peerClosed := make(chan struct{})
	peer, results := startSocketTask(t, startPool(t), func(task *Task, socket *Socket) error {
		<-peerClosed // This blocks the loop, so that the kernel merges the events.
		return echoInput(task, socket)
	})
	_, _ = peer.Write([]byte("data"))
	_ = peer.CloseWrite()
	close(peerClosed)
	expectError(t, results, nil)
}

func TestWaitsEndWithTheirCause(t *testing.T) {
	for name, wait := range map[string]func(*Task, *Socket) error{"read": echoInput, "write": writeUntilError} {
		t.Run(name, func(t *testing.T) {
			pool := startPool(t)
			_, untilClose := startSocketTask(t, pool, wait)
			peer, untilReset := startSocketTask(t, pool, wait)
			_, untilDeadline := startSocketTask(t, pool, func(task *Task, socket *Socket) error {
				return errors.Join(socket.SetDeadline(time.Now().Add(100*time.Millisecond)), wait(task, socket))
			})
			expectError(t, untilDeadline, os.ErrDeadlineExceeded)
			testkit.RequireNoError(t, errors.Join(peer.SetLinger(0), peer.Close()))
			if err := testkit.Receive(t, untilReset); !errors.As(err, new(syscall.Errno)) {
				t.Errorf("error = %v, expected that of a reset", err)
			}
			pool.Close()
			expectError(t, untilClose, net.ErrClosed)
		})
	}
}

func TestEarlierSleepIsNotDelayedByALaterOne(t *testing.T) {
	pool, endedDelays := startPool(t), make(chan time.Duration, 3)
	for _, delay := range []time.Duration{time.Hour, 20 * time.Millisecond, time.Millisecond} {
		endTime := time.Now().Add(delay)
		pool.StartTask(func(task *Task) {
			task.SleepUntil(endTime)
			endedDelays <- delay
		})
		if delay < time.Hour && (testkit.Receive(t, endedDelays) != delay || time.Now().Before(endTime)) {
			t.Errorf("a sleep ended before %v had passed", delay)
		}
	}
}

func TestLoopContinuesDuringABlockingFunction(t *testing.T) {
	pool, release, results := startPool(t), make(chan struct{}), make(chan error, 1)
	pool.StartTask(func(task *Task) {
		task.RunBlocking(func() { <-release })
		results <- nil
	})
	pool.StartTask(func(*Task) { close(release) })
	expectError(t, results, nil)
}

func TestItemsOfOneRoundFormOneBatch(t *testing.T) {
	pool := startPool(t)
	var batchLengths []int
	batcher := NewBatcher(pool, func(items []int) { batchLengths = append(batchLengths, len(items)) })
	pool.StartTask(func(task *Task) {
		batcher.AddItem(task, 1)
		batcher.AddItem(task, 2)
		task.RunBlocking(func() {})
		batcher.AddItem(task, 3)
	})
	pool.Close()
	if !slices.Equal(batchLengths, []int{2, 1}) {
		t.Errorf("the batches have the lengths %v, expected 2 and 1", batchLengths)
	}
}
