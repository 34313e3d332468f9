package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/gendry-freight/reprise/internal/format/storeurl"
)

const (
	// requestTimeout limits the time without progress. An upload gets a second more per minUploadBytesPerSecond, because
	// buffers hide its progress.
	requestTimeout          = 8 * time.Second
	minUploadBytesPerSecond = 1 << 20
	maxAttemptCount         = 3
	// S3 answers 409 to a creation that overlaps another request for its name, and asks for a repetition.
	maxConflictCount   = 8
	conflictRetryDelay = 20 * time.Millisecond
	// maxSinglePartBytes is the limit of S3. Only snapshot files are larger, and their names are unique.
	maxSinglePartBytes = 5 << 30
)

// bucketStore creates objects with "If-None-Match: *".
type bucketStore struct {
	ctx            context.Context
	client         *minio.Client
	bucket, prefix string
}

func openBucket(ctx context.Context, location storeurl.Location) (bucketStore, error) {
	client, err := minio.New(location.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: location.UsesTLS, Region: location.Region, MaxRetries: maxAttemptCount,
	})
	return bucketStore{ctx, client, location.Bucket, location.Path}, err
}

func (s bucketStore) convertError(operation, name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s s3://%s: %w", operation, path.Join(s.bucket, s.prefix, name), err)
}

// startIdleTimer returns a context that ends once the timer has not been reset for timeout.
func (s bucketStore) startIdleTimer(timeout time.Duration) (context.Context, idleTimer) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	expire := func() { cancel(fmt.Errorf("there was no progress for %v: %w", timeout, context.DeadlineExceeded)) }
	return ctx, idleTimer{time.AfterFunc(timeout, expire), timeout, cancel}
}

type idleTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (t idleTimer) recordProgress() { t.timer.Reset(t.timeout) }

func (t idleTimer) endRequest() {
	t.timer.Stop()
	t.cancel(nil)
}

// Read implements minio.PutObjectOptions.Progress.
func (t idleTimer) Read(sent []byte) (int, error) {
	t.recordProgress()
	return len(sent), nil
}

func (s bucketStore) Create(name string, content *io.SectionReader) error {
	err := s.putObject(name, content)
	for conflictCount := 1; minio.ToErrorResponse(err).StatusCode == http.StatusConflict && conflictCount < maxConflictCount; conflictCount++ {
		time.Sleep(time.Duration(conflictCount) * conflictRetryDelay)
		err = s.putObject(name, content)
	}
	return s.convertError("create", name, err)
}

func (s bucketStore) putObject(name string, content *io.SectionReader) error {
	size := content.Size()
	ctx, timer := s.startIdleTimer(requestTimeout + time.Duration(size/minUploadBytesPerSecond)*time.Second)
	defer timer.endRequest()
	// Content-MD5 lets the service refuse damaged content, at less cost than a signature of each chunk.
	options := minio.PutObjectOptions{DisableMultipart: size <= maxSinglePartBytes, SendContentMd5: true, DisableContentSha256: true, Progress: timer}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), io.NewSectionReader(content, 0, size), size, options)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (s bucketStore) Open(name string) (io.ReadCloser, error) {
	content, err := s.getObject(name, minio.GetObjectOptions{})
	return content, s.convertError("open", name, err)
}

func (s bucketStore) getObject(name string, options minio.GetObjectOptions) (io.ReadCloser, error) {
	ctx, timer := s.startIdleTimer(requestTimeout)
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	if err != nil {
		timer.endRequest()
		return nil, err
	}
	timer.timer.Stop()
	return download{body, timer}, nil
}

// HasObject reads one byte, because the reply to HEAD does not distinguish a missing object from a missing bucket.
func (s bucketStore) HasObject(name string) (bool, error) {
	var options minio.GetObjectOptions
	options.Set("Range", "bytes=0-0")
	content, err := s.getObject(name, options)
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		_, _ = io.CopyN(io.Discard, content, 2) // The end of the body frees the connection.
		return true, content.Close()
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable: // The object is empty.
		return true, nil
	case response.Code == minio.NoSuchKey:
		return false, nil
	}
	return false, s.convertError("open", name, err)
}

type download struct {
	body io.ReadCloser
	idle idleTimer
}

func (d download) Read(buffer []byte) (int, error) {
	d.idle.recordProgress()
	defer d.idle.timer.Stop()
	return d.body.Read(buffer)
}

func (d download) Close() error {
	defer d.idle.endRequest()
	return d.body.Close()
}

func (s bucketStore) List(directory string) (names []string, err error) {
	ctx, timer := s.startIdleTimer(requestTimeout)
	defer timer.endRequest()
	prefix := strings.TrimPrefix(path.Join(s.prefix, directory)+"/", "/")
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, s.convertError("list", directory, object.Err)
		}
		timer.recordProgress()
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, s.convertError("list", directory, context.Cause(ctx))
}

func (s bucketStore) Delete(name string) error {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	return s.convertError("delete", name, s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{}))
}
