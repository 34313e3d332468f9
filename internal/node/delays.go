package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/eventloop"
)

// maxDelayedMessages is the number of delayed messages at which the transport stops reading.
const maxDelayedMessages = 1 << 14

type deliverFunc = func(from platform.NodeID, channel platform.Channel, payload []byte, release func())

// delayMessages returns a deliverFunc that calls deliver after delay, in order, until ctx ends.
func delayMessages(ctx context.Context, delay time.Duration, deliver deliverFunc) deliverFunc {
	if delay <= 0 {
		return deliver
	}
	type delayedMessage struct {
		dueTime time.Time
		deliver func()
	}
	queue := make(chan delayedMessage, maxDelayedMessages)
	go func() {
		for {
			select {
			case message := <-queue:
				eventloop.Sleep(time.Until(message.dueTime))
				message.deliver()
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(from platform.NodeID, channel platform.Channel, payload []byte, release func()) {
		select {
		case queue <- delayedMessage{time.Now().Add(delay), func() { deliver(from, channel, payload, release) }}:
		case <-ctx.Done():
			release()
		}
	}
}

// delaySyncs returns a file system on which File.Sync takes delay longer than on next.
func delaySyncs(delay time.Duration, next platform.FileSystem) platform.FileSystem {
	if delay <= 0 {
		return next
	}
	return delayedFileSystem{next, delay}
}

type delayedFileSystem struct {
	platform.FileSystem
	delay time.Duration
}

func (s delayedFileSystem) Create(path string) (platform.File, error) {
	return s.wrapFile(s.FileSystem.Create(path))
}

func (s delayedFileSystem) Open(path string) (platform.File, error) {
	return s.wrapFile(s.FileSystem.Open(path))
}

func (s delayedFileSystem) wrapFile(file platform.File, err error) (platform.File, error) {
	if err != nil {
		return nil, err
	}
	return delayedFile{file, s.delay}, nil
}

type delayedFile struct {
	platform.File
	delay time.Duration
}

func (f delayedFile) Sync() error {
	defer eventloop.Sleep(f.delay)
	return f.File.Sync()
}
