package rpc

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgressCallback makes a call with the returned context run callback whenever it has read a part of its response.
func WithProgressCallback(ctx context.Context, callback func()) context.Context {
	return context.WithValue(ctx, progressKey{}, callback)
}

// ReportProgress runs the callback of WithProgressCallback, if ctx has one.
func ReportProgress(ctx context.Context) {
	if callback, hasCallback := ctx.Value(progressKey{}).(func()); hasCallback {
		callback()
	}
}

type observedBody struct {
	io.ReadCloser
	callback func()
}

func observeProgress(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if callback, hasCallback := ctx.Value(progressKey{}).(func()); hasCallback {
		return observedBody{body, callback}
	}
	return body
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.callback()
	}
	return count, err
}
