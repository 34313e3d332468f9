package server

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// access is what a route requires of its caller.
type access uint8

const (
	// accessAdminister is the zero value, so it also applies to every route that names no other.
	accessAdminister access = iota
	// accessInspect is for routes that change nothing, whatever their request contains.
	accessInspect
	accessBackup
	// accessScoped requires a valid token. The handler compares each request with the token's scopes.
	accessScoped
	// accessLongPoll is accessScoped for a call that must end with its token.
	accessLongPoll
	// accessStatus requires a valid token, accessMetrics also the scope metrics, and accessDiagnosis the scope
	// inspect. These three are served while the registry is not current, so that a cluster without a
	// majority can be diagnosed. Their routes change nothing.
	accessStatus
	accessMetrics
	accessDiagnosis
	// accessRelay requires a valid token. The last node of the route checks all else.
	accessRelay
	accessPublic
)

// actionByAccess has the scope that is checked before the handler runs.
var actionByAccess = map[access]token.Action{
	accessAdminister: token.Administer,
	accessInspect:    token.Inspect,
	accessBackup:     token.Backup,
	accessMetrics:    token.Metrics,
	accessDiagnosis:  token.Inspect,
}

// caller is the authenticated origin of a request.
type caller struct {
	subject string
	scopes  token.Scopes
}

// trustedCaller stands for another node, and for everyone on a cluster without credentials.
var trustedCaller = &caller{scopes: token.Scopes{{Action: token.Administer}}}

type callerKey struct{}

// getCaller returns a caller without any scope if ctx has none.
func getCaller(ctx context.Context) *caller {
	if found, isFound := ctx.Value(callerKey{}).(*caller); isFound {
		return found
	}
	return &caller{}
}

// authenticator identifies the caller of each request before its body is read or charged to a pool, and
// checks the token again at the end of the body.
//
// A node forwards a request under its own certificate, after it has checked every item against the
// caller's scopes. It does so only while its registry is current.
type authenticator struct {
	next   http.Handler
	routes *Routes
	// credentials is nil on a cluster without credentials.
	credentials *credentials.Node
	registry    *registry.Registry
	senders     *senderTable
}

func (a *authenticator) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	_, pattern := a.routes.mux.Handler(request)
	if err := a.routes.checkProcedure(request, pattern); err != nil {
		refuseRequest(response, request, err, maxSmallRequestBytes)
		return
	}
	ctx, body, required, origin := request.Context(), request.Body, a.routes.accessByPattern[pattern], trustedCaller
	switch {
	case a.credentials == nil:
	case request.TLS != nil && len(request.TLS.PeerCertificates) > 0:
		// The certificate may have been retired since the handshake. Its node then connects again with the new one.
		err := a.credentials.CheckProvisionalExpiry(request.TLS.PeerCertificates[0])
		if err != nil && request.URL.Path == reprisev1connect.RegistryServiceExchangeEntriesProcedure {
			ctx, err = registry.RestrictToClock(ctx), nil
		}
		if err := cmp.Or(a.credentials.CheckCertificate(request.TLS.PeerCertificates[0]), err); err != nil {
			response.Header().Set("Connection", "close")
			refusal := rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "%v", err))
			registry.AttachEntry(refusal, a.credentials.FindCertificateEntry(request.TLS.PeerCertificates[0]))
			refuseRequest(response, request, refusal, maxDeployRequestBytes)
			return
		}
		if required == accessLongPoll || required == accessRelay {
			var cancel context.CancelCauseFunc
			ctx, cancel = context.WithCancelCause(ctx)
			defer cancel(nil)
			go a.watchCertificate(ctx, request.TLS.PeerCertificates[0], cancel)
		}
	case required == accessPublic:
		origin = &caller{}
	default:
		var claims *token.Claims
		var err *reprisev1.Error
		origin, claims, err = a.authenticateRequest(request, required)
		if err != nil {
			refuseRequest(response, request, encodeAuthenticationError(response, err), maxDeployRequestBytes)
			return
		}
		body = &authenticatedBody{ReadCloser: body, authenticator: a, request: request, required: required, response: response}
		if required == accessLongPoll || required == accessAdminister || required == accessInspect || required == accessBackup {
			var cancel context.CancelCauseFunc
			ctx, cancel = context.WithCancelCause(ctx)
			defer cancel(nil)
			go a.watchToken(ctx, claims, cancel)
		}
	}
	if origin == trustedCaller {
		if err := a.senders.checkRequest(request); err != nil {
			refuseRequest(response, request, err, maxDeployRequestBytes)
			return
		}
	}
	authenticated := request.WithContext(context.WithValue(ctx, callerKey{}, origin))
	authenticated.Body = body
	a.next.ServeHTTP(response, authenticated)
}

// encodeAuthenticationError also adds the challenge that HTTP requires of the status 401.
func encodeAuthenticationError(response http.ResponseWriter, err *reprisev1.Error) error {
	if err.Code == rpc.Unauthenticated {
		response.Header().Set("WWW-Authenticate", "Bearer")
	}
	return rpc.EncodeError(err)
}

// authenticatedBody ends with an error in place of io.EOF if the token is no longer accepted. A body can follow its
// headers by up to readTimeout, and Connect reads it to the end before it calls a handler.
type authenticatedBody struct {
	io.ReadCloser
	authenticator *authenticator
	request       *http.Request
	response      http.ResponseWriter
	required      access
	// finalErr is nil until the end of the body.
	finalErr error
}

func (b *authenticatedBody) Read(buffer []byte) (int, error) {
	if b.finalErr != nil {
		return 0, b.finalErr
	}
	count, err := b.ReadCloser.Read(buffer)
	if err != io.EOF {
		return count, err
	}
	if _, _, refusal := b.authenticator.authenticateRequest(b.request, b.required); refusal != nil {
		count, err = 0, encodeAuthenticationError(b.response, refusal)
	}
	b.finalErr = err
	return count, err
}

func (a *authenticator) authenticateRequest(request *http.Request, required access) (*caller, *token.Claims, *reprisev1.Error) {
	scheme, text, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, nil, reprisev1.NewError(rpc.Unauthenticated, `the cluster requires a token, in the header "Authorization: Bearer TOKEN"`)
	}
	// The expiry is checked below, because the group's time is known only once the registry has synchronized.
	claims, err := a.credentials.Tokens.Verify(strings.TrimSpace(text), time.Time{})
	if err != nil {
		return nil, nil, reprisev1.NewError(rpc.Unauthenticated, "%v", err)
	}
	origin := &caller{subject: claims.Subject, scopes: claims.Scopes}
	if required != accessStatus && required != accessMetrics && required != accessDiagnosis && required != accessRelay {
		if err := a.registry.WaitUntilCurrent(request.Context()); err != nil {
			return nil, nil, err
		}
	}
	switch err := claims.CheckRevocation(a.registry.FindEntry); {
	case !a.registry.GetTime().Before(claims.ExpiresAt.Time):
		return nil, nil, reprisev1.NewError(rpc.Unauthenticated, "%v", claims.NewExpiryError())
	case err != nil:
		return nil, nil, reprisev1.NewError(rpc.Unauthenticated, "%v", err)
	}
	if action, isRequired := actionByAccess[required]; isRequired && !claims.Scopes.AllowsAll(action) {
		return nil, nil, origin.newDenial("this call, which requires the scope %s", action)
	}
	return origin, claims, nil
}

// watchToken calls cancel when the token expires or is revoked, or when a revocation could go unnoticed.
func (a *authenticator) watchToken(ctx context.Context, claims *token.Claims, cancel context.CancelCauseFunc) {
	for {
		changed := a.registry.GetChangeSignal()
		err := claims.CheckRevocation(a.registry.FindEntry)
		untilExpiry := claims.ExpiresAt.Sub(a.registry.GetTime())
		if untilExpiry <= 0 {
			err = claims.NewExpiryError()
		}
		if err != nil {
			cancel(reprisev1.NewError(rpc.Unauthenticated, "%v", err))
			return
		}
		if !a.registry.IsCurrent() {
			cancel(a.registry.NewUnsynchronizedError())
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(min(untilExpiry, a.registry.GetRemainingLease())):
		}
	}
}

// watchCertificate calls cancel when a node's certificate is retired or expires.
func (a *authenticator) watchCertificate(ctx context.Context, certificate *x509.Certificate, cancel context.CancelCauseFunc) {
	for {
		changed := a.registry.GetChangeSignal()
		if err := a.credentials.CheckCertificate(certificate); err != nil {
			cancel(reprisev1.NewError(rpc.Unavailable, "%v", err))
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(max(time.Second, certificate.NotAfter.Sub(a.registry.GetTime()))):
		}
	}
}

// preferTokenError returns the reason with which watchToken or watchCertificate ended ctx, if any, and otherwise err.
func preferTokenError(ctx context.Context, err error) error {
	if cause, isTokenError := errors.AsType[*reprisev1.Error](context.Cause(ctx)); isTokenError && err != nil {
		return cause
	}
	return err
}
