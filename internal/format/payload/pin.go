package payload

// PinToProtocol1 returns a payload that every worker decodes by the rules of protocol 1. It returns data itself if the
// CBOR part alone has another value, as for a decimal with more than 15 digits.
func PinToProtocol1(data []byte) []byte {
	if parts := Split(data); len(parts.JSON) == 0 || haveEqualValues(data, parts.CBOR, ShortestFloats) {
		return parts.CBOR
	}
	return data
}
