package reprisetest

import "time"

// Programs must see the local zone that reprise.Serve sets. Assigning it in New would race with parallel tests.
func init() { time.Local = time.UTC }
