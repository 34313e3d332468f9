package routing

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// NameChecker distinguishes a counter or map without a value from a misspelled name. A name exists if a deployment
// of any group declares it, or if any group has data under it. It is safe for concurrent use.
type NameChecker struct {
	router *Router
	// existingNames has the keys of type objectName that a group has confirmed. Zero remains the right value of a
	// name whose deployments and data are deleted later, so nothing is evicted.
	existingNames sync.Map
}

// objectName has exactly one non-empty field.
type objectName struct{ counterName, mapName string }

// NewNameChecker requires a router without Config.Local.
func NewNameChecker(router *Router) *NameChecker { return &NameChecker{router: router} }

// CheckCounter fails with INVALID_ARGUMENT unless name is empty or a counter with that name exists.
func (c *NameChecker) CheckCounter(ctx context.Context, name string) error {
	if err := validation.CheckCounterName(name); err != nil {
		return err
	}
	if name == "" {
		return nil
	}
	return c.checkName(ctx, objectName{counterName: name})
}

// CheckMap is CheckCounter for a map.
func (c *NameChecker) CheckMap(ctx context.Context, name string) error {
	if err := validation.CheckMapName(name); err != nil {
		return err
	}
	if name == "" {
		return nil
	}
	return c.checkName(ctx, objectName{mapName: name})
}

// CheckRead is CheckCounter for the keys of a read. values are its results, and a stored one proves its name.
func (c *NameChecker) CheckRead(ctx context.Context, keys []*reprisev1.ReadKey, values []*reprisev1.ReadValue) error {
	isChecked := map[objectName]bool{}
	for index, key := range keys {
		name := objectName{key.Counter, key.Map}
		if values[index].Amount != 0 || values[index].Value != nil || isChecked[name] {
			continue
		}
		isChecked[name] = true
		err := c.checkName(ctx, name)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *NameChecker) isConfirmed(name objectName) bool {
	_, exists := c.existingNames.Load(name)
	return exists
}

// checkName needs one group to accept a name, and all groups to refuse it.
func (c *NameChecker) checkName(ctx context.Context, name objectName) error {
	if c.isConfirmed(name) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shardMap := c.router.GetShardMap()
	isUnsupported := make([]bool, shardMap.GetGroupCount())
	failures := CallAllGroups(shardMap, func(group int) error {
		exists, isSupported, err := c.findName(ctx, group, name)
		isUnsupported[group] = !isSupported
		if exists {
			// The copies keep the cache from retaining a whole request.
			c.existingNames.Store(objectName{strings.Clone(name.counterName), strings.Clone(name.mapName)}, struct{}{})
			cancel()
		}
		return err
	})
	switch err := cmp.Or(failures...); {
	case c.isConfirmed(name) || slices.Contains(isUnsupported, true):
		return nil
	case err != nil:
		return err
	case name.counterName != "":
		return newUnknownNameError("counter", name.counterName)
	}
	return newUnknownNameError("map", name.mapName)
}

// findName asks the leader of group. isSupported is false if that leader runs a release without FindName.
func (c *NameChecker) findName(ctx context.Context, group int, name objectName) (exists, isSupported bool, err error) {
	isSupported = true
	err = c.router.runCall(ctx, call{group: group, bypassesGateway: true, invoke: func(ctx context.Context, node Node, _ *attempt) error {
		var err error
		exists, err = node.FindName(ctx, &reprisev1.FindNameRequest{Counter: name.counterName, Map: name.mapName})
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			isSupported = false
			return nil
		}
		return err
	}})
	return exists, isSupported, err
}

func newUnknownNameError(kind, name string) error {
	return validation.NewError(kind,
		"no deployment declares a %s %q, and no key has a value under that name", kind, name)
}
