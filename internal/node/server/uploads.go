package server

import (
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// uploadTimeout is how long the parts of a body wait for the next.
	uploadTimeout = 30 * time.Second
	// partOverheadBytes is charged for each part, so that the limit in bytes also bounds their count.
	partOverheadBytes = 512
)

// uploadStore holds the leading parts of the bodies that arrive through rpc.UploadPath.
type uploadStore struct {
	self platform.NodeID
	// Only administrators send executables, so the others cannot occupy the memory for those.
	administratorPool, clientPool *requestPool

	mutex sync.Mutex
	// uploads lacks those that a request is using.
	uploads map[uploadKey]*upload
}

// uploadKey keeps a caller from adding to the body of another.
type uploadKey struct{ authorization, id string }

type upload struct {
	subject   string
	parts     net.Buffers
	byteCount int64
	share     *poolShare
	expiry    *time.Timer
}

func newUploadStore(self platform.NodeID) *uploadStore {
	return &uploadStore{
		self: self, uploads: map[uploadKey]*upload{},
		administratorPool: newRequestPool("incomplete uploads", 1024, 2*maxDeployRequestBytes, maxDeployRequestBytes),
		clientPool:        newRequestPool("incomplete uploads", 1024, 128<<20, limits.MaxRequestBytes),
	}
}

func getUploadKey(request *http.Request) uploadKey {
	return uploadKey{request.Header.Get("Authorization"), request.Header.Get(rpc.UploadIDHeader)}
}

// takeUpload removes the parts that precede the body of request. The caller must release or store them.
func (s *uploadStore) takeUpload(request *http.Request) (*upload, error) {
	key, offset := getUploadKey(request), request.Header.Get(rpc.UploadOffsetHeader)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.uploads[key]
	if found == nil && offset == "0" {
		origin := getCaller(request.Context())
		created := &upload{subject: origin.subject, share: &poolShare{pool: s.clientPool}}
		if origin.scopes.AllowsAll(token.Administer) {
			created.share.pool = s.administratorPool
		}
		return created, s.addChargeLocked(created, 1, 0)
	}
	if found == nil || strconv.FormatInt(found.byteCount, 10) != offset || !found.expiry.Stop() {
		return nil, rpc.EncodeError(reprisev1.NewError(rpc.Unavailable,
			"node %v does not have the first %.20s bytes of the request; send it again", s.self, offset))
	}
	delete(s.uploads, key)
	return found, nil
}

// addChargeLocked makes room at the expense of the subject that occupies most of the pool, unless that is the subject of
// current. So a subject that leaves uploads incomplete displaces only its own.
func (s *uploadStore) addChargeLocked(current *upload, requestCount, byteCount int64) error {
	for {
		err := current.share.addCharge(requestCount, byteCount)
		if err == nil || !s.evictUploadLocked(current) {
			return err
		}
	}
}

// evictUploadLocked reports whether another subject has more than that of current.
func (s *uploadStore) evictUploadLocked(current *upload) bool {
	pool := current.share.pool
	getWeight := func(u *upload) int64 {
		return max(u.byteCount+int64(len(u.parts))*partOverheadBytes, pool.maxBytes/pool.maxRequests)
	}
	weights := map[string]int64{current.subject: getWeight(current)}
	for _, stored := range s.uploads {
		if stored.share.pool == pool {
			weights[stored.subject] += getWeight(stored)
		}
	}
	var victimKey uploadKey
	victim := current
	for key, stored := range s.uploads {
		if stored.share.pool == pool && weights[stored.subject] > weights[victim.subject] {
			victimKey, victim = key, stored
		}
	}
	if victim == current {
		return false
	}
	victim.expiry.Stop()
	victim.share.releaseCharges()
	delete(s.uploads, victimKey)
	return true
}

func (s *uploadStore) storeUpload(key uploadKey, stored *upload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploads[key] = stored
	stored.expiry = time.AfterFunc(uploadTimeout, func() {
		stored.share.releaseCharges()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.uploads[key] == stored {
			delete(s.uploads, key)
		}
	})
}

func (s *uploadStore) addPart(u *upload, body io.Reader) error {
	part, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	u.parts, u.byteCount = append(u.parts, part), u.byteCount+int64(len(part))
	if err := checkBodySize(u.byteCount, u.share.pool.maxBodyBytes); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addChargeLocked(u, 0, int64(len(part))+partOverheadBytes)
}

// ServeHTTP stores one part.
func (s *uploadStore) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	current, err := s.takeUpload(request)
	if err != nil {
		refuseRequest(response, request, err, limits.MaxRequestBytes)
		return
	}
	if err := s.addPart(current, request.Body); err != nil {
		current.share.releaseCharges()
		_ = errorWriter.Write(response, request, err)
		return
	}
	s.storeUpload(getUploadKey(request), current)
	response.Header().Set(rpc.UploadNodeHeader, s.self.String())
	response.WriteHeader(http.StatusNoContent)
}

// joinParts returns a handler that puts the stored parts of a call before its body.
func (s *uploadStore) joinParts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; request.Header.Get(rpc.UploadIDHeader) == "" || path == rpc.UploadPath || rpc.IsRelayedPath(path) {
			next.ServeHTTP(response, request)
			return
		}
		current, err := s.takeUpload(request)
		if err != nil {
			refuseRequest(response, request, err, limits.MaxRequestBytes)
			return
		}
		defer current.share.releaseCharges()
		joined := *request
		joined.Body = io.NopCloser(io.MultiReader(&current.parts, request.Body))
		if request.ContentLength >= 0 {
			joined.ContentLength += current.byteCount
		}
		next.ServeHTTP(response, &joined)
	})
}
