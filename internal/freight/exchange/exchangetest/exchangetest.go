// Package exchangetest runs several players in one process.
package exchangetest

import (
	"context"
	"sync"

	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// RunPlayers calls run concurrently for each of playerCount players, and waits for the calls.
func RunPlayers(playerCount int, run func(*exchange.Peers)) {
	var players sync.WaitGroup
	shared := &transport{}
	for index := range playerCount {
		players.Go(func() { run(exchange.NewPeers(trace.Shard{Index: index, Count: playerCount}, shared)) })
	}
	players.Wait()
}

type transport struct{ channels sync.Map }

func (t *transport) getChannel(address exchange.Address) chan []byte {
	channel, _ := t.channels.LoadOrStore(address, make(chan []byte, 1))
	return channel.(chan []byte)
}

func (t *transport) SendMessage(_ context.Context, address exchange.Address, content []byte) error {
	t.getChannel(address) <- content
	return nil
}

func (t *transport) ReceiveMessage(ctx context.Context, address exchange.Address) ([]byte, error) {
	select {
	case content := <-t.getChannel(address):
		return content, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
