package objectstore

import (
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
	// requestTimeout limits a request, and each read of a download. An upload gets a second more per minUploadBytesPerSecond.
	requestTimeout          = 8 * time.Second
	minUploadBytesPerSecond = 1 << 20
	listTimeout             = time.Minute
	maxAttemptCount         = 3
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

func (s bucketStore) Create(name string, content *io.SectionReader) error {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout+time.Duration(content.Size()/minUploadBytesPerSecond)*time.Second)
	defer cancel()
	// Content-MD5 lets the service refuse damaged content, at less cost than a signature of each chunk.
	options := minio.PutObjectOptions{DisableMultipart: content.Size() <= maxSinglePartBytes, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), content, content.Size(), options)
	return s.convertError("create", name, err)
}

func (s bucketStore) Open(name string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	timer := time.AfterFunc(requestTimeout, func() { cancel(fmt.Errorf("no data has arrived for %v", requestTimeout)) })
	defer timer.Stop()
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		cancel(nil)
		return nil, s.convertError("open", name, err)
	}
	return download{body, timer, cancel}, nil
}

type download struct {
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (d download) Read(buffer []byte) (int, error) {
	d.timer.Reset(requestTimeout)
	defer d.timer.Stop()
	return d.body.Read(buffer)
}

func (d download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}

func (s bucketStore) List(directory string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, listTimeout)
	defer cancel()
	prefix := strings.TrimPrefix(path.Join(s.prefix, directory)+"/", "/")
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, s.convertError("list", directory, object.Err)
		}
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, s.convertError("list", directory, ctx.Err())
}

func (s bucketStore) Delete(name string) error {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	return s.convertError("delete", name, s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{}))
}
