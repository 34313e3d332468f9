// Package storeurl parses the URL of an archive:
//
//	file:///DIRECTORY
//	s3://BUCKET[/PREFIX][?endpoint=https://HOST[:PORT]][&region=REGION]
//
// "#witness=" and the URL of a second store may follow.
package storeurl

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
)

const (
	defaultEndpoint  = "https://s3.amazonaws.com"
	witnessSeparator = "#witness="
)

// Archive names the stores of an archive.
type Archive struct {
	// Witness is zero if the archive has none.
	Store, Witness Location
}

// MayRollBackUnnoticed reports whether the archive is a directory without a witness. Unlike S3, a file system does not promise to keep what it has
// acknowledged: an NFS server may write asynchronously, and a mount may be replaced.
func (a Archive) MayRollBackUnnoticed() bool { return a.Store.Bucket == "" && a.Witness == Location{} }

// Location is a directory if Bucket is empty. Equal values name the same store.
type Location struct {
	// Path is absolute for a directory, and has no outer slashes for a bucket.
	Path                 string
	Bucket, Host, Region string
	UsesTLS              bool
}

// IsURL reports whether text is meant as a URL, and not as a path.
func IsURL(text string) bool { return strings.Contains(text, "://") }

// RemoveWitness returns the URL of the archive's first store.
func RemoveWitness(text string) string {
	storeText, _, _ := strings.Cut(text, witnessSeparator)
	return storeText
}

// Parse returns an error that does not quote text, in which a user may have put a secret.
func Parse(text string) (parsed Archive, err error) {
	storeText, witnessText, hasWitness := strings.Cut(text, witnessSeparator)
	parsed.Store, err = parseLocation(storeText)
	if err != nil || !hasWitness {
		return parsed, err
	}
	parsed.Witness, err = parseLocation(witnessText)
	if err != nil {
		return Archive{}, fmt.Errorf("after %q, %w", witnessSeparator, err)
	} else if parsed.Witness.contains(parsed.Store) || parsed.Store.contains(parsed.Witness) {
		return Archive{}, errors.New("the witness overlaps the store, expected one that fails independently")
	}
	return parsed, nil
}

// HasSameStore reports whether two URLs are equal, or valid and different only in their witnesses and their spelling.
func HasSameStore(first, second string) bool {
	if first == second {
		return true
	}
	parsedFirst, firstErr := Parse(first)
	parsedSecond, secondErr := Parse(second)
	return firstErr == nil && secondErr == nil && parsedFirst.Store == parsedSecond.Store
}

func (l Location) contains(other Location) bool {
	isRoot := l.Path == "" || l.Path == "/"
	return l.Bucket == other.Bucket && l.Host == other.Host && (isRoot || strings.HasPrefix(other.Path+"/", l.Path+"/"))
}

func parseLocation(text string) (Location, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil || parsed.Fragment != "":
	case parsed.User != nil:
		return Location{}, errors.New("the URL has credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	case parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path) && parsed.RawQuery == "":
		return Location{Path: path.Clean(parsed.Path)}, nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return parseBucket(parsed)
	}
	return Location{}, errors.New("the URL is invalid, expected file:///DIRECTORY or s3://BUCKET/PREFIX, and optionally #witness=URL")
}

func parseBucket(parsed *url.URL) (Location, error) {
	query, queryErr := url.ParseQuery(parsed.RawQuery)
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || len(endpoint.Path) > 1 {
		return Location{}, errors.New("the URL's parameter endpoint is invalid, expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	location := Location{
		Path: strings.Trim(path.Clean("/"+parsed.Path), "/"), Bucket: parsed.Host,
		Host: endpoint.Host, Region: query.Get("region"), UsesTLS: endpoint.Scheme == "https",
	}
	query.Del("endpoint")
	query.Del("region")
	if queryErr != nil || len(query) > 0 {
		return Location{}, errors.New("the URL has a parameter other than endpoint and region")
	}
	return location, nil
}
