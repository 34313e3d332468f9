// Package exchange passes values between the players of one population, which share no file system.
//
// Each function is collective: all players must call the same ones in the same order, each from one goroutine at a time.
package exchange

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// The options are valid, so the constructors return no error.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// Address identifies one message. From and To are the indexes of players.
type Address struct{ Round, From, To int }

// Transport carries each message once.
type Transport interface {
	// SendMessage does not wait for the receiver.
	SendMessage(ctx context.Context, address Address, content []byte) error
	// ReceiveMessage waits for the message.
	ReceiveMessage(ctx context.Context, address Address) ([]byte, error)
}

// Peers is one player's connection to all players. A nil Peers stands for a single player.
type Peers struct {
	shard     trace.Shard
	transport Transport
	round     int
}

// NewPeers returns the Peers of the player with the given shard.
func NewPeers(shard trace.Shard, transport Transport) *Peers {
	return &Peers{shard: shard, transport: transport}
}

// GetShard returns this player's index, and a positive count.
func (p *Peers) GetShard() trace.Shard {
	if p == nil {
		return trace.Shard{Count: 1}
	}
	return p.shard
}

// ExchangeRows sends outgoing[i] to player i, and returns the rows from player i at index i. It clears outgoing, which has one
// list per player. Row must suit package gob, which omits unexported fields and turns a pointer to zero into nil.
func ExchangeRows[Row any](ctx context.Context, peers *Peers, outgoing [][]Row) (incoming [][]Row, err error) {
	own := peers.GetShard()
	incoming = make([][]Row, own.Count)
	incoming[own.Index], outgoing[own.Index] = outgoing[own.Index], nil
	if own.Count == 1 {
		return incoming, nil
	}
	peers.round++
	transfers, ctx := errgroup.WithContext(ctx)
	for other := range own.Count {
		if other == own.Index {
			continue
		}
		transfers.Go(func() error {
			var encoded bytes.Buffer
			if err := gob.NewEncoder(&encoded).Encode(outgoing[other]); err != nil {
				return err
			}
			outgoing[other] = nil
			return peers.transport.SendMessage(ctx, Address{peers.round, own.Index, other}, encoder.EncodeAll(encoded.Bytes(), nil))
		})
		transfers.Go(func() error {
			content, err := peers.transport.ReceiveMessage(ctx, Address{peers.round, other, own.Index})
			if err == nil {
				content, err = decoder.DecodeAll(content, nil)
			}
			if err == nil {
				err = gob.NewDecoder(bytes.NewReader(content)).Decode(&incoming[other])
			}
			return err
		})
	}
	if err := transfers.Wait(); err != nil {
		return nil, fmt.Errorf("exchange results with the other players: %w", err)
	}
	return incoming, nil
}

// GatherAtAll returns the values of all players, by their indexes.
func GatherAtAll[Value any](ctx context.Context, peers *Peers, value Value) ([]Value, error) {
	incoming, err := ExchangeRows(ctx, peers, slices.Repeat([][]Value{{value}}, peers.GetShard().Count))
	return slices.Concat(incoming...), err
}

// GatherAtFirst is GatherAtAll for player 0. The others get no values.
func GatherAtFirst[Value any](ctx context.Context, peers *Peers, value Value) ([]Value, error) {
	outgoing := make([][]Value, peers.GetShard().Count)
	outgoing[0] = []Value{value}
	incoming, err := ExchangeRows(ctx, peers, outgoing)
	return slices.Concat(incoming...), err
}
