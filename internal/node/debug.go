package node

import (
	"encoding/json"
	"net/http"
	"net/http/pprof"

	"github.com/gendry-freight/reprise/internal/node/server"
)

const maxDebugRequestBytes = 1 << 10

// addDebugRoutes adds the routes that the configuration enables.
func (n *node) addDebugRoutes(routes *server.Routes) {
	if n.config.EnableFaultInjection {
		routes.Handle("POST /debug/partition", http.HandlerFunc(n.setPartition))
	}
	if n.config.EnableProfiling {
		routes.Handle("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
		routes.Handle("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
		routes.Handle("GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	}
}

func (n *node) setPartition(writer http.ResponseWriter, request *http.Request) {
	var body struct {
		BlockedSlots []int `json:"blocked_slots"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxDebugRequestBytes)).Decode(&body); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	n.transport.SetBlockedSlots(body.BlockedSlots)
}
