package fetch

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// parseRetryAfter returns the delay that the header Retry-After asks for, or zero if it is absent or malformed.
// A date counts from the header Date if there is one, so that the service's clock need not agree with this node's.
func parseRetryAfter(header *fasthttp.ResponseHeader) time.Duration {
	text := string(header.Peek(fasthttp.HeaderRetryAfter))
	seconds, err := strconv.ParseUint(text, 10, 32)
	if err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, limits.MaxDuration)
	}
	retryTime, err := http.ParseTime(text)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(string(header.Peek(fasthttp.HeaderDate)))
	if err != nil {
		now = time.Now()
	}
	return min(max(retryTime.Sub(now), 0), limits.MaxDuration)
}
