package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform/timerslack"
)

const (
	noDeduplicationFlag = "no-deduplication"
	// feedGCPercent is low because the feed's heap is mostly its log, which is large and has no pointers to mark.
	feedGCPercent = 25
	// feedBallastBytes count as heap but are never touched, so they use no memory. Without them, a burst of new
	// connections would cause continuous collections while the log is still small.
	feedBallastBytes = 1 << 30
)

// addFeedBehaviorFlags adds the flags for the behavior that no trace event changes.
func addFeedBehaviorFlags(flags *pflag.FlagSet, prefix string) *feed.Behavior {
	behavior := &feed.Behavior{}
	flags.BoolVar(&behavior.DisableDeduplication, prefix+noDeduplicationFlag, false, "draw a new price for every request, like an endpoint that is not idempotent")
	flags.Float64Var(&behavior.ForgePercent, prefix+"forge-percent", 0, "share of quotes that are signed with another key")
	flags.Float64Var(&behavior.ReplayPercent, prefix+"replay-percent", 0, "share of quotes that carry the signature of another request")
	return behavior
}

func newFeedCommand() *cobra.Command {
	var address, httpsAddress, encodedSeed string
	var latency time.Duration
	command := &cobra.Command{Use: "feed", Short: "Serve signed fuel prices and log every request", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&address, "listen", "127.0.0.1:7500", "`host:port` to listen on; anyone who reaches it can control the feed")
	flags.StringVar(&httpsAddress, "listen-https", "",
		"further `ip:port` to listen on, with TLS and a self-signed certificate")
	flags.StringVar(&encodedSeed, "key", "", "Ed25519 private key as 32 bytes in `base64` (default: a random key)")
	flags.Var(durationtext.NewFlag(&latency, trace.DefaultFeedLatency.ToDuration()), "latency", "time from a request to its reply")
	behavior := addFeedBehaviorFlags(flags, "")
	flags.Float64Var(&behavior.ErrorPercent, "error-percent", 0, "share of requests that fail")
	flags.IntVar(&behavior.ErrorStatus, "error-status", 503, "HTTP status of a request that fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		seed, err := base64.StdEncoding.DecodeString(encodedSeed)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		if encodedSeed == "" {
			seed = make([]byte, feed.SeedBytes)
			rand.Read(seed)
		}
		debug.SetGCPercent(feedGCPercent)
		defer runtime.KeepAlive(make([]byte, feedBallastBytes))
		behavior.Latency = trace.NewTime(latency)
		server, err := feed.NewServer(seed, *behavior)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		servers, ctx := errgroup.WithContext(command.Context())
		// The runtime's monitor thread would take a tenth of the feed's CPU time. A failure only costs that.
		go func() { _ = timerslack.RelaxMonitorThread(ctx) }()
		if httpsAddress != "" {
			serve, err := listenForHTTPS(server, httpsAddress)
			if err != nil {
				return fmt.Errorf("--listen-https: %w", err)
			}
			servers.Go(func() error { return serve(ctx) })
		}
		fmt.Fprintf(command.OutOrStdout(), runner.FeedAnnouncementFormat, listener.Addr(), server.GetPublicKey())
		servers.Go(func() error { return server.Serve(ctx, listener) })
		return servers.Wait()
	}
	return command
}

func listenForHTTPS(server *feed.Server, address string) (serve func(context.Context) error, err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return server.EnableHTTPS(listener)
}
