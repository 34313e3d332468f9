package bankcheck

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

// runCommand runs reprise against the cluster, and returns its standard output.
func (c *check) runCommand(input []byte, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(c.ctx, c.executable, arguments...)
	command.Env = []string{"REPRISE_ADDRESS=" + strings.Join(c.nodes.GetClientAddresses(), ",")}
	command.Stdin, command.Stderr = bytes.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("reprise %q: %w: %s", arguments, err, &errorOutput)
	}
	return output, err
}

// runOperator answers each held request from the bank's records, until ctx ends.
func (c *check) runOperator(ctx context.Context) {
	for contexttime.Sleep(ctx, 300*time.Millisecond) {
		var resolutions sync.WaitGroup
		for request, err := range c.client.ListUnresolvedRequests(ctx) {
			if err != nil && ctx.Err() == nil {
				c.Errorf("list the unresolved requests: %v", err)
			}
			if err == nil && request.IsHeld {
				resolutions.Go(func() { c.resolveHeldRequest(request) })
			}
		}
		resolutions.Wait()
	}
}

func (c *check) resolveHeldRequest(request client.UnresolvedRequest) {
	var transfer schema.Transfer
	if err := json.Unmarshal(request.Body, &transfer); err != nil {
		c.Errorf("the body of %+v: %v", request, err)
		return
	}
	resolution := newReplyResolution(transfer, request.Key, operatorIssuer)
	resolution.Attempt = request.Attempt
	if !c.bank.settleTransfer(transfer) {
		resolution.Action, resolution.Reply = client.ResolveFailed, nil
	}
	if c.tryResolution(resolution) {
		c.resolutionTimes.LoadOrStore(transfer.GetAccount(), time.Now())
		if c.tryResolution(newReplyResolution(transfer, request.Key, "replacement")) {
			c.Errorf("a second resolution of %+v was accepted", transfer)
		}
	}
}

// resolveAttemptInFlight tries to resolve some of the transfers that the bank is about to confirm. Only a new leader, which
// cannot know that the attempt continues, may accept that.
func (c *check) resolveAttemptInFlight(transfer schema.Transfer, key string, request *http.Request) {
	if transfer.Behavior != "confirm" || transfer.Index != 1 || c.hasFaults.Load() {
		return
	}
	if c.tryResolution(newReplyResolution(transfer, key, operatorIssuer)) && request.Context().Err() == nil && !c.hasFaults.Load() {
		c.Errorf("a resolution of %+v was accepted during its attempt", transfer)
	}
}

func newReplyResolution(transfer schema.Transfer, key, issuer string) client.Resolution {
	return client.Resolution{TransactionID: transfer.TransactionID, Key: key, Action: client.ResolveReply, Reply: encodeReceipt(transfer, issuer)}
}

// tryResolution reports whether resolution was accepted. A request that has ended since its listing refuses it.
func (c *check) tryResolution(resolution client.Resolution) bool {
	err := c.client.Resolve(c.ctx, resolution)
	if err != nil && !errors.Is(err, client.ErrFailedPrecondition) && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrOutcomeUnknown) {
		c.Errorf("resolve %+v: %v", resolution, err)
	}
	return err == nil
}
