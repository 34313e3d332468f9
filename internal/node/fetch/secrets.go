package fetch

import (
	"encoding/base64"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// minMaskedBytes keeps values such as "1" or "json" from garbling error replies.
	minMaskedBytes = 6
	// minMaskedSegmentBytes does the same for the words of a path.
	minMaskedSegmentBytes = 16
)

// secrets keeps an endpoint's headers, path and query out of records. Services quote them in replies, as in
// "invalid key KEY" or "no route for /quote?key=KEY". It is immutable.
type secrets struct {
	// values are all header and query values and long path segments, longest first. They are masked in error replies.
	values []secretValue
	// credentials are the values that are certainly confidential. A 2xx reply cannot be masked, because
	// its signature and its meaning would change, so one that contains any of them is refused.
	credentials []secretValue
}

// newSecrets takes the secret headers.
func newSecrets(headers map[string]string, location *url.URL) secrets {
	var s secrets
	for _, value := range headers {
		value = textproto.TrimString(value) // As http.Header.Write sends it.
		// Services also quote the part after a scheme such as "Bearer", and the password of "Basic".
		lastWord := value[strings.LastIndexAny(value, " \t")+1:]
		s.addValues(true, value, lastWord)
		if decoded, err := base64.StdEncoding.DecodeString(lastWord); err == nil && strings.HasPrefix(strings.ToLower(value), "basic ") {
			_, password, _ := strings.Cut(string(decoded), ":")
			s.addValues(true, password)
		}
	}
	for parameter := range strings.SplitSeq(location.RawQuery, "&") {
		name, value, hasValue := strings.Cut(parameter, "=")
		if !hasValue {
			value = name
		}
		decoded, _ := url.QueryUnescape(value) // Without a valid encoding only the raw form can be quoted.
		s.addValues(topology.IsCredentialName(name), value, decoded)
	}
	for segment := range strings.SplitSeq(location.EscapedPath(), "/") {
		decoded, _ := url.PathUnescape(segment) // EscapedPath returns a valid encoding.
		if len(decoded) >= minMaskedSegmentBytes {
			s.addValues(false, decoded)
		}
	}
	return s.withCredentials()
}

// withCredentials returns a copy of s that also has credentials.
func (s secrets) withCredentials(credentials ...string) secrets {
	s.values, s.credentials = slices.Clone(s.values), slices.Clone(s.credentials)
	s.addValues(true, credentials...)
	slices.SortFunc(s.values, func(a, b secretValue) int { return len(b.literal) - len(a.literal) })
	return s
}

func (s *secrets) addValues(isCredential bool, values ...string) {
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		if len(value) >= minMaskedBytes {
			s.values = append(s.values, newSecretValue(value))
		}
		if isCredential && len(value) >= topology.MinSecretBytes {
			s.credentials = append(s.credentials, newSecretValue(value))
		}
	}
}

// filterReply returns reply without secrets. It masks the body and the headers in place.
func (s secrets) filterReply(reply platform.FetchResult) platform.FetchResult {
	if reply.HTTPStatus/100 != 2 {
		for _, value := range s.values {
			value.maskOccurrences(reply.Body)
			for index, line := range reply.Headers {
				masked := []byte(line)
				value.maskOccurrences(masked[strings.Index(line, " "):])
				reply.Headers[index] = string(masked)
			}
		}
	} else if slices.ContainsFunc(s.credentials, func(value secretValue) bool {
		return value.occursIn(reply.Body) || value.occursIn(reply.SignedBody) || value.occursIn([]byte(reply.Headers.String()))
	}) {
		return platform.FetchResult{
			Status: platform.FetchReplyHasSecret, HTTPStatus: reply.HTTPStatus,
			Detail: "the reply contains a credential of the endpoint and was discarded",
		}
	}
	return reply
}
