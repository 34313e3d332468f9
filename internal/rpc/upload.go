package rpc

// A body that a proxy would refuse travels in parts. All but the last are posted to UploadPath of one node, which joins
// them with the body of the call itself.
const (
	UploadPath = "/uploads"
	// UploadIDHeader holds a random ID, and UploadOffsetHeader the number of bytes in the earlier parts.
	UploadIDHeader     = "Reprise-Upload-Id"
	UploadOffsetHeader = "Reprise-Upload-Offset"
	// UploadNodeHeader, in the response to a part, holds GROUP/SLOT of the node that has stored it.
	UploadNodeHeader = "Reprise-Upload-Node"
)
