package durationtext

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestParseAcceptsDaysAndFlagTextRoundTrips(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0": 0, "0d": 0, "30d": 720 * time.Hour, "1d12h": 36 * time.Hour, "1D12H": 36 * time.Hour, "+1.5d": 36 * time.Hour,
		"-1d12h": -36 * time.Hour, "-0d1s": -time.Second, "1d1h30m": 1530 * time.Minute, "250MS": 250 * time.Millisecond,
		"10µs": 10 * time.Microsecond, "720h0m0s": 720 * time.Hour, "106751d23h47m16.854775807s": math.MaxInt64,
	} {
		var actual time.Duration
		flag := NewFlag(&actual, time.Minute)
		if err := flag.Set(text); err != nil || actual != expected {
			t.Errorf("Set(%q) stores %v with error %v, expected %v", text, actual, err, expected)
		}
		if parsed, err := Parse(flag.String()); err != nil || parsed != expected {
			t.Errorf("Parse(%q) = %v, %v; expected %v", flag, parsed, err, expected)
		}
	}
}

func TestParseRefusesInvalidAmbiguousAndOverflowingText(t *testing.T) {
	for _, text := range []string{
		"", "d", ".d", "30", "1d12", "1d0", "1d-1h", "--1d", "1d1d", "12h1d", "1 d", "1day", "1.2.3d", "1e3d", "1w", "6M", "1d6M30s",
		"106752d", "213504d", "106751d23h47m16.854775808s", "99999999999999999999d",
	} {
		if actual, err := Parse(text); err == nil || !strings.Contains(err.Error(), strconv.Quote(text)) {
			t.Errorf("Parse(%q) = %v, %v; expected an error that quotes the text", text, actual, err)
		}
	}
}
