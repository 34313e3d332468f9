package formatversion

// The highest 16 bits of a converted state's hash are hashTagBase plus its format version. The bridges pass the hash on, so
// it tells the version of a stored conversion and of an upgrade's commit.
const (
	hashTagShift = 48
	hashTagBase  = 0xf000
)

// TagConvertedHash returns the hash that a conversion to version reports for a state with stateHash.
func TagConvertedHash(stateHash uint64, version uint32) uint64 {
	return uint64(hashTagBase+version)<<hashTagShift | stateHash&(1<<hashTagShift-1)
}

// GetConvertedVersion returns the format version to which the states with hashes were converted, if that is Latest or the
// next one. Otherwise it returns zero.
func GetConvertedVersion(hashes ...uint64) uint32 {
	for _, version := range []uint32{Latest, Latest + 1} {
		if len(hashes) > 0 && hashes[0] == TagConvertedHash(hashes[0], version) {
			return version
		}
	}
	return 0
}
