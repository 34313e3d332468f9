package feed

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	controlTimeout      = 30 * time.Second
	barrierPollInterval = 50 * time.Millisecond
	clockProbeCount     = 20
)

// Client controls a feed. It is safe for concurrent use.
type Client struct {
	baseURL string
	http    http.Client
}

// NewClient returns a client for the feed at address, which is host:port or the feed's URL.
func NewClient(address string) *Client {
	address = strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(address, "http://"), QuotePath), "/")
	transport := &http.Transport{ResponseHeaderTimeout: controlTimeout, MaxIdleConnsPerHost: max(getLogReaderCount(), 2*trace.MaxShardCount)}
	return &Client{baseURL: "http://" + address, http: http.Client{Transport: transport}}
}

// Close closes idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// GetQuoteURL returns the URL for the endpoint's configuration.
func (c *Client) GetQuoteURL() string { return c.baseURL + QuotePath }

// GetStatus returns the feed's status.
func (c *Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.postForValue(ctx, statusPath, struct{}{}, &status)
	return status, err
}

// ChangeBehavior applies a feed event.
func (c *Client) ChangeBehavior(ctx context.Context, change trace.FeedChange) error {
	return c.postRequest(ctx, behaviorPath, change, io.Discard)
}

// WaitForShards blocks until every shard of a trace waits under the same name. It returns the same
// time on the feed's clock to all of them.
func (c *Client) WaitForShards(ctx context.Context, name string, shard trace.Shard) (trace.Time, error) {
	poll := barrierPoll{Name: name, Shard: shard, WaitID: rand.Text()}
	for {
		var openedAt trace.Time
		if err := c.postForValue(ctx, barrierPath, poll, &openedAt); err != nil || openedAt != trace.Never {
			return openedAt, err
		}
		time.Sleep(barrierPollInterval)
	}
}

// EstimateClock returns the local time at which the feed's clock was 0, and a bound on the error.
func (c *Client) EstimateClock(ctx context.Context) (epoch time.Time, uncertainty time.Duration, err error) {
	for probe := range clockProbeCount {
		sentAt := time.Now()
		status, err := c.GetStatus(ctx)
		if err != nil {
			return time.Time{}, 0, err
		}
		if halfTrip := time.Since(sentAt) / 2; probe == 0 || halfTrip < uncertainty {
			epoch, uncertainty = sentAt.Add(halfTrip-status.Now.ToDuration()), halfTrip
		}
	}
	return epoch, uncertainty, nil
}

func (c *Client) postForValue(ctx context.Context, path string, body, result any) error {
	var reply bytes.Buffer
	if err := c.postRequest(ctx, path, body, &reply); err != nil {
		return err
	}
	if err := json.Unmarshal(reply.Bytes(), result); err != nil {
		return fmt.Errorf("feed: reply from %s%s: %w", c.baseURL, path, err)
	}
	return nil
}

func (c *Client) postRequest(ctx context.Context, path string, body any, reply io.Writer) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return c.postBytes(ctx, path, encoded, reply)
}

func (c *Client) postBytes(ctx context.Context, path string, body []byte, reply io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("feed: %w", err)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("feed: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("feed: %s answered %s: %s", request.URL, response.Status, message)
	}
	_, err = io.Copy(reply, response.Body)
	return err
}
