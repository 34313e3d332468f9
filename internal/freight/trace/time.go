package trace

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// Time is a number of microseconds, usually since a trace's time 0. In JSON it is a number of
// milliseconds with up to three decimals.
type Time int64

// Units and special values of Time.
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
	// Never is later than every other Time, and small enough for sums not to overflow.
	Never Time = 1 << 60
)

// NewTime converts a duration, rounding toward zero.
func NewTime(duration time.Duration) Time { return Time(duration.Microseconds()) }

// ToDuration converts t, which must be below 292 years.
func (t Time) ToDuration() time.Duration { return time.Duration(t) * time.Microsecond }

// String returns the milliseconds with their unit, or "never".
func (t Time) String() string {
	if t >= Never {
		return "never"
	}
	return string(t.appendMilliseconds(nil)) + " ms"
}

func (t Time) appendMilliseconds(buffer []byte) []byte {
	if t%Millisecond == 0 {
		return strconv.AppendInt(buffer, int64(t/Millisecond), 10)
	}
	return strconv.AppendFloat(buffer, float64(t)/float64(Millisecond), 'f', -1, 64)
}

// MarshalJSONTo writes the milliseconds, or null for Never.
func (t Time) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if t >= Never {
		return encoder.WriteToken(jsontext.Null)
	}
	return encoder.WriteValue(t.appendMilliseconds(encoder.AvailableBuffer()))
}

// UnmarshalJSONFrom reads milliseconds. Null, and any number beyond the range of Time, is Never.
func (t *Time) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	if value.Kind() == 'n' {
		*t = Never
		return nil
	}
	milliseconds, err := strconv.ParseFloat(string(value), 64)
	if err != nil {
		return fmt.Errorf("%.40s is not a number of milliseconds", value)
	}
	*t = Time(math.Round(max(min(milliseconds*float64(Millisecond), float64(Never)), -float64(Never))))
	return nil
}
