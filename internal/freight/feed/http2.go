package feed

import (
	"encoding/base64"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

const (
	protocolHTTP2 = "h2"
	// maxConcurrentStreams is the default of nginx.
	maxConcurrentStreams = 128
)

// serveHTTP2 serves quotes until listener is closed. fasthttp has only HTTP/1.1.
func (s *Server) serveHTTP2(listener net.Listener) {
	routes := http.NewServeMux()
	routes.HandleFunc(QuotePath, s.handleHTTP2Quote)
	server := &http.Server{
		Handler: routes, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams},
		ErrorLog: log.New(io.Discard, "", 0), // Every killed node causes errors.
	}
	defer server.Close()
	_ = server.Serve(listener) // It fails only once listener is closed.
}

func (s *Server) handleHTTP2Quote(writer http.ResponseWriter, request *http.Request) {
	var reply quoteReply
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, limits.MaxPayloadBytes))
	if err == nil {
		err = s.prepareReply(&reply, []byte(request.Header.Get(signing.IdempotencyKeyHeader)), body)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if reply.status == http.StatusOK {
		signMessages([]*signingJob{&reply.job})
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(reply.job.signature[:]))
	}
	time.Sleep(time.Until(reply.sendTime))
	writer.WriteHeader(reply.status)
	_, _ = writer.Write(reply.body) // The client may have gone.
}
