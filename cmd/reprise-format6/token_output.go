package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
)

// checkTokenOutput returns an error if writing a token to path would destroy anything but an expired token, or, if
// overwrites is set, any token.
func checkTokenOutput(path string, overwrites bool) error {
	information, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	if !information.Mode().IsRegular() {
		return fmt.Errorf("--output %s exists and is not a regular file; choose another path", path)
	}
	if information.Size() == 0 {
		return nil
	}
	claims, err := readClaims(credentials.ClientSource{TokenFile: path})
	if err != nil {
		return fmt.Errorf("--output %s exists and holds no token; choose another path", path)
	}
	if !overwrites && time.Now().Before(claims.ExpiresAt.Time) {
		return fmt.Errorf("--output %s holds the token %q of %q, which stays valid until %s unless it is revoked; pass --overwrite to replace the file",
			path, claims.ID, claims.Subject, claims.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return nil
}
