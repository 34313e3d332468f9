package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Resize starts the nodes that groupCount groups need, and runs `reprise cluster resize` to its end. The nodes of
// drained groups keep running.
func (c *Cluster) Resize(ctx context.Context, groupCount int) (*reprisev1.Placement, error) {
	placement, err := c.runResizeCommand(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.StartGroups(ctx, groupCount+len(placement.ShardMap.GetRemovedGroups())); err != nil {
		return nil, err
	}
	return c.runResizeCommand(ctx, "--groups", strconv.Itoa(groupCount), "--topology", c.GetTopologyPath())
}

func (c *Cluster) runResizeCommand(ctx context.Context, arguments ...string) (*reprisev1.Placement, error) {
	command := exec.CommandContext(ctx, c.config.Binary, append([]string{"cluster", "resize", "--json"}, arguments...)...)
	var output, messages bytes.Buffer
	command.Stdout, command.Stderr = &output, &messages
	command.Env = append(os.Environ(), credentials.AddressVariable+"="+strings.Join(c.GetClientAddresses(), ","),
		credentials.CAVariable+"="+c.credentials.CAFile, credentials.TokenVariable+"="+c.credentials.Token, credentials.TokenFileVariable+"=")
	if err := childprocess.Run(command, nil); err != nil {
		return nil, fmt.Errorf("resize the cluster: %w: %s", cmp.Or(ctx.Err(), err), bytes.TrimSpace(messages.Bytes()[max(0, messages.Len()-maxResizeMessageBytes):]))
	}
	placement := new(reprisev1.Placement)
	return placement, protojson.Unmarshal(output.Bytes(), placement)
}

const maxResizeMessageBytes = 1000

// StartGroups extends the topology file to groupCount groups, and initializes and starts their nodes. They get no shard.
func (c *Cluster) StartGroups(ctx context.Context, groupCount int) error {
	c.resizeMutex.Lock()
	defer c.resizeMutex.Unlock()
	previous := c.members.Load()
	if groupCount <= len(previous.topology.Groups) {
		return nil
	}
	layout := previous.topology.GetLayout()
	layout.GroupCount = groupCount
	extended, err := c.extendMembers(previous, layout)
	if err == nil && c.config.Secure {
		err = credentials.IssueMissingNodes(c.GetCredentialsDirectory(), extended.topology, extended.topology.ListNodeIDs(), credentials.NodeOptions{})
	}
	if err == nil {
		err = topology.AppendGroups(c.GetTopologyPath(), extended.topology.Groups[len(previous.topology.Groups):])
	}
	if err != nil {
		return err
	}
	added := extended.nodes[len(previous.nodes):]
	if err := errors.Join(mapConcurrently(added, func(node *node) error { return c.initializeNode(ctx, node.id, c.GetTopologyPath()) })...); err != nil {
		return err
	}
	c.members.Store(extended)
	return c.changeNodes(added, func(node *node) error {
		if _, isStarted := node.getProcess(); isStarted { // By Recover.
			return nil
		}
		return c.startNode(node)
	})
}
