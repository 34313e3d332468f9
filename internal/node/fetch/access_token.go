package fetch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
	"golang.org/x/sync/singleflight"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
)

const (
	// minTokenInterval is the least time between a token request and one that follows its failure or a status 401.
	minTokenInterval = time.Second
	// maxTokenLifetime also applies to a token without expires_in.
	maxTokenLifetime = 24 * time.Hour
	// A token is renewed in the background after renewalPercent of its lifetime, and not used after expiryPercent.
	renewalPercent, expiryPercent = 70, 90
	// maskedTokenCount is the number of recent tokens that are kept out of records. An idempotent service repeats the
	// reply to an earlier attempt, which may quote the token of that attempt.
	maskedTokenCount = 3
)

// tokenErrorCodes are those of RFC 6749, section 5.2. Any other text of a token service may quote the client secret.
var tokenErrorCodes = []string{
	"invalid_request", "invalid_client", "invalid_grant", "unauthorized_client", "unsupported_grant_type", "invalid_scope",
}

// accessToken is immutable, apart from isRejected.
type accessToken struct {
	// header is the value of Authorization.
	header                  string
	renewalTime, expiryTime time.Time
	// recentTokens ends with this token. secrets has them and those of the endpoint.
	recentTokens []string
	secrets      secrets
	// isRejected is set once the service has answered 401 to it.
	isRejected atomic.Bool
}

// tokenSource obtains the tokens of one endpoint with the OAuth 2.0 client credentials grant. It is safe for concurrent
// use. oauth2.ReuseTokenSource would block during a renewal, and keep a token that the service has revoked.
type tokenSource struct {
	endpoint *endpoint
	config   clientcredentials.Config
	client   *http.Client
	current  atomic.Pointer[accessToken]
	renewals singleflight.Group
	// isRenewing is set while a goroutine of findToken runs.
	isRenewing atomic.Bool
	// nextRequestTime is nil before the first request. lastErr is the result of the last one, and confined to renewals.
	nextRequestTime atomic.Pointer[time.Time]
	lastErr         error
}

func newTokenSource(e *endpoint) *tokenSource {
	settings := e.settings.OAuth2
	s := &tokenSource{endpoint: e, config: clientcredentials.Config{
		TokenURL: settings.TokenURL, ClientID: settings.ClientID, ClientSecret: e.settings.secrets.ClientSecret,
		Scopes: settings.Scopes, EndpointParams: url.Values{},
	}}
	for name, value := range settings.Parameters {
		s.config.EndpointParams.Set(name, value)
	}
	s.client = &http.Client{
		Timeout:       e.Timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			TLSClientConfig: e.target.tlsConfig.Clone(), DisableKeepAlives: true, TLSHandshakeTimeout: e.Timeout,
			DialContext: s.dialTokenService,
		},
	}
	return s
}

// dialTokenService needs its own timeout, because http.Transport lets a dial outlast its request.
func (s *tokenSource) dialTokenService(_ context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.endpoint.client.ctx, s.endpoint.Timeout)
	defer cancel()
	socket, err := s.endpoint.target.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return socket, nil
}

func (s *tokenSource) isRequestPermitted(now time.Time) bool {
	nextTime := s.nextRequestTime.Load()
	return nextTime == nil || !now.Before(*nextTime)
}

// findToken returns a usable token or nil, and does not block.
func (s *tokenSource) findToken() *accessToken {
	token, now := s.current.Load(), time.Now()
	if token == nil || token.isRejected.Load() || now.After(token.expiryTime) {
		return nil
	}
	if now.After(token.renewalTime) && s.isRequestPermitted(now) && s.isRenewing.CompareAndSwap(false, true) {
		s.endpoint.client.goroutines.Go(func() {
			_, _ = s.awaitToken() // The failure is reported once token has expired.
			s.isRenewing.Store(false)
		})
	}
	return token
}

// awaitToken returns the result of a new token request, or of the last one if that is too recent.
func (s *tokenSource) awaitToken() (*accessToken, error) {
	_, err, _ := s.renewals.Do("", func() (any, error) {
		if token := s.current.Load(); token != nil && !token.isRejected.Load() && time.Now().Before(token.renewalTime) {
			return nil, nil // It has arrived since findToken.
		}
		if s.isRequestPermitted(time.Now()) {
			s.lastErr = s.requestToken()
		}
		return nil, s.lastErr
	})
	return s.current.Load(), err
}

func (s *tokenSource) requestToken() error {
	startTime := time.Now()
	s.nextRequestTime.Store(new(startTime.Add(minTokenInterval)))
	issued, err := s.config.Token(context.WithValue(s.endpoint.client.ctx, oauth2.HTTPClient, s.client))
	if err != nil {
		return describeTokenError(err)
	}
	if !httprequest.IsHeaderValue(issued.AccessToken) || len(issued.AccessToken) > httprequest.MaxHeadBytes {
		return fmt.Errorf("the access token has a control character or more than %d bytes", httprequest.MaxHeadBytes)
	}
	lifetime := maxTokenLifetime
	if !issued.Expiry.IsZero() {
		lifetime = min(max(time.Until(issued.Expiry), time.Second), maxTokenLifetime)
	}
	token := &accessToken{
		header:      "Bearer " + issued.AccessToken,
		renewalTime: startTime.Add(lifetime / 100 * renewalPercent), expiryTime: startTime.Add(lifetime / 100 * expiryPercent),
	}
	if previous := s.current.Load(); previous != nil {
		token.recentTokens = previous.recentTokens[max(0, len(previous.recentTokens)+1-maskedTokenCount):]
	}
	token.recentTokens = append(slices.Clip(token.recentTokens), issued.AccessToken)
	token.secrets = s.endpoint.target.secrets.withCredentials(token.recentTokens...)
	s.current.Store(token)
	if token.renewalTime.Sub(startTime) < minTokenInterval {
		s.nextRequestTime.Store(&token.renewalTime)
	}
	return nil
}

// describeTokenError returns an error that may be recorded.
func describeTokenError(err error) error {
	refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case !isRefusal:
		return errors.New(describeError(err))
	case slices.Contains(tokenErrorCodes, refusal.ErrorCode):
		return fmt.Errorf("HTTP status %d with the error %s", refusal.Response.StatusCode, refusal.ErrorCode)
	}
	return fmt.Errorf("HTTP status %d", refusal.Response.StatusCode)
}
