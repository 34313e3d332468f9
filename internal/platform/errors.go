package platform

import "errors"

// ErrCorrupt is matched by errors that mean that stored data is damaged, as opposed to a disk that is
// full or failing. A replica that meets it discards its data and is rebuilt from its peers.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrUnsupportedFormat is matched by errors that mean that intact data was written by a newer release
// or belongs to another cluster or node. A node that meets it stops and leaves the data as it is.
var ErrUnsupportedFormat = errors.New("stored data cannot be used by this node")
