// Package retryafter reads the header Retry-After of an endpoint's reply, for nodes and for reprisetest.
package retryafter

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// MinDelay distinguishes a header that asks for no delay from an absent one.
const MinDelay = time.Microsecond

// ParseDelay returns the delay that the header Retry-After asks for, or zero if it is absent or malformed.
// A date counts from the header Date if there is one, so that the service's clock need not agree with this node's.
func ParseDelay(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	seconds, err := strconv.ParseUint(text, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return min(max(time.Duration(seconds)*time.Second, MinDelay), limits.MaxDuration)
	}
	retryTime, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(max(retryTime.Sub(now), MinDelay), limits.MaxDuration)
}
