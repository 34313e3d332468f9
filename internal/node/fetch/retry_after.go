package fetch

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// minRetryAfter distinguishes a header that asks for no delay from an absent one.
const minRetryAfter = time.Microsecond

// parseRetryAfter returns the delay that the header Retry-After asks for, or zero if it is absent or malformed.
// A date counts from the header Date if there is one, so that the service's clock need not agree with this node's.
func parseRetryAfter(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	seconds, err := strconv.ParseUint(text, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return min(max(time.Duration(seconds)*time.Second, minRetryAfter), limits.MaxDuration)
	}
	retryTime, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return min(max(retryTime.Sub(now), minRetryAfter), limits.MaxDuration)
}
