package endtoend

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestIncompleteUploadsOfOneSubjectDisplaceNoOthers(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true, GroupCount: 1})
	caller := h.newBrowserClient()
	postPart := func(token, path, id string, offset int, part string) (status int) {
		request, err := http.NewRequestWithContext(h.ctx, http.MethodPost, h.cluster.GetBaseURL(platform.NodeID{})+path, strings.NewReader(part))
		h.requireNoError(err)
		request.Header = http.Header{
			"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, rpc.UploadIDHeader: {id}, rpc.UploadOffsetHeader: {strconv.Itoa(offset)},
		}
		response, err := caller.Do(request)
		h.requireNoError(err)
		response.Body.Close()
		return response.StatusCode
	}
	heavyToken, _ := h.createToken("heavy", ownKeyScope)
	token, _ := h.createToken("carrier-7", ownKeyScope)
	padding := strings.Repeat(" ", 4<<20)
	fillPool := func(round string) {
		for index := 0; postPart(heavyToken, rpc.UploadPath, fmt.Sprint(round, index), 0, padding) == http.StatusNoContent; index++ {
		}
	}
	fillPool("before")
	if status := postPart(token, rpc.UploadPath, "read", 0, padding); status != http.StatusNoContent {
		t.Fatalf("the first part gets the status %d, expected %d", status, http.StatusNoContent)
	}
	fillPool("after")
	if status := postPart(token, readPath, "read", len(padding), readOwnKey); status != http.StatusOK {
		t.Errorf("the last part gets the status %d, expected %d", status, http.StatusOK)
	}
}
