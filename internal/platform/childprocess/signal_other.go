//go:build !linux

package childprocess

import "os/exec"

// setParentDeathSignal does nothing, because only Linux has such a signal.
func setParentDeathSignal(*exec.Cmd) {}
