# A truncated response passed for a complete one behind nginx

**Found by** an independent test, by a model: `reprise tx requests` printed 16 of 300 payments and succeeded, when the node's connection ended within its response.

**Cause.** nginx uses HTTP/1.0 by default, the node sent no `Content-Length`, and a protobuf message that is cut between two fields decodes.

**Fix.** Every unary protobuf response has its length. JSON and streams show their own end. It costs one header.

**Test.** `TestProtobufResponseHasItsLength`.
