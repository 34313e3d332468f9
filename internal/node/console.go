package node

import (
	"net/http"

	"github.com/gendry-freight/reprise/internal/node/console"
	"github.com/gendry-freight/reprise/internal/node/server"
)

// addConsoleRoutes serves the console without credentials: its files hold no data, and its API calls carry the token.
func addConsoleRoutes(routes *server.Routes) {
	routes.HandlePublic("GET "+console.Path, console.NewHandler())
	for _, pattern := range []string{"GET /{$}", "GET /console"} {
		routes.HandlePublic(pattern, http.RedirectHandler(console.Path, http.StatusFound))
	}
}
