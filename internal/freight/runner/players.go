package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	heartbeatInterval = time.Second
	// maxFailureBytes limits what the other players print of a failure.
	maxFailureBytes = 300
)

// feedTransport spreads the messages of a run over all feeds.
type feedTransport struct {
	feeds     []*feed.Client
	shard     trace.Shard
	startedAt trace.Time
}

func (t *feedTransport) locateMessage(address exchange.Address) (relay *feed.Client, key string) {
	return t.feeds[(address.From*(t.shard.Count+1)+address.To)%len(t.feeds)], fmt.Sprint(int64(t.startedAt), address)
}

func (t *feedTransport) SendMessage(ctx context.Context, address exchange.Address, content []byte) error {
	relay, key := t.locateMessage(address)
	return relay.PutMessage(ctx, key, content)
}

func (t *feedTransport) ReceiveMessage(ctx context.Context, address exchange.Address) ([]byte, error) {
	relay, key := t.locateMessage(address)
	return relay.TakeMessage(ctx, key)
}

// RunWithPeers calls run once all players of o.Shard have started, with options whose traces are parts of one population and are
// checked jointly. All players must pass the same flags. The context of run ends when another player fails or exits.
func (o Options) RunWithPeers(ctx context.Context, flags []string, run func(context.Context, Options) error) (err error) {
	if o.Shard.Count <= 1 {
		return run(ctx, o)
	}
	transport := &feedTransport{shard: o.Shard}
	for _, address := range o.FeedAddresses {
		transport.feeds = append(transport.feeds, feed.NewClient(address))
		defer transport.feeds[len(transport.feeds)-1].Close()
	}
	o.Logf("waiting until all %d players have started", o.Shard.Count)
	transport.startedAt, err = transport.feeds[0].WaitForShards(ctx, "started", o.Shard)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() { stop(transport.sendHeartbeats(ctx)) })
	o.peers = exchange.NewPeers(o.Shard, transport)
	err = transport.compareFlags(ctx, flags)
	if err == nil {
		err = run(ctx, o)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	stop(nil)
	heartbeats.Wait()
	transport.reportEnd(context.WithoutCancel(ctx), err)
	return err
}

// compareFlags uses only the first feed, because the lists of feeds may be what differs.
func (t *feedTransport) compareFlags(ctx context.Context, flags []string) error {
	firstFeed := *t
	firstFeed.feeds, firstFeed.startedAt = t.feeds[:1], -t.startedAt
	lists, err := exchange.GatherAtAll(ctx, exchange.NewPeers(t.shard, &firstFeed), flags)
	for index, list := range lists {
		if !slices.Equal(list, lists[0]) {
			return fmt.Errorf("the players need equal flags, but player 0 has %q and player %d has %q", omitShared(lists[0], list), index, omitShared(list, lists[0]))
		}
	}
	return err
}

func omitShared(flags, otherFlags []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(flags), func(flag string) bool { return slices.Contains(otherFlags, flag) }), " ")
}

// sendHeartbeats returns the first failure of a player, or nil when ctx ends.
func (t *feedTransport) sendHeartbeats(ctx context.Context) error {
	for contexttime.Sleep(ctx, heartbeatInterval) {
		// A feed that is gone fails the other requests too.
		failure, _ := t.feeds[0].SendHeartbeat(ctx, feed.Heartbeat{StartedAt: t.startedAt, Shard: t.shard})
		if failure != "" {
			return errors.New(failure)
		}
	}
	return nil
}

// reportEnd passes on no failure that all players have from their joint check, so that each can print it.
func (t *feedTransport) reportEnd(ctx context.Context, err error) {
	last := feed.Heartbeat{StartedAt: t.startedAt, Shard: t.shard, HasFinished: true}
	if _, isChecked := errors.AsType[*FailedRunError](err); err != nil && !isChecked {
		last.Failure = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxFailureBytes, err), "?")
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_, _ = t.feeds[0].SendHeartbeat(ctx, last) // Without it, the others time out.
}

// FailedRunError has the summary of a run that has not passed.
type FailedRunError struct {
	Description string
	Summary     *summary.Summary
}

func (e *FailedRunError) Error() string { return e.Description + " failed:\n" + e.Summary.FormatText() }

// gatherFailures returns the failure of the first player that has one, or nil.
func gatherFailures(ctx context.Context, peers *exchange.Peers, own error) (failure, err error) {
	if peers == nil {
		return own, nil
	}
	var text string
	if own != nil {
		text = fmt.Sprintf("player %v: %v", peers.GetShard(), own)
	}
	texts, err := exchange.GatherAtAll(ctx, peers, text)
	if position := slices.IndexFunc(texts, func(text string) bool { return text != "" }); position >= 0 {
		failure = errors.New(texts[position])
	}
	return failure, err
}

// broadcastSummary returns the summary of player 0, so that all players decide alike on their next trace.
func broadcastSummary(ctx context.Context, peers *exchange.Peers, own *summary.Summary) (*summary.Summary, error) {
	if peers == nil {
		return own, nil
	}
	encoded, err := summary.EncodeJSON(own)
	if err != nil {
		return nil, err
	}
	all, err := exchange.GatherAtAll(ctx, peers, encoded)
	if err != nil {
		return nil, err
	}
	first := &summary.Summary{}
	return first, json.Unmarshal(all[0], first)
}
