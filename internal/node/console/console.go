package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the URL path of the console on every node.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files and calls to the same node. Trusted Types without any
// policy make the browser refuse every assignment of a string as markup or script.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var embeddedFiles embed.FS

// NewHandler returns the handler of all paths below Path.
func NewHandler() http.Handler {
	assets, _ := fs.Sub(embeddedFiles, "assets") // It fails only for an invalid path.
	files := http.StripPrefix(Path, http.FileServerFS(assets))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		// A cache could mix the modules of two releases after an upgrade.
		header.Set("Cache-Control", "no-store")
		files.ServeHTTP(response, request)
	})
}
