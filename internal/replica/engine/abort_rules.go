package engine

// AllowsAbort reports whether the program accepts an abort after a request with effects. It has then called AllowAbort
// or StartOnAbort, or its SDK predates both.
func (t *Transaction) AllowsAbort() bool { return !t.ForbidsAbort || t.FollowUp != nil }
