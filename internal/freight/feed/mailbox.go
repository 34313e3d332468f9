package feed

// The feed relays the messages between players, because it is the one address besides the cluster's that all of them know.

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/url"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

const (
	// maxFragmentBytes is the limit of a request's body. A shorter fragment ends its message.
	maxFragmentBytes = limits.MaxPayloadBytes
	// A request waits for at most mailboxPollTimeout. The fragments of a run that has failed are deleted after fragmentRetention.
	mailboxPollTimeout = time.Second
	fragmentRetention  = 30 * time.Minute
	// mailboxKeyParameter is the query parameter that names a fragment.
	mailboxKeyParameter = "key"
)

// mailbox holds each fragment until it is taken. It is safe for concurrent use.
type mailbox struct {
	mutex     sync.Mutex
	slots     map[string]*mailboxSlot
	sweepTime time.Time
}

type mailboxSlot struct {
	fragment chan []byte
	useTime  time.Time
}

func (m *mailbox) ensureSlot(key string) chan []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.slots == nil {
		m.slots = map[string]*mailboxSlot{}
	}
	if now.Sub(m.sweepTime) > time.Minute {
		m.sweepTime = now
		maps.DeleteFunc(m.slots, func(_ string, slot *mailboxSlot) bool { return now.Sub(slot.useTime) > fragmentRetention })
	}
	if m.slots[key] == nil {
		m.slots[key] = &mailboxSlot{fragment: make(chan []byte, 1)}
	}
	m.slots[key].useTime = now
	return m.slots[key].fragment
}

func (m *mailbox) putFragment(key string, fragment []byte) error {
	select {
	case m.ensureSlot(key) <- bytes.Clone(fragment):
		return nil
	default:
		return fmt.Errorf("the mailbox already has the fragment %.100q", key)
	}
}

// takeFragment returns one byte, followed by the fragment. It returns nothing after mailboxPollTimeout.
func (m *mailbox) takeFragment(key string) []byte {
	select {
	case fragment := <-m.ensureSlot(key):
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.slots, key)
		return append([]byte{1}, fragment...)
	case <-time.After(mailboxPollTimeout):
		return nil
	}
}

func formatMailboxPath(path, key string, fragmentIndex int) string {
	return path + "?" + url.Values{mailboxKeyParameter: {fmt.Sprint(key, "/", fragmentIndex)}}.Encode()
}

// PutMessage stores content of any size for one call of TakeMessage with the same key.
func (c *Client) PutMessage(ctx context.Context, key string, content []byte) error {
	for index := 0; ; index++ {
		fragment := content[:min(len(content), maxFragmentBytes)]
		err := c.postBytes(ctx, formatMailboxPath(mailboxPutPath, key, index), fragment, new(bytes.Buffer))
		if err != nil || len(fragment) < maxFragmentBytes {
			return err
		}
		content = content[len(fragment):]
	}
}

// TakeMessage waits for the message with the given key, and deletes it from the feed.
func (c *Client) TakeMessage(ctx context.Context, key string) (content []byte, err error) {
	var reply bytes.Buffer
	for index := 0; ; reply.Reset() {
		if err := c.postBytes(ctx, formatMailboxPath(mailboxTakePath, key, index), nil, &reply); err != nil {
			return nil, err
		}
		if reply.Len() == 0 {
			continue
		}
		fragment := reply.Bytes()[1:]
		content, index = append(content, fragment...), index+1
		if len(fragment) < maxFragmentBytes {
			return content, nil
		}
	}
}
