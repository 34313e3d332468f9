package node

import (
	"encoding/json"
	"net/http"
	"net/http/pprof"
)

const maxDebugRequestBytes = 1 << 10

// addDebugRoutes adds the routes that the configuration enables to the API.
func (n *node) addDebugRoutes(api http.Handler) http.Handler {
	if !n.config.EnableFaultInjection && !n.config.EnableProfiling {
		return api
	}
	mux := http.NewServeMux()
	mux.Handle("/", api)
	if n.config.EnableFaultInjection {
		mux.Handle("POST /debug/partition", http.NewCrossOriginProtection().Handler(http.HandlerFunc(n.setPartition)))
	}
	if n.config.EnableProfiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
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
