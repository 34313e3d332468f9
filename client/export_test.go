package client

import "github.com/gendry-freight/reprise/internal/rpc"

// WithDialer makes the client open its connections with dial.
func WithDialer(dial rpc.DialFunc) Option { return func(c *config) { c.dial = dial } }
