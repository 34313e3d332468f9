version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=github.com/gendry-freight/reprise
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt:
      - module=github.com/gendry-freight/reprise
      - features=marshal+unmarshal+unmarshal_unsafe+size+pool
      - pool=github.com/gendry-freight/reprise/internal/format/pb/enginepb.Entry
      # These are never pooled. The option makes their decoders use the capacity of existing lists.
      - pool=github.com/gendry-freight/reprise/internal/format/pb/enginepb.Transaction
      - pool=github.com/gendry-freight/reprise/internal/format/pb/enginepb.PendingOperation
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/gendry-freight/reprise, simple]
