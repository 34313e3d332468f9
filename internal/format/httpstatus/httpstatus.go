// Package httpstatus classifies the status of an endpoint's reply. The SDK uses it, so it must not import net/http.
package httpstatus

// The statuses that differ from the others of their class.
const (
	Accepted           = 202
	PartialContent     = 206
	Unauthorized       = 401
	RequestTimeout     = 408
	Conflict           = 409
	MisdirectedRequest = 421
	TooEarly           = 425
	TooManyRequests    = 429
)

// IsSuccess reports whether the service has processed the request.
func IsSuccess(status int) bool { return status/100 == 2 }

// IsTemporaryRefusal reports whether the service has not processed this attempt, and may accept a later one.
func IsTemporaryRefusal(status int) bool {
	return status == Unauthorized || status == MisdirectedRequest || status == TooEarly || status == TooManyRequests
}

// IsFinalRefusal reports whether a recorded status means that the service has rejected the last attempt. Records of
// earlier releases contain MisdirectedRequest and TooEarly, so its results must not change. A status for which all three
// functions return false leaves it open whether the attempt was processed.
func IsFinalRefusal(status int) bool {
	return status/100 == 4 && status != RequestTimeout && status != Unauthorized && status != TooManyRequests
}
