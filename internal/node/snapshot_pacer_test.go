package node

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestSnapshotPacerLimitsRateAlsoAfterSlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockBytes, maxError = 256 << 10, 10 * time.Millisecond
		writer, block := newSnapshotPacer(nil)(io.Discard), make([]byte, blockBytes)
		for range 2 {
			startTime := time.Now()
			for range snapshotBytesPerSecond / blockBytes {
				if count, err := writer.Write(block); count != blockBytes || err != nil {
					t.Fatalf("Write returns %d and %v, expected %d and nil", count, err, blockBytes)
				}
			}
			if elapsed := time.Since(startTime); (elapsed - time.Second).Abs() > maxError {
				t.Errorf("%d bytes took %v, expected 1s", snapshotBytesPerSecond, elapsed)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSnapshotPacerReturnsWriteError(t *testing.T) {
	writer := newSnapshotPacer(nil)(writerFunc(func([]byte) (int, error) { return 0, syscall.ENOSPC }))
	if _, err := writer.Write([]byte("data")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Write returns %v, expected %v", err, syscall.ENOSPC)
	}
}

// A disk that is slower than the limit never makes the writer sleep.
func TestSnapshotPacerFailsOnceStopped(t *testing.T) {
	for name, firstWriteBytes := range map[string]int{"without a delay": 1, "during a delay": 16 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var destination bytes.Buffer
				stopped := make(chan struct{})
				writer := newSnapshotPacer(stopped)(&destination)
				_, _ = writer.Write(make([]byte, firstWriteBytes))
				time.AfterFunc(2*time.Millisecond, func() { close(stopped) })
				if firstWriteBytes == 1 {
					<-stopped
				}
				if _, err := writer.Write([]byte("data")); !errors.Is(err, errReplicaStopped) || destination.Len() != firstWriteBytes {
					t.Errorf("Write returns %v after %d bytes, expected %v after %d", err, destination.Len(), errReplicaStopped, firstWriteBytes)
				}
			})
		})
	}
}
