package formatversion

// The highest 16 bits of a converted state's hash are hashTagBase plus its format version. The bridges pass the hash on, so
// it tells the version of a stored conversion and of an upgrade's commit. Conversions to untaggedVersion have no tag.
const (
	hashTagShift    = 48
	hashTagBase     = 0xf000
	untaggedVersion = 5
)

// TagConvertedHash returns the hash that a conversion to version reports for a state with stateHash.
func TagConvertedHash(stateHash uint64, version uint32) uint64 {
	return uint64(hashTagBase+version)<<hashTagShift | stateHash&(1<<hashTagShift-1)
}

// GetConvertedVersion returns the format version to which the states with hashes were converted, or zero without hashes.
func GetConvertedVersion(hashes ...uint64) uint32 {
	if len(hashes) == 0 {
		return 0
	}
	for version := uint32(untaggedVersion + 1); version <= Latest+1; version++ {
		if hashes[0] == TagConvertedHash(hashes[0], version) {
			return version
		}
	}
	return untaggedVersion
}
