package programpb

// IsMarker reports whether this element of a record answers no operation.
func (x *Choice) IsMarker() bool {
	return x.Rejection != nil || x.StageStart != nil || x.SkippedPatch != ""
}
