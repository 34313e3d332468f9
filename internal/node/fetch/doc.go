// Package fetch implements platform.Fetcher over HTTP. Redirects are not followed, and a request is not resent after a
// failure.
//
// HTTP/1.1 matches replies to requests by their position, so one surplus reply shifts all later ones. Such a
// connection therefore serves several requests only if signatures reveal the shift, and the requests have no effects.
//
// # Secrets in replies
//
// Programs get no configured URL, header or environment. A URL with user information is refused. Recorded failures name
// only a class of error, and logs only the host. Services also quote requests in the bodies and selected headers of their
// replies, which are recorded:
//
//   - Not 2xx: Every secret, every query value of at least 6 bytes, and every path segment of at least 16, is replaced by
//     asterisks.
//   - 2xx: If it contains a secret, it is discarded as unusable. Every header value outside public_headers is a secret. So
//     is a query value of at least 8 bytes with a name that headers would accept.
//
// Each character of a secret may be literal, a JSON escape or percent-encoded. One that the service quotes in part or in
// another encoding is not recognized. Put no secret in the URL's path: it is in the log and in backups, and a 2xx reply is
// not searched for it.
package fetch
